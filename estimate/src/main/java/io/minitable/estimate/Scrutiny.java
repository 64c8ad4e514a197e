package io.minitable.estimate;

/** Who chose the sample, and so how much its answer may leave to a notice. */
public enum Scrutiny {
    /** The analyst. */
    FIXED_RATE,
    /** The gateway, for a {@link GaugedQuery}. */
    AUTO,
    /** The same, but a list of values may lack the rare ones, and halves of the sample give the {@link MissingIntervals}. */
    BEST
}
