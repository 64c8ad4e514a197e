package io.minitable.tablet.replica;

import io.minitable.core.DurableFiles;
import io.minitable.core.Micros;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LostWrites;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.KeeperMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Looks after the files that are set aside as a precaution, and of which no operator is told. It shows them to a judge every few seconds,
 * with the losses that the controllers list, and deletes those that stay unlisted once they are a week old or too many.
 *
 * <p>Their names have a kind, a time and a table, as in {@code dropped-1799555007000000-of-table-7-5e1f.writes.unlisted}.
 */
final class UnlistedFiles {
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final long LIFE_MICROS = Duration.ofDays(7).toSeconds() * Micros.PER_SECOND;

    /** The bounds hold for each kind. */
    private static final int MAX_FILES = 4096;

    private static final long MAX_BYTES = 1L << 30;
    private static final long MAX_BYTES_ON_A_FULL_DISK = 32 << 20;

    private final Environment environment;
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Worker writer;
    private final AsideFolder aside;
    private final BooleanSupplier isDiskFull;

    record Unlisted(String name, String listedName, long madeMicros, long tableId) {}

    interface Judge {
        /** Lists the files that may have acknowledged writes, and gives the others in their order. It is called on the loop. */
        CompletableFuture<List<Unlisted>> review(List<Unlisted> newestFirst, List<LostWrites> losses);
    }

    UnlistedFiles(
            Environment environment, Cluster cluster, Worker writer, AsideFolder aside, BooleanSupplier isDiskFull) {
        this.environment = environment;
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.writer = writer;
        this.aside = aside;
        this.isDiskFull = isDiskFull;
    }

    void watch(String kind, Judge judge) {
        environment
                .loop()
                .schedule(
                        INTERVAL,
                        () -> writer.call(() -> newestFirst(kind))
                                .thenCompose(files -> review(files, judge))
                                .whenComplete((_, _) -> watch(kind, judge)));
    }

    private List<Unlisted> newestFirst(String kind) throws IOException {
        Pattern pattern = Pattern.compile("(" + kind + "-(\\d+)-of-table-(\\d+)-\\w+\\.(?:writes|rows|zip))"
                + Pattern.quote(DurableFiles.UNLISTED_SUFFIX));
        return aside.names().reversed().stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(name -> new Unlisted(
                        name.group(), name.group(1), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                .toList();
    }

    /** Without the controllers' list of losses no file expires, and only the bounds delete any. */
    private CompletableFuture<Void> review(List<Unlisted> files, Judge judge) {
        if (files.isEmpty()) {
            return Futures.done();
        }
        return controllers
                .call(KeeperMethods.LIST_LOST_WRITES, Empty.getDefaultInstance(), INTERVAL)
                .thenApply(list -> Optional.of(list.getLossesList()))
                .exceptionally(_ -> Optional.empty())
                .thenCompose(losses -> {
                    long expiredMicros = losses.isEmpty()
                            ? 0
                            : cluster.believedMicros(environment.wallClockMicros(), LIFE_MICROS) - LIFE_MICROS;
                    long maxBytes = isDiskFull.getAsBoolean() ? MAX_BYTES_ON_A_FULL_DISK : MAX_BYTES;
                    return judge.review(files, losses.orElse(List.of()))
                            .thenCompose(rest -> writer.run(() -> prune(rest, expiredMicros, maxBytes)));
                });
    }

    private void prune(List<Unlisted> newestFirst, long expiredMicros, long maxBytes) throws IOException {
        long bytes = 0;
        int count = 0;
        for (Unlisted file : newestFirst) {
            bytes += aside.size(file.name());
            if (++count > MAX_FILES || bytes > maxBytes || file.madeMicros() < expiredMicros) {
                aside.discard(file.name());
            }
        }
    }
}
