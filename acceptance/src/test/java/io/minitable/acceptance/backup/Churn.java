package io.minitable.acceptance.backup;

import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.WriteResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Fills a table of {@code (id, body)}, goes on writing and deleting its rows, and records each commit. */
final class Churn implements AutoCloseable {
    static final int KEYS = 20_000;

    private final Queue<Commit> history = new ConcurrentLinkedQueue<>();
    private final MinitableClient client;
    private final Table table;
    private final CompletableFuture<Void> writing;
    private volatile boolean isOver;

    /** The body is null for a deletion. */
    private record Commit(int id, String body, long timestamp) {}

    Churn(TestCluster cluster, String tableName) {
        client = cluster.client();
        table = client.table(tableName);
        List<CompletableFuture<?>> first = new ArrayList<>();
        for (int id = 0; id < KEYS; id++) {
            first.add(write(id, true));
        }
        first.forEach(CompletableFuture::join);
        writing = CompletableFuture.runAsync(this::keepWriting, Thread::startVirtualThread);
    }

    private void keepWriting() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        while (!isOver) {
            random.ints(100, 0, KEYS)
                    .mapToObj(id -> write(id, random.nextInt(5) > 0))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private CompletableFuture<?> write(int id, boolean puts) {
        String body = puts ? UUID.randomUUID() + "é".repeat(20) : null;
        return (puts ? table.put(List.of(id, body)) : table.erase(table.key(id)))
                .thenApply(WriteResult::commitTimestamp)
                .thenAccept(timestamp -> history.add(new Commit(id, body, timestamp)));
    }

    long commits() {
        return history.size();
    }

    /** The id, body and commit timestamp of each row, in key order. */
    List<List<String>> rowsAt(long timestamp) {
        Map<Integer, Commit> latest = new TreeMap<>();
        history.stream()
                .filter(commit -> commit.timestamp() <= timestamp)
                .sorted(Comparator.comparingLong(Commit::timestamp))
                .forEach(commit -> latest.put(commit.id(), commit));
        return latest.values().stream()
                .filter(commit -> commit.body() != null)
                .map(commit -> List.of(Integer.toString(commit.id()), commit.body(), Long.toString(commit.timestamp())))
                .toList();
    }

    /** Fails if a write did. */
    @Override
    public void close() {
        isOver = true;
        try (client) {
            writing.join();
        }
    }
}
