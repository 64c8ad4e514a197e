package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.AtomicDouble;
import com.google.common.util.concurrent.Futures;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Imports some files, one on each connection at a time. A failure lets the files under way finish and starts no other, so
 * each is then imported whole or not at all, unless it failed while its rows were being written.
 */
final class ImportQueue {
    private final List<Path> files;
    private final Target target;
    private final FileOptions options;
    private final boolean replaces;
    private final Listener listener;
    private final Queue<Path> waiting;
    private final Queue<MinitableException> failures = new ConcurrentLinkedQueue<>();
    private final AtomicInteger importedFiles = new AtomicInteger();
    private final AtomicLong importedRows = new AtomicLong();
    private final AtomicDouble readBytes = new AtomicDouble();
    private final double totalBytes;

    /** Any thread may call it. */
    interface Listener {
        void progress(double shareRead, int importedFiles);

        void note(Path file, String text);
    }

    ImportQueue(List<Path> files, Target target, FileOptions options, boolean replaces, Listener listener) {
        this.replaces = replaces;
        this.files = files;
        this.target = target;
        this.options = options;
        this.listener = listener;
        this.waiting = new ConcurrentLinkedQueue<>(files);
        this.totalBytes =
                Math.max(1, files.stream().mapToLong(ImportQueue::bytesOf).sum());
    }

    private static long bytesOf(Path file) {
        return file.toFile().length();
    }

    /** Returns the number of rows written. The names of all files and folders are checked before any file is read. */
    long run(List<Connection> connections) {
        Map<Path, Import> imports = new HashMap<>();
        for (Path file : files) {
            try {
                imports.put(file, new Import(target, file, options, replaces));
            } catch (MinitableException failure) {
                throw withOutcome(List.of(inFile(file, failure)));
            }
        }
        List<Future<?>> workers;
        try (ExecutorService threads = Executors.newFixedThreadPool(connections.size())) {
            workers = connections.stream()
                    .<Future<?>>map(connection -> threads.submit(() -> work(connection, imports)))
                    .toList();
        }
        workers.forEach(Futures::getUnchecked);
        if (!failures.isEmpty()) {
            throw withOutcome(List.copyOf(failures));
        }
        return importedRows.get();
    }

    private void work(Connection connection, Map<Path, Import> imports) {
        for (Path file = waiting.poll(); file != null; file = waiting.poll()) {
            boolean isImported = false;
            try {
                importOne(connection, file, requireNonNull(imports.get(file)));
                isImported = true;
            } catch (MinitableException failure) {
                failures.add(inFile(file, failure));
            } catch (UncheckedIOException failure) {
                failures.add(unreadable(file, requireNonNull(failure.getCause())));
            } catch (IOException failure) {
                failures.add(unreadable(file, failure));
            } catch (SQLException failure) {
                failures.add(inFile(file, SqlState.OUTCOME_UNKNOWN.error(String.valueOf(failure.getMessage()))));
            } finally {
                if (!isImported) {
                    waiting.clear();
                }
            }
        }
    }

    private void importOne(Connection connection, Path file, Import work) throws IOException, SQLException {
        long bytes = bytesOf(file);
        var counted = new AtomicDouble();
        importedRows.addAndGet(work.run(
                connection,
                share -> listener.progress(
                        readBytes.addAndGet((share - counted.getAndSet(share)) * bytes) / totalBytes,
                        importedFiles.get()),
                note -> listener.note(file, note)));
        listener.progress(readBytes.get() / totalBytes, importedFiles.incrementAndGet());
    }

    private static MinitableException unreadable(Path file, IOException failure) {
        return inFile(
                file,
                RowSource.BAD_FILE.error(
                        switch (failure) {
                            case EOFException _ -> "it is cut short: its compressed data has no end";
                            case AccessDeniedException _ -> "there is no permission to read it";
                            default ->
                                (TextFile.isGzipped(file)
                                                ? "it is damaged, or is not gzipped: "
                                                : "it cannot be read: ")
                                        + failure.getMessage();
                        }));
    }

    private static MinitableException inFile(Path file, MinitableException failure) {
        return new MinitableException(failure.state(), file + ": " + failure.getMessage(), failure.hint());
    }

    private MinitableException withOutcome(List<MinitableException> all) {
        MinitableException first = all.getFirst();
        boolean isInDoubt = all.stream().anyMatch(failure -> failure.is(SqlState.OUTCOME_UNKNOWN));
        String outcome = isInDoubt ? "Some rows may have been written." : "Nothing was written.";
        if (importedFiles.get() > 0) {
            outcome = "%d of %d files were imported%s."
                    .formatted(importedFiles.get(), files.size(), isInDoubt ? ", and perhaps some rows of others" : "");
        }
        if (target.hasKey() && (isInDoubt || importedFiles.get() > 0 || first.is(SqlState.UNIQUE_VIOLATION))) {
            outcome += " With --replace, an import overwrites the rows that the table has, so it can be repeated.";
        }
        return new MinitableException(
                first.state(), first.getMessage(), first.hint() == null ? outcome : first.hint() + " " + outcome);
    }
}
