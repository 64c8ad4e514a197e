package io.minitable.rpc;

/** What a few milliseconds cost the sender of a request. It decides whether its socket may be left to {@link ReadTurns}. */
public enum Urgency {
    /** Nothing, since the sender keeps its own schedule. */
    NONE,

    /** Someone may be waiting. A socket is read promptly while most of its requests are of this kind. */
    SOME,

    /** One such request has its socket read promptly for the next few dozen. */
    HIGH
}
