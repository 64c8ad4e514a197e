package io.minitable.workload.history;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes one file of a history, on a thread of its own. Any thread may record. */
public final class Recorder implements AutoCloseable {
    private static final long CLOCK = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @SuppressWarnings("TimeInStaticInitializer") // Reading the date only once is the point.
    private static final long CLOCK_OFFSET_MICROS =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1_000;

    private final BlockingQueue<Event> queue = new LinkedBlockingQueue<>(200_000);
    private final CompletableFuture<Boolean> written = new CompletableFuture<>();
    private final Event.Header header;

    public Recorder(Path dir, Coverage coverage) throws IOException {
        this(dir, new Event.Header(Event.Header.FORMAT, CLOCK, coverage));
    }

    Recorder(Path dir, Event.Header header) throws IOException {
        this.header = header;
        Path file = Files.createTempFile(Files.createDirectories(dir), "history-", History.SUFFIX);
        Thread.ofPlatform().name("recorder").daemon().start(() -> writeTo(file));
    }

    /** The clock of this process's events: it starts at the date, and never jumps. */
    public static long nowMicros() {
        return CLOCK_OFFSET_MICROS + System.nanoTime() / 1_000;
    }

    public void record(Event event) {
        if (!written.isDone()) {
            Uninterruptibles.putUninterruptibly(queue, event);
        }
    }

    /** The header, taken a second time, marks the end. */
    private void writeTo(Path file) {
        try (SequenceWriter lines = History.WRITER.writeValues(new FastGzip(Files.newOutputStream(file)))) {
            Event next = header;
            do {
                lines.write(next);
                next = Uninterruptibles.takeUninterruptibly(queue);
            } while (!(next instanceof Event.Header));
        } catch (IOException failed) {
            written.completeExceptionally(failed);
            queue.clear();
        }
        written.complete(true);
    }

    @Override
    public void close() {
        record(header);
        written.join();
    }

    private static final class FastGzip extends GZIPOutputStream {
        FastGzip(OutputStream out) throws IOException {
            super(out, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
