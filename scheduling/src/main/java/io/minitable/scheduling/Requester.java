package io.minitable.scheduling;

import io.minitable.protocol.SampleQueryRequest;

/** Whom a query's work is charged to. The session tells apart those who share a login. */
public record Requester(String user, long session) {
    public static final Requester UNKNOWN = new Requester("", 0);

    public static Requester of(SampleQueryRequest request) {
        return new Requester(request.getUser(), request.getSession());
    }
}
