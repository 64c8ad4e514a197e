package io.minitable.engine.query;

/** Whom a query's work is charged to. The session tells apart those who share a login. */
public record Requester(String user, long session) {
    public static final Requester UNKNOWN = new Requester("", 0);
}
