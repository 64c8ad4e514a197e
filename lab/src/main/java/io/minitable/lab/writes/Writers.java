package io.minitable.lab.writes;

import io.minitable.workload.crawl.Crawl;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A contender's clients, each with its own edits and one batch in flight. */
final class Writers implements AutoCloseable {
    private final List<EditStream> streams = new ArrayList<>();
    private final List<Contender.Session> sessions = new ArrayList<>();

    void open(Contender contender, Crawl crawl, WriteBenchCommand plan) throws SQLException {
        for (int session = 0; session < plan.sessions; session++) {
            streams.add(new EditStream(crawl, plan.seed, session, plan.sessions, plan.rows / plan.sessions));
            sessions.add(contender.openSession());
        }
    }

    /** Writes at least this many mutations, and returns how many. */
    long write(int mutations, int batch) throws InterruptedException {
        int batchesEach = Math.ceilDiv(mutations, batch * sessions.size());
        writeWhile(done -> done < batchesEach, batch, _ -> {});
        return (long) batchesEach * batch * sessions.size();
    }

    /** {@code more} is asked with the number of batches that a client has written. */
    void writeWhile(IntPredicate more, int batch, LongConsumer latencyNanos) throws InterruptedException {
        List<Callable<Boolean>> writers = IntStream.range(0, sessions.size())
                .<Callable<Boolean>>mapToObj(session -> () -> {
                    for (int done = 0; more.test(done); done++) {
                        List<Edit> edits = streams.get(session).next(batch);
                        long startNanos = System.nanoTime();
                        sessions.get(session).write(edits);
                        latencyNanos.accept(System.nanoTime() - startNanos);
                    }
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(sessions.size())) {
            for (Future<Boolean> writer : threads.invokeAll(writers)) {
                if (writer.state() != Future.State.SUCCESS) {
                    throw new IllegalStateException("a write failed", writer.exceptionNow());
                }
            }
        }
    }

    /** What the table must hold after all that was written. */
    Fingerprint expected() {
        return streams.stream()
                .map(EditStream::expected)
                .reduce(Fingerprint::plus)
                .orElseThrow();
    }

    @Override
    public void close() throws SQLException {
        for (Contender.Session session : sessions) {
            session.close();
        }
    }
}
