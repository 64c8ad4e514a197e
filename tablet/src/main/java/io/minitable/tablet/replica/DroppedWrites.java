package io.minitable.tablet.replica;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.minitable.core.DurableFiles;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.DroppedEntries;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.tablet.replica.UnlistedFiles.Unlisted;
import io.minitable.tablet.state.Formats;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the writes that this node's log has dropped before they were applied, in files that {@code salvage} reads.
 *
 * <p>Any election can drop writes that nobody had acknowledged, so a file is at first <em>unlisted</em>: no operator is told of it,
 * and it expires. It is listed, and then stays, once a force has given up a tablet of its writes or a listed loss may include one.
 */
final class DroppedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedWrites.class);
    private static final String KIND = "dropped";

    private final Environment environment;
    private final Cluster cluster;
    private final Worker writer;
    private final AsideFolder aside;
    private final UnlistedFiles unlisted;

    /** What each unlisted file was last compared with, so that it is not read again for nothing. Only the writer uses it. */
    private final Map<String, Signs> compared = new HashMap<>();

    /** What is known to have taken acknowledged writes from one table. */
    private record Signs(List<Long> forcedTabletIds, List<LostWrites> losses) {
        /** A file of table 0, which release 0.4 made, may have any table's writes. */
        static Signs of(long tableId, Catalog catalog, List<LostWrites> losses) {
            Stream<TableDescriptor> tables =
                    tableId == 0 ? catalog.state().getTablesList().stream() : catalog.liveOrKept(tableId).stream();
            return new Signs(
                    tables.flatMap(table -> table.getAbandonedTabletIdsList().stream())
                            .toList(),
                    losses.stream()
                            .filter(loss -> tableId == 0 || loss.getTableId() == tableId)
                            .toList());
        }

        boolean isEmpty() {
            return forcedTabletIds.isEmpty() && losses.isEmpty();
        }

        /**
         * A loss also takes the writes after its end that nobody witnessed. A command's own time is only a lower bound of its
         * timestamps, so one from before the loss began counts too if its node's clock was blurred.
         */
        boolean concern(TabletCommand command) {
            long earliest = command.getProposedTimestamp();
            long latest = earliest + command.getClockErrorMicros() + Micros.PER_SECOND;
            return command.getWritesList().stream()
                    .anyMatch(write -> forcedTabletIds.contains(write.getTabletId())
                            || losses.stream()
                                    .anyMatch(loss -> (earliest == 0 || latest > loss.getFrom())
                                            && earliest <= Math.max(loss.getTo(), loss.getNoticedAt())
                                            && touches(write, loss)));
        }

        private static boolean touches(WriteRequest write, LostWrites loss) {
            return write.getMutationsList().stream()
                    .anyMatch(mutation -> Messages.range(loss.getKeys()).contains(Key.from(mutation.getKey())));
        }
    }

    DroppedWrites(Environment environment, Cluster cluster, Worker writer, AsideFolder aside, UnlistedFiles unlisted) {
        this.environment = environment;
        this.cluster = cluster;
        this.writer = writer;
        this.aside = aside;
        this.unlisted = unlisted;
    }

    void start() {
        unlisted.watch(KIND, (files, losses) -> {
            Catalog catalog = cluster.catalog();
            return writer.call(() -> listSuspects(files, catalog, losses));
        });
    }

    /** Writes a file for each table, however many of its tablets had an election. Entries without writes need none. */
    CompletableFuture<Void> keep(List<DroppedEntries> dropped) {
        Catalog catalog = cluster.catalog();
        String pattern = "%s-%016d-of-table-%%d-%x.writes"
                .formatted(
                        KIND,
                        environment.wallClockMicros(),
                        environment.random().nextInt());
        return writer.run(() -> {
            for (boolean suspect : List.of(true, false)) {
                for (var table : writesByTable(dropped, suspect).entrySet()) {
                    aside.keep(
                            pattern.formatted(table.getKey()) + (suspect ? "" : DurableFiles.UNLISTED_SUFFIX),
                            out -> write(table.getKey(), table.getValue(), catalog, out));
                }
            }
        });
    }

    /** The deletes of an expiry name no table. They are left out, since nobody was promised them. */
    static Map<Long, List<TabletCommand>> writesByTable(List<DroppedEntries> dropped, boolean suspect) {
        return dropped.stream()
                .filter(part -> part.suspect() == suspect)
                .flatMap(part -> part.entries().stream())
                .map(GroupEntry::getCommand)
                .filter(command -> !command.isEmpty())
                .map(command -> Formats.parse(TabletCommand.parser(), command))
                .map(command -> command.toBuilder()
                        .clearWrites()
                        .addAllWrites(command.getWritesList().stream()
                                .filter(write -> !write.hasExpiredBy())
                                .toList())
                        .build())
                .filter(command -> command.getWritesCount() > 0)
                .collect(groupingBy(command -> command.getWrites(0).getTableId(), TreeMap::new, toList()));
    }

    private static String write(long tableId, List<TabletCommand> commands, Catalog catalog, OutputStream file)
            throws IOException {
        AbandonedRowsHeader.Builder header = AbandonedRowsHeader.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setTableId(tableId)
                .setHoldsCommands(true);
        catalog.liveOrKept(tableId).ifPresent(header.getRequestBuilder()::setTable);
        try (OutputStream out = new BufferedOutputStream(new GZIPOutputStream(file))) {
            header.build().writeDelimitedTo(out);
            for (TabletCommand command : commands) {
                command.toBuilder().clearKnownRows().build().writeDelimitedTo(out);
            }
        }
        return "%d writes to table %s that a replica's log dropped before they were applied; some may have been acknowledged; `minitable salvage FILE` prints them"
                .formatted(
                        commands.stream()
                                .flatMap(command -> command.getWritesList().stream())
                                .mapToLong(WriteRequest::getMutationsCount)
                                .sum(),
                        KeptRows.tableName(header.build()));
    }

    /** Gives the files that stay unlisted. */
    private List<Unlisted> listSuspects(List<Unlisted> files, Catalog catalog, List<LostWrites> losses)
            throws IOException {
        List<Unlisted> rest = new ArrayList<>();
        Map<String, Signs> earlier = Map.copyOf(compared);
        compared.clear();
        for (Unlisted file : files) {
            Signs signs = Signs.of(file.tableId(), catalog, losses);
            if (!signs.isEmpty() && !signs.equals(earlier.get(file.name())) && isSuspect(file, signs)) {
                aside.rename(file.name(), file.listedName());
            } else {
                compared.put(file.name(), signs);
                rest.add(file);
            }
        }
        return rest;
    }

    private boolean isSuspect(Unlisted file, Signs signs) {
        try (InputStream stored = aside.read(file.name());
                InputStream in = new BufferedInputStream(new GZIPInputStream(stored))) {
            var _ = AbandonedRowsHeader.parseDelimitedFrom(in);
            for (TabletCommand command; (command = TabletCommand.parseDelimitedFrom(in)) != null; ) {
                if (signs.concern(command)) {
                    return true;
                }
            }
            return false;
        } catch (IOException unreadable) {
            LOG.warn("{} cannot be compared with the lost writes: {}", file.name(), unreadable.toString());
            return true;
        }
    }
}
