package io.minitable.client;

import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Empty;
import io.minitable.protocol.Hold;
import io.minitable.protocol.LockWait;
import io.minitable.protocol.LockWaitList;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What all of a client's commits share. On the loop only.
 *
 * @param holds has the attempts that are between their holds and their decision. Parts that are only staged do not count.
 * @param lists has a program's commits from their first request to their answer. A gateway has no more commits than sessions.
 * @param locking has the attempts that have locks or wait for some, until they are decided
 */
record Coordinator(
        Environment environment,
        Servers servers,
        Writer writer,
        Lead lead,
        CommitWindow holds,
        CommitWindow lists,
        Set<StagedParts> locking) {
    /** It only bounds how long a home keeps the record of an abort, since parts stop waiting much sooner. */
    private static final long DEADLINE_MICROS = 30_000_000;

    Coordinator(Environment environment, Servers servers, Writer writer, Lead lead) {
        this(
                environment,
                servers,
                writer,
                lead,
                new CommitWindow(environment.loop(), () -> 0),
                new CommitWindow(environment.loop(), lead::usualMicros),
                new LinkedHashSet<>());
    }

    Loop loop() {
        return environment.loop();
    }

    Duration timeout() {
        return writer.timeout();
    }

    /** An open commit's table locks and row locks count as one. */
    LockWaitList lockWaits() {
        Map<Long, LockWait.Builder> byId = new LinkedHashMap<>();
        locking.forEach(parts -> parts.describeWaits(byId.computeIfAbsent(
                parts.id.getHigh(), id -> LockWait.newBuilder().setId(id))));
        LockWaitList.Builder list = LockWaitList.newBuilder();
        byId.values().forEach(list::addWaits);
        return list.build();
    }

    /** Completes once the client knows roughly what time it is, for which it may have to ask the write's tablet. */
    CompletableFuture<Void> learnTime(TableWrite at) {
        if (writer.recentTimestamp() != 0) {
            return Futures.done();
        }
        CommitStep ofNoCommit = CommitStep.newBuilder()
                .setCommit(CommitId.getDefaultInstance())
                .setRenew(Empty.getDefaultInstance())
                .build();
        return at.table()
                .session()
                .steps()
                .at(at.write().key(), ofNoCommit, timeout())
                .thenAccept(state -> writer.saw(state.getTime()));
    }

    /** Whether the clock has stood still for so long that it may leap past the deadline of a hold that is made now. */
    boolean mayLeapPastDeadline() {
        return writer.lostMicros() > DEADLINE_MICROS;
    }

    /** The hold for all the parts of one attempt. Without a write whose key is the home, the controllers are. */
    Hold hold(@Nullable TableWrite home, long leadMicros) {
        Hold.Builder hold = Hold.newBuilder()
                .setHome(CommitKeys.getDefaultInstance())
                .setDeadline(writer.estimatedTime() + leadMicros + DEADLINE_MICROS)
                .setLeadMicros(leadMicros)
                .setAfterTimestamp(writer.latestTimestamp());
        if (home != null) {
            hold.setHome(home.table()
                    .session()
                    .steps()
                    .describe(KeyRange.only(home.write().key())));
        }
        return hold.build();
    }
}
