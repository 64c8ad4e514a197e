package io.minitable.tablet.replica;

import io.minitable.core.DurableFiles;
import io.minitable.protocol.Recollection;
import io.minitable.rpc.Worker;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Marks the files of rows that wait for the controllers' word. A mark is a copy of the question, beside the file and durable before
 * it. The store has the question too, but only from its next flush, and a file that nobody asks about stays for good.
 */
final class PendingFiles {
    private static final String SUFFIX = ".pending" + DurableFiles.UNLISTED_SUFFIX;

    private final Worker writer;
    private final AsideFolder aside;

    /** The worker has one thread, and writes the files too. */
    PendingFiles(Worker writer, AsideFolder aside) {
        this.writer = writer;
        this.aside = aside;
    }

    CompletableFuture<Void> mark(Recollection question) {
        return writer.run(() -> aside.keep(question.getFileName() + SUFFIX, out -> {
            // For its checksum: a damaged question must not acquit a file.
            try (OutputStream checked = new GZIPOutputStream(out)) {
                question.writeTo(checked);
            }
            return "The server deletes " + question.getFileName() + " if the controllers find that nothing was lost";
        }));
    }

    CompletableFuture<Void> keepForGood(String name) {
        return writer.run(() -> aside.discard(name + SUFFIX));
    }

    CompletableFuture<Void> discard(String name) {
        return writer.run(() -> {
            aside.discard(name);
            aside.discard(name + SUFFIX);
        });
    }

    CompletableFuture<List<Recollection>> questions() {
        return writer.call(() -> {
            List<Recollection> questions = new ArrayList<>();
            for (String name : aside.names()) {
                if (name.endsWith(SUFFIX)) {
                    try (InputStream file = aside.read(name);
                            InputStream in = new GZIPInputStream(file)) {
                        questions.add(Recollection.parseFrom(in));
                    }
                }
            }
            return questions;
        });
    }
}
