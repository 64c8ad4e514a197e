package io.minitable.acceptance.promises;

import com.google.common.base.Throwables;
import io.minitable.acceptance.promises.Ledger.Row;
import io.minitable.acceptance.promises.Write.Kind;
import io.minitable.acceptance.promises.Write.Outcome;
import io.minitable.acceptance.promises.Write.Request;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import io.minitable.core.MinitableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Gives the Java client a burst of writes and reads at once, on the keys that the SQL writers use. */
record JavaWriter(Table ledger, Evidence evidence, Random random) implements Crowd.Member {
    private static final List<Kind> KINDS = List.of(Kind.PUT, Kind.INSERT, Kind.RETAG, Kind.DELETE, Kind.ERASE);
    private static final int BURST = 8;

    /** While a burst waits, as in a failover, its keys are written again. Those writes must not overtake it. */
    private static final int MAX_REPEATS = 20;

    private static final int MAX_PAUSE_MILLIS = 100;

    @Override
    public boolean step() throws InterruptedException {
        List<String> keys = new ArrayList<>();
        List<CompletableFuture<Write>> calls = new ArrayList<>();
        for (int i = 0; i < BURST; i++) {
            keys.add(Ledger.anyKey(random));
            calls.add(write(keys.getLast()));
        }
        CompletableFuture<Boolean> read = read(Ledger.anyKey(random));
        for (int i = 0; i < MAX_REPEATS && !calls.stream().allMatch(CompletableFuture::isDone); i++) {
            keys.add(keys.get(random.nextInt(BURST)));
            calls.add(write(keys.getLast()));
            Thread.sleep(Math.min(MAX_PAUSE_MILLIS, 1 + i * i));
        }
        List<Write> writes = calls.stream().map(CompletableFuture::join).toList();
        requireOrderOfEachKey(keys, writes);
        return read.join()
                && writes.stream()
                        .allMatch(write -> write.outcome() == Outcome.APPLIED || write.outcome() == Outcome.SKIPPED);
    }

    private void requireOrderOfEachKey(List<String> keys, List<Write> writes) {
        Map<String, Write> latest = new HashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            Write earlier = write.outcome() == Outcome.APPLIED ? latest.put(keys.get(i), write) : null;
            if (earlier != null) {
                evidence.require(earlier.timestamp() < write.timestamp(), write + " overtook " + earlier);
                evidence.count("writes behind another to their key");
            }
        }
    }

    private CompletableFuture<Write> write(String key) {
        Request request = new Request(KINDS.get(random.nextInt(KINDS.size())), evidence.newTag(), 0);
        long start = Span.now();
        return send(key, request).handle((result, error) -> {
            long timestamp = error == null ? result.commitTimestamp() : 0;
            Write write = new Write(request, outcome(result, error), timestamp, Write.NOT_RETURNED, Span.since(start));
            evidence.wrote(key, write);
            return write;
        });
    }

    private CompletableFuture<WriteResult> send(String key, Request request) {
        return switch (request.kind()) {
            case PUT -> ledger.put(List.of(key, request.tag(), 0));
            case INSERT -> ledger.insert(List.of(key, request.tag(), 0));
            case RETAG -> ledger.update(ledger.key(key), Map.of("tag", request.tag()));
            case ERASE -> ledger.erase(ledger.key(key));
            default -> ledger.delete(ledger.key(key));
        };
    }

    private static Outcome outcome(WriteResult result, Throwable error) {
        if (error == null) {
            return result.applied() ? Outcome.APPLIED : Outcome.SKIPPED;
        }
        MinitableException cause = (MinitableException) Throwables.getCausalChain(error).stream()
                .filter(MinitableException.class::isInstance)
                .findFirst()
                .orElseThrow();
        return cause.state().code().equals("40003") ? Outcome.UNKNOWN : Outcome.REFUSED;
    }

    private CompletableFuture<Boolean> read(String key) {
        long start = Span.now();
        return ledger.get(ledger.key(key)).handle((found, error) -> {
            if (error == null) {
                Row row = found.map(each ->
                                new Row((Long) each.get("tag"), (Long) each.get("hits"), each.commitTimestamp()))
                        .orElse(Row.ABSENT);
                evidence.readSource(List.of(key), Map.of(key, row), Span.since(start));
            }
            return error == null;
        });
    }

    @Override
    public void close() {}
}
