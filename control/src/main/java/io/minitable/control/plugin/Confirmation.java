package io.minitable.control.plugin;

/** How many tablet servers have shown this leader that they remember no catalog which it has forgotten. */
public enum Confirmation {
    TOO_FEW,
    MOST,
    /** Most, and the others are gone. */
    ALL
}
