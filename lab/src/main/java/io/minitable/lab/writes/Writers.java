package io.minitable.lab.writes;

import io.minitable.workload.crawl.Crawl;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A contender's clients, each with one batch in flight. */
final class Writers implements AutoCloseable {
    private final List<EditStream> streams = new ArrayList<>();
    private final List<Contender.Session> sessions = new ArrayList<>();

    private final List<RandomGenerator> schedules = new ArrayList<>();
    private int waitingClients;

    void open(Contender contender, Crawl crawl, long seed, int rows, int clients, int waiting) throws SQLException {
        waitingClients = waiting;
        for (int session = 0; session < clients; session++) {
            streams.add(new EditStream(crawl, seed, session, clients, rows / clients));
            sessions.add(contender.openSession());
            schedules.add(new SplittableRandom(~seed + session));
        }
    }

    /** One for each client, in the order in which they were opened. */
    List<EditStream> streams() {
        return streams;
    }

    /** Writes at least this many mutations, and returns how many. */
    long write(int mutations, int batch, LongConsumer latencyNanos) throws InterruptedException {
        int batchesEach = Math.ceilDiv(mutations, batch * waitingClients);
        writeWhile(done -> done < batchesEach, batch, latencyNanos);
        return (long) batchesEach * batch * waitingClients;
    }

    /** Gives each stream its first pages, and returns their number. */
    long load(int rows, LongConsumer latencyNanos) throws InterruptedException {
        int batchesEach = Math.ceilDiv(rows, WriteTrial.BATCH * streams.size());
        inParallel(waitingClients, client -> {
            for (int stream = client; stream < streams.size(); stream += waitingClients) {
                for (int done = 0; done < batchesEach; done++) {
                    write(client, streams.get(stream).next(WriteTrial.BATCH), latencyNanos);
                }
            }
        });
        return (long) batchesEach * WriteTrial.BATCH * streams.size();
    }

    /** All clients write singly, at random times that add up to the rate. A latency counts from when its write was due. */
    long writeSteadily(int perSecond, Duration time, LongConsumer latencyNanos) throws InterruptedException {
        double meanGapNanos = 1e9 * sessions.size() / perSecond;
        long startNanos = System.nanoTime();
        var written = new LongAdder();
        inParallel(sessions.size(), client -> {
            RandomGenerator random = schedules.get(client);
            for (long due = 0; (due += (long) (meanGapNanos * random.nextExponential())) < time.toNanos(); ) {
                List<Edit> edit = streams.get(client).next(1);
                TimeUnit.NANOSECONDS.sleep(startNanos + due - System.nanoTime());
                sessions.get(client).write(edit);
                latencyNanos.accept(Math.max(0, System.nanoTime() - startNanos - due));
                written.increment();
            }
        });
        return written.sum();
    }

    /** Some of the clients write without a pause, and share out all the streams. {@code more} is given a client's batches so far. */
    void writeWhile(IntPredicate more, int batch, LongConsumer latencyNanos) throws InterruptedException {
        inParallel(waitingClients, client -> {
            int ownStreams = Math.ceilDiv(streams.size() - client, waitingClients);
            for (int done = 0; more.test(done); done++) {
                List<Edit> edits =
                        streams.get(client + done % ownStreams * waitingClients).next(batch);
                write(client, edits, latencyNanos);
            }
        });
    }

    private void write(int client, List<Edit> edits, LongConsumer latencyNanos) throws SQLException {
        long startNanos = System.nanoTime();
        sessions.get(client).write(edits);
        latencyNanos.accept(System.nanoTime() - startNanos);
    }

    private interface Work {
        void run(int client) throws SQLException, InterruptedException;
    }

    private static void inParallel(int clients, Work work) throws InterruptedException {
        List<Callable<Boolean>> writers = IntStream.range(0, clients)
                .<Callable<Boolean>>mapToObj(client -> () -> {
                    work.run(client);
                    return true;
                })
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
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
