package io.minitable.replication.exchange;

import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.consensus.Ticker;
import io.minitable.replication.log.SharedLog;
import io.minitable.rpc.Environment;

/**
 * What the groups of one host share.
 *
 * @param maxPending the most entries that a leader keeps uncommitted or unapplied
 */
public record Surroundings(
        Environment environment,
        SharedLog sharedLog,
        Ticker ticker,
        Contacts contacts,
        Outbox outbox,
        Retention retention,
        CatchUpTurns catchUpTurns,
        int maxPending) {
    public long selfId() {
        return environment.self().getId();
    }
}
