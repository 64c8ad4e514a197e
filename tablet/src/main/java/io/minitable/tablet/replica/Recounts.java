package io.minitable.tablet.replica;

import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.KeeperMethods;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A forced replica's file says up to what time the table has its rows. If a later force or rollback takes the table back beyond
 * that, the file is written again so that all its rows count: restored ones have timestamps from before they came.
 */
final class Recounts {
    private static final Logger LOG = LoggerFactory.getLogger(Recounts.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final Loop loop;
    private final ControllerChannel controllers;
    private final Worker writer;
    private final AsideFolder aside;

    /** The files whose last try has failed, and been logged. Only the writer uses it. */
    private final Set<String> failed = new HashSet<>();

    Recounts(Loop loop, ControllerChannel controllers, Worker writer, AsideFolder aside) {
        this.loop = loop;
        this.controllers = controllers;
        this.writer = writer;
        this.aside = aside;
    }

    void start() {
        loop.schedule(
                INTERVAL,
                () -> writer.call(this::names).thenCompose(this::check).whenComplete((_, _) -> start()));
    }

    private List<String> names() throws IOException {
        return aside.names().stream()
                .filter(name -> name.endsWith(KeptRows.SUFFIX))
                .toList();
    }

    private CompletableFuture<Void> check(List<String> names) {
        return names.isEmpty()
                ? Futures.done()
                : controllers
                        .call(KeeperMethods.LIST_LOST_WRITES, Empty.getDefaultInstance(), INTERVAL)
                        .thenCompose(list ->
                                writer.run(() -> names.forEach(name -> check(name, list.getLossesList()))));
    }

    private void check(String name, List<LostWrites> losses) {
        try (InputStream stored = aside.read(name);
                InputStream rows = new BufferedInputStream(new GZIPInputStream(stored))) {
            AbandonedRowsHeader header = AbandonedRowsHeader.parseDelimitedFrom(rows);
            if (header != null && losses.stream().anyMatch(loss -> isOutdatedBy(header, loss))) {
                AbandonedRowsHeader whole = header.toBuilder()
                        .setRequest(header.getRequest().toBuilder().clearInheritedUntil())
                        .build();
                aside.keep(
                        name,
                        out -> KeptRows.write(whole, KeptRows.FORCED, out, () -> StoredRow.parseDelimitedFrom(rows)));
            }
            failed.remove(name);
        } catch (IOException failure) {
            if (failed.add(name)) {
                LOG.warn("{} cannot be compared with the lost writes yet: {}", name, failure.toString());
            }
        }
    }

    private static boolean isOutdatedBy(AbandonedRowsHeader header, LostWrites loss) {
        long until = header.getRequest().getInheritedUntil();
        return loss.getTableId() == header.getRequest().getTable().getId()
                && Messages.range(loss.getKeys()).overlaps(Messages.range(header.getKeys()))
                && loss.getFrom() < until
                && until <= loss.getTo();
    }
}
