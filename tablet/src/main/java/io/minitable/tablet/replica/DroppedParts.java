package io.minitable.tablet.replica;

import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.DoubtedPart;
import io.minitable.protocol.LostWrites;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.tablet.replica.UnlistedFiles.Unlisted;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.FrozenTablet;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the rows of held parts that are dropped on the word of a home that may have lost its history. That history may have committed,
 * and other tablets may have applied their parts.
 *
 * <p>A home cannot tell a rollback from an election, so a file is at first {@linkplain UnlistedFiles unlisted}. It is listed, and the
 * part's keys with it as lost, if the home has been forced since the hold, or a listed loss may include its decision, or controllers that
 * were the home have been reminded of the commit. Only the leader that drops a part has its file. On the loop only.
 */
final class DroppedParts {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedParts.class);
    private static final String KIND = "part";
    private static final String FATE =
            "dropped them, though the home of their commit may have lost its decision to commit";

    private final Environment environment;
    private final Cluster cluster;
    private final Worker writer;
    private final AsideFolder aside;
    private final Consumer<List<LostWrites>> lossListener;

    /** The unlisted files, by the names that they get when they are listed. */
    private final Map<String, DoubtedPart> doubted = new TreeMap<>();

    DroppedParts(
            Environment environment,
            Cluster cluster,
            Worker writer,
            AsideFolder aside,
            Consumer<List<LostWrites>> lossListener) {
        this.environment = environment;
        this.cluster = cluster;
        this.writer = writer;
        this.aside = aside;
        this.lossListener = lossListener;
    }

    void start(UnlistedFiles unlisted) {
        unlisted.watch(KIND, this::review);
        // A catalog may list a commit for less time than lies between two reviews.
        cluster.onCatalog(environment.loop(), _ -> listLost(List.of()));
    }

    /** Completes once the part may be dropped. It never fails, since the part has to end: without a file, its keys are listed at once. */
    CompletableFuture<?> keep(Replica leader, CommitPart part, CommitOutcome.Doubt doubt) {
        if (part.size() == 0) {
            return CompletableFuture.completedFuture(true);
        }
        FrozenTablet tablet = leader.tablet().freeze();
        DoubtedPart dropped = describe(leader, part, doubt, tablet.at());
        AbandonedRowsHeader header = Abandonments.header(
                        tablet, Abandonments.request(leader.tablet().record(), cluster.catalog()))
                .setPart(dropped)
                .build();
        String name = "%s-%016d-of-table-%d-%d_%x%s"
                .formatted(
                        KIND,
                        part.heldAt(),
                        leader.tableId(),
                        leader.id(),
                        part.id().getLow(),
                        KeptRows.SUFFIX);
        return writer.run(() -> aside.keep(unlistedName(name), out -> {
                    try (var rows =
                            new KeptRows.Chain(List.of(() -> tablet.promisedRows(dropped.getCommit()::equals)))) {
                        return KeptRows.write(header, FATE, out, rows);
                    }
                }))
                .handle((_, failure) -> {
                    tablet.close();
                    warn(name, failure);
                    if (failure != null) {
                        lossListener.accept(List.of(dropped.getLoss()));
                    } else {
                        doubted.put(name, dropped);
                        listLost(List.of());
                    }
                    return true;
                });
    }

    private DoubtedPart describe(Replica leader, CommitPart part, CommitOutcome.Doubt doubt, long time) {
        boolean isYounger = part.hold().getHome().getRoutesList().stream()
                .allMatch(route -> route.getTabletId() < doubt.getHistory());
        return DoubtedPart.newBuilder()
                .setYoungerHistory(isYounger ? doubt.getHistory() : 0)
                .setKnownAbandonedCount(part.hold().getKnownAbandonedCount())
                .setCommit(part.id())
                .setHome(part.hold().getHome().toBuilder().clearRoutes())
                .setMadeAt(part.madeAt())
                .setDeadline(part.hold().getDeadline())
                .setLoss(LostWrites.newBuilder()
                        .setTableId(leader.tableId())
                        .setKeys(Messages.of(leader.range()))
                        .setOnlyParts(true)
                        .setFrom(part.heldAt() - 1)
                        .setTo(Math.max(part.heldAt(), time))
                        .addNotes("%s had some rows of tablet %d, and %s"
                                .formatted(environment.self().getName(), leader.id(), FATE)))
                .build();
    }

    private CompletableFuture<List<Unlisted>> review(List<Unlisted> files, List<LostWrites> losses) {
        List<Unlisted> unread = files.stream()
                .filter(file -> !doubted.containsKey(file.listedName()))
                .toList();
        return writer.call(() -> new Found(read(unread), Set.copyOf(aside.names())))
                .thenApply(found -> {
                    doubted.putAll(found.parts());
                    doubted.keySet().removeIf(name -> !found.names().contains(unlistedName(name)));
                    listLost(losses);
                    return files.stream()
                            .filter(file -> doubted.containsKey(file.listedName()))
                            .toList();
                });
    }

    private record Found(Map<String, DoubtedPart> parts, Set<String> names) {}

    /** A file that cannot be read is listed, so that an operator hears of it. */
    private Map<String, DoubtedPart> read(List<Unlisted> files) throws IOException {
        Map<String, DoubtedPart> parts = new TreeMap<>();
        Set<String> names = Set.copyOf(aside.names());
        for (Unlisted file :
                files.stream().filter(each -> names.contains(each.name())).toList()) {
            try (InputStream stored = aside.read(file.name());
                    InputStream in = new GZIPInputStream(stored)) {
                parts.put(
                        file.listedName(),
                        Objects.requireNonNull(AbandonedRowsHeader.parseDelimitedFrom(in))
                                .getPart());
            } catch (IOException unreadable) {
                warn(file.name(), unreadable);
                aside.rename(file.name(), file.listedName());
            }
        }
        return parts;
    }

    private void listLost(List<LostWrites> losses) {
        Catalog catalog = cluster.catalog();
        List.copyOf(doubted.keySet()).forEach(name -> {
            DoubtedPart part = Objects.requireNonNull(doubted.get(name));
            if (wasForced(part, catalog)
                    || isCommitted(part, catalog)
                    || losses.stream().anyMatch(loss -> mayHaveDecision(loss, part))) {
                doubted.remove(name);
                lossListener.accept(List.of(part.getLoss()));
                writer.run(() -> aside.rename(unlistedName(name), name))
                        .whenComplete((_, failure) -> warn(name, failure));
            }
        });
    }

    /**
     * Ids rise, and a split passes its history on. So a younger one comes from a force since the hold, or from a merge, which abandons no
     * tablet.
     */
    private static boolean wasForced(DoubtedPart part, Catalog catalog) {
        long tableId = part.getHome().getTableId();
        if (catalog.liveOrKept(tableId).isEmpty()) {
            return part.getYoungerHistory() != 0
                    && catalog.state().getDroppedForcedTableIdsList().contains(tableId);
        }
        return catalog.liveOrKept(tableId).stream()
                .filter(table -> table.getAbandonedTabletIdsCount() > part.getKnownAbandonedCount())
                .flatMap(table -> table.getAbandonedTabletIdsList().stream())
                .anyMatch(id -> id < part.getYoungerHistory());
    }

    private static boolean isCommitted(DoubtedPart part, Catalog catalog) {
        return catalog.state().getCommitsList().stream()
                .anyMatch(decided -> decided.getId().equals(part.getCommit()) && decided.getTimestamp() != 0);
    }

    /** A loss also takes the entries after its end that nobody witnessed. */
    private static boolean mayHaveDecision(LostWrites loss, DoubtedPart part) {
        return !loss.getOnlyParts()
                && loss.getTableId() == part.getHome().getTableId()
                && Messages.range(loss.getKeys())
                        .overlaps(Messages.range(part.getHome().getKeys()))
                && loss.getFrom() < part.getDeadline()
                && part.getMadeAt() <= Math.max(loss.getTo(), loss.getNoticedAt());
    }

    private static String unlistedName(String name) {
        return name + DurableFiles.UNLISTED_SUFFIX;
    }

    private static void warn(String name, @Nullable Throwable failure) {
        if (failure != null) {
            LOG.warn(
                    "{} cannot be kept: {}",
                    name,
                    MinitableException.from(failure).getMessage());
        }
    }
}
