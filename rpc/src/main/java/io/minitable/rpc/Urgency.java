package io.minitable.rpc;

/** What a few milliseconds cost the sender of a request. It decides whether its socket may be left to {@link ReadTurns}. */
public enum Urgency {
    /** Nothing, since the sender keeps its own schedule. */
    NONE,

    /** Someone may be waiting. A socket is read promptly while most of its requests are of this kind. */
    SOME,

    /** As {@link #SOME}, and it need not follow earlier requests. So it takes a second socket while the first may be left to wait. */
    OVERTAKING,

    /** One such request has its socket read promptly for the next few dozen. */
    HIGH
}
