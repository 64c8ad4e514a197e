package io.minitable.tablet.replica;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.DoubtedPart;
import io.minitable.protocol.LostWrites;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.tablet.replica.UnlistedFiles.Unlisted;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.FrozenTablet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the rows of held parts that are dropped on the word of a home that may have lost its history. That history may have committed,
 * and other tablets may have applied their parts.
 *
 * <p>A home cannot tell a rollback from an election, so a file is at first {@linkplain UnlistedFiles unlisted}. It is listed, and the
 * part's keys with it as lost, if the home has been forced since the hold, or a listed loss may include its decision, or controllers that
 * were the home have been reminded of the commit. The leader writes the file before it discards the part. Each follower
 * writes one too as it applies that, but waits for nothing. On the loop only.
 */
final class DroppedParts {
    private static final Logger LOG = LoggerFactory.getLogger(DroppedParts.class);
    private static final String KIND = "part";

    /** Larger parts get files of their own. */
    private static final int SMALL_KEYS = 1024;

    private static final int SMALL_BYTES = 1 << 20;

    /** A bundle's keys are gathered on the loop. */
    private static final int BUNDLE_KEYS = 8192;

    private static final int BUNDLE_PARTS = 512;

    /** Beyond so many parts, the oldest unlisted files are deleted. */
    private static final int MAX_PARTS = 16_384;

    private final Environment environment;
    private final Cluster cluster;
    private final Worker writer;
    private final PartFiles files;
    private final Consumer<List<LostWrites>> lossListener;

    /** The parts in each unlisted file or bundle. All go by the names that they get when they are listed. */
    private final Map<String, Map<String, DoubtedPart>> doubted = new TreeMap<>();

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private boolean isBundling;

    /** What followers have yet to write, and how many parts those are. */
    private final Deque<Frozen> copies = new ArrayDeque<>();

    private int copiedParts;
    private boolean isCopying;

    /** Small parts of one tablet, whose rows stay readable until it is closed. */
    private record Frozen(FrozenTablet tablet, List<PartFiles.SmallPart> parts, int keys, String bundleName) {}

    private record Waiting(Replica leader, CommitPart part, CompletableFuture<Boolean> isKept) {}

    DroppedParts(
            Environment environment,
            Cluster cluster,
            Worker writer,
            AsideFolder aside,
            Consumer<List<LostWrites>> lossListener) {
        this.environment = environment;
        this.cluster = cluster;
        this.writer = writer;
        this.files = new PartFiles(aside);
        this.lossListener = lossListener;
    }

    void start(UnlistedFiles unlisted) {
        unlisted.watch(KIND, this::review);
        // A catalog may list a commit for less time than lies between two reviews.
        cluster.onCatalog(environment.loop(), _ -> listLost(doubted.keySet(), List.of()));
    }

    /** As {@link #keep}, for a part in doubt. It gives false if the part or the replica has ended first. */
    CompletableFuture<Boolean> keepSoon(Replica leader, CommitPart part) {
        if (!isSmall(part)) {
            return keep(leader, part, part.doubt());
        }
        waiting.add(new Waiting(leader, part, new CompletableFuture<>()));
        bundleSoon();
        return waiting.getLast().isKept;
    }

    private static boolean isSmall(CommitPart part) {
        return part.size() <= SMALL_KEYS && part.bytes() <= SMALL_BYTES;
    }

    /** To be called just before a follower applies the entry that lets these parts be discarded. */
    void keepCopies(Replica follower, List<CommitId> commits) {
        List<CommitPart> parts = commits.stream()
                .flatMap(commit -> Stream.ofNullable(follower.tablet().parts().get(commit)))
                .filter(CommitPart::isInDoubt)
                .toList();
        parts.stream().filter(part -> !isSmall(part)).forEach(part -> write(follower, part, part.doubt(), false));
        List<CommitPart> small = parts.stream().filter(DroppedParts::isSmall).toList();
        if (!small.isEmpty() && copiedParts < MAX_PARTS) {
            copies.add(freeze(follower, small));
            copiedParts += small.size();
            copyNext();
        }
    }

    private void copyNext() {
        if (isCopying || copies.isEmpty()) {
            return;
        }
        isCopying = true;
        List<Frozen> bundle = new ArrayList<>();
        for (int keys = 0; !copies.isEmpty() && keys < BUNDLE_KEYS && bundle.size() < BUNDLE_PARTS; ) {
            bundle.add(copies.remove());
            keys += bundle.getLast().keys;
            copiedParts -= bundle.getLast().parts.size();
        }
        write(bundle, false).thenRun(() -> {
            isCopying = false;
            copyNext();
        });
    }

    /** Completes once the part may be discarded. It never fails, since the part has to end: without a file, its keys are listed at once. */
    CompletableFuture<Boolean> keep(Replica leader, CommitPart part, CommitOutcome.Doubt doubt) {
        return part.size() == 0 ? CompletableFuture.completedFuture(true) : write(leader, part, doubt, true);
    }

    private CompletableFuture<Boolean> write(
            Replica leader, CommitPart part, CommitOutcome.Doubt doubt, boolean isNeeded) {
        FrozenTablet tablet = leader.tablet().freeze();
        AbandonedRowsHeader header = header(leader, part, doubt, tablet);
        String name = nameOf(leader, part, KeptRows.SUFFIX);
        CompletableFuture<Void> written = writer.run(() -> {
            try (var rows = new KeptRows.Chain(
                    List.of(() -> tablet.promisedRows(header.getPart().getCommit()::equals)))) {
                files.write(name, header, rows);
            }
        });
        return watch(name, Map.of(name, header.getPart()), written.whenComplete((_, _) -> tablet.close()), isNeeded);
    }

    /** One bundle is written at a time, and the next has all that came meanwhile. */
    private void bundleSoon() {
        if (!isBundling && !waiting.isEmpty()) {
            isBundling = true;
            environment
                    .loop()
                    .execute(() -> keepBundle(takeBundle()).thenRun(() -> {
                        isBundling = false;
                        bundleSoon();
                    }));
        }
    }

    private List<Waiting> takeBundle() {
        List<Waiting> bundle = new ArrayList<>();
        for (int keys = 0; !waiting.isEmpty() && keys < BUNDLE_KEYS && bundle.size() < BUNDLE_PARTS; ) {
            Waiting next = waiting.remove();
            if (next.leader.isServing() && next.part.isInDoubt()) {
                bundle.add(next);
                keys += next.part.size();
            } else {
                next.isKept.complete(false);
            }
        }
        return bundle;
    }

    private CompletableFuture<?> keepBundle(List<Waiting> bundle) {
        if (bundle.isEmpty()) {
            return Futures.done();
        }
        List<Frozen> frozen = bundle.stream()
                .collect(groupingBy(Waiting::leader, LinkedHashMap::new, mapping(Waiting::part, toList())))
                .entrySet()
                .stream()
                .map(ofTablet -> freeze(ofTablet.getKey(), ofTablet.getValue()))
                .toList();
        return write(frozen, true).thenRun(() -> bundle.forEach(each -> each.isKept.complete(true)));
    }

    private Frozen freeze(Replica replica, List<CommitPart> parts) {
        FrozenTablet tablet = replica.tablet().freeze();
        List<PartFiles.SmallPart> small = new ArrayList<>();
        for (CommitPart part : parts) {
            List<Key> keys = part.lockedKeys();
            long heldAt = part.heldAt();
            small.add(new PartFiles.SmallPart(
                    nameOf(replica, part, KeptRows.SUFFIX),
                    header(replica, part, part.doubt(), tablet),
                    () -> tablet.stagedRows(keys, heldAt)));
        }
        return new Frozen(
                tablet,
                small,
                parts.stream().mapToInt(CommitPart::size).sum(),
                nameOf(replica, parts.getLast(), PartFiles.BUNDLE_SUFFIX));
    }

    private CompletableFuture<Boolean> write(List<Frozen> bundle, boolean isNeeded) {
        List<PartFiles.SmallPart> parts =
                bundle.stream().flatMap(each -> each.parts.stream()).toList();
        Map<String, DoubtedPart> described = new TreeMap<>();
        parts.forEach(part -> described.put(part.name(), part.header().getPart()));
        String name = bundle.getLast().bundleName;
        CompletableFuture<Void> written = writer.run(() -> files.writeBundle(name, parts))
                .whenComplete((_, _) -> bundle.forEach(each -> each.tablet.close()));
        return watch(name, described, written, isNeeded);
    }

    /** {@code isNeeded} says that no other replica is known to have the file. */
    private CompletableFuture<Boolean> watch(
            String name, Map<String, DoubtedPart> parts, CompletableFuture<Void> written, boolean isNeeded) {
        return written.handle((_, failure) -> {
            warn(name, failure);
            if (failure == null) {
                doubted.put(name, parts);
                listLost(Set.of(name), List.of());
            } else if (isNeeded) {
                lossListener.accept(
                        parts.values().stream().map(DoubtedPart::getLoss).toList());
            }
            return true;
        });
    }

    private static String nameOf(Replica leader, CommitPart part, String suffix) {
        return "%s-%016d-of-table-%d-%d_%x%s"
                .formatted(
                        KIND,
                        part.heldAt(),
                        leader.tableId(),
                        leader.id(),
                        part.id().getLow(),
                        suffix);
    }

    private AbandonedRowsHeader header(
            Replica leader, CommitPart part, CommitOutcome.Doubt doubt, FrozenTablet tablet) {
        return Abandonments.header(tablet, Abandonments.request(leader.tablet().record(), cluster.catalog()))
                .setPart(describe(leader, part, doubt, tablet.at()))
                .build();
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
                                .formatted(environment.self().getName(), leader.id(), PartFiles.FATE)))
                .build();
    }

    private CompletableFuture<List<Unlisted>> review(List<Unlisted> newestFirst, List<LostWrites> losses) {
        List<Unlisted> unread = newestFirst.stream()
                .filter(file -> !doubted.containsKey(file.listedName()))
                .toList();
        return writer.call(
                        () -> new Found(read(unread), Set.copyOf(files.aside().names())))
                .thenApply(found -> {
                    doubted.putAll(found.parts());
                    doubted.keySet().removeIf(name -> !found.names().contains(PartFiles.unlisted(name)));
                    listLost(doubted.keySet(), losses);
                    return withinBound(newestFirst);
                });
    }

    private record Found(Map<String, Map<String, DoubtedPart>> parts, Set<String> names) {}

    /** A file that cannot be read is listed, so that an operator hears of it. */
    private Map<String, Map<String, DoubtedPart>> read(List<Unlisted> unread) throws IOException {
        Map<String, Map<String, DoubtedPart>> parts = new TreeMap<>();
        Set<String> names = Set.copyOf(files.aside().names());
        for (Unlisted file :
                unread.stream().filter(each -> names.contains(each.name())).toList()) {
            try {
                parts.put(file.listedName(), files.read(file.listedName()));
            } catch (IOException unreadable) {
                warn(file.name(), unreadable);
                files.list(file.listedName());
            }
        }
        return parts;
    }

    /** Gives the files that stay unlisted, and deletes those that are too many. */
    private List<Unlisted> withinBound(List<Unlisted> newestFirst) {
        List<Unlisted> staying = new ArrayList<>();
        int count = 0;
        for (Unlisted file : newestFirst) {
            Map<String, DoubtedPart> parts = doubted.get(file.listedName());
            if (parts != null && count < MAX_PARTS) {
                count += parts.size();
                staying.add(file);
            } else if (parts != null) {
                doubted.remove(file.listedName());
                change(file.name(), () -> files.aside().discard(file.name()));
            }
        }
        return staying;
    }

    private void listLost(Set<String> fileNames, List<LostWrites> losses) {
        Catalog catalog = cluster.catalog();
        Predicate<DoubtedPart> isLost = part -> wasForced(part, catalog)
                || isCommitted(part, catalog)
                || losses.stream().anyMatch(loss -> mayHaveDecision(loss, part));
        for (String file : List.copyOf(fileNames)) {
            Map<String, DoubtedPart> parts = doubted.getOrDefault(file, Map.of());
            if (parts.values().stream().noneMatch(isLost)) {
                continue;
            }
            doubted.remove(file);
            if (file.endsWith(PartFiles.BUNDLE_SUFFIX)) {
                change(file, () -> files.unpack(file));
            }
            parts.forEach((name, part) -> {
                if (isLost.test(part)) {
                    lossListener.accept(List.of(part.getLoss()));
                    change(name, () -> files.list(name));
                } else {
                    doubted.put(name, Map.of(name, part));
                }
            });
        }
    }

    /** Changes are made in the order given. */
    private void change(String name, Worker.Task task) {
        writer.run(task).whenComplete((_, failure) -> warn(name, failure));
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

    private static void warn(String name, @Nullable Throwable failure) {
        if (failure != null) {
            LOG.warn(
                    "{} cannot be kept: {}",
                    name,
                    MinitableException.from(failure).getMessage());
        }
    }
}
