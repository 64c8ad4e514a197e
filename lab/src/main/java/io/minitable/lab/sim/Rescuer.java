package io.minitable.lab.sim;

import io.minitable.control.state.ControlState;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.lab.sim.history.Excuses;
import io.minitable.lab.sim.history.Interval;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.simulation.World;
import io.minitable.tablet.state.CommitPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The operator during one disaster, who uses only the documented remedies and notes all that the cluster reports. */
final class Rescuer {
    private static final int ROUNDS = 6;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LISTING_INTERVAL = Duration.ofMillis(500);
    private static final Duration LIFE_OF_A_COMMAND = Duration.ofSeconds(30);

    private final SimulatedCluster cluster;
    private final World world;
    private final Consumer<String> note;
    private final Excuses excuses = new Excuses();
    private final List<Catalog.Table> tablesBefore = new ArrayList<>();
    /** The tablets as they were listed while a force was under way. Merges may have widened them since it was decided on. */
    private final Set<TabletRoute> listedDuringForces = new LinkedHashSet<>();

    /** Of the forces whose notice never came, and of those that some gateway had not heard of. */
    private final List<Runnable> openExcuses = new ArrayList<>();

    private final List<SimulatedNode> damaged = new ArrayList<>();
    /** The recovered tables that had been dropped or truncated. */
    private final Set<Long> revivedIds = new HashSet<>();

    private final List<LostWrites> newLosses = new ArrayList<>();
    private final Set<LostWrites> lossesSeen = new HashSet<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private Optional<Interval> undone = Optional.empty();
    private boolean sourceMayGoBack;

    Rescuer(SimulatedCluster cluster, Consumer<String> note) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.note = note;
    }

    Excuses excuses() {
        return excuses;
    }

    /** The disaster is about to strike. What is listed so far says nothing of it. */
    void begin() {
        tablesBefore.addAll(cluster.catalog().tables());
        cluster.lostWrites().forEach(loss -> lossesSeen.add(essence(loss)));
        watchLosses();
    }

    void expectDamage(List<SimulatedNode> victims) {
        damaged.addAll(victims);
    }

    /** One tablet server that goes back loses nothing, unless its arbiters go with it. */
    void expectRestore(List<SimulatedNode> victims, Interval interval) {
        sourceMayGoBack = victims.stream().anyMatch(victim -> victim.role() == NodeRole.TABLET)
                && victims.stream()
                                .filter(victim -> Faults.votes(victim.role()))
                                .count()
                        > 1;
        undone = Optional.of(interval).filter(_ -> sourceMayGoBack);
    }

    /** A force excuses what its notice gives up, and one that is refused nothing. */
    CompletableFuture<?> force(TabletRoute route, boolean acceptEmpty) {
        CompletableFuture<String> forced = cluster.control().forceTablet(route.getTabletId(), acceptEmpty);
        world.schedule(LIFE_OF_A_COMMAND.toNanos(), () -> forced.cancel(false));
        listedDuringForces.add(route);
        listUntil(forced);
        return forced.handle((notice, failure) -> {
            note.accept("force of tablet " + route.getTabletId() + ": " + (failure == null ? notice : failure));
            if (failure == null) {
                excuse(route, new ForceNotice(notice));
            } else if (!MinitableException.from(failure).is(SqlState.NOT_IN_PREREQUISITE_STATE)) {
                openExcuses.add(() -> excuseWithoutNotice(route));
            }
            return true;
        });
    }

    private void excuse(TabletRoute forced, ForceNotice notice) {
        sourceMayGoBack = true;
        Runnable excuse = () -> listedDuringForces.stream()
                .filter(route -> route.getTabletId() == forced.getTabletId())
                .flatMap(route -> notice.losses(Messages.range(route.getKeys())).stream())
                .distinct()
                .forEach(loss ->
                        excuses.addReported(forced.getTableId(), loss.keys(), loss.afterTimestamp(), world.nowNanos()));
        if (notice.namesUntoldGateways()) {
            openExcuses.add(excuse);
        } else {
            excuse.run();
        }
    }

    /** Only the controllers' log has the time then. The catalog shows which tablets were given up, if the table is still there. */
    private void excuseWithoutNotice(TabletRoute forced) {
        Optional<Catalog.Table> table = cluster.catalog().table(forced.getTableId());
        for (TabletRoute route : listedDuringForces) {
            if (route.getTableId() == forced.getTableId()
                    && table.map(found -> found.descriptor()
                                    .getAbandonedTabletIdsList()
                                    .contains(route.getTabletId()))
                            .orElse(true)) {
                sourceMayGoBack = true;
                excuses.addReported(route.getTableId(), Messages.range(route.getKeys()), 0, world.nowNanos());
            }
        }
    }

    private void listUntil(CompletableFuture<?> end) {
        if (!end.isDone()) {
            var _ = cluster.control()
                    .listTablets()
                    .thenAccept(tablets -> tablets.forEach(tablet -> listedDuringForces.add(tablet.getRoute())));
            world.schedule(LISTING_INTERVAL.toNanos(), () -> listUntil(end));
        }
    }

    void forceControllers(SimulatedNode survivor) {
        survivor.controller().forceToken().ifPresent(token -> {
            note.accept("force the controllers from " + token);
            cluster.nodes(NodeRole.CONTROLLER).forEach(node -> node.allowHaltAsReplaced(!node.equals(survivor)));
            survivor.stop();
            survivor.reviveWith(Map.of("controller.force_recovery", token));
        });
    }

    /** Applies remedies to a cluster without faults, and says whether it has become whole. */
    boolean rescue() {
        for (int round = 0; round < ROUNDS; round++) {
            cluster.heal();
            boolean whole = cluster.holdsWithin(PATIENCE, () -> Simulation.staysWhole(cluster));
            if (whole && !recover(keptData())) {
                cluster.nodes().forEach(node -> node.allowHaltAsReplaced(false));
                return true;
            }
            if (!whole) {
                note.accept("not whole" + cluster.describe());
                remedy();
            }
        }
        return false;
    }

    /** The one end that the manual has no other remedy for: the disk of every controller is damaged, and none has any state left. */
    boolean needsABackup() {
        return cluster.nodes(NodeRole.CONTROLLER).stream()
                .allMatch(node ->
                        damaged.contains(node) && node.controller().forceToken().isEmpty());
    }

    private void remedy() {
        List<SimulatedNode> halted =
                cluster.nodes().stream().filter(SimulatedNode::hasHalted).toList();
        if (!halted.isEmpty()) {
            note.accept("empty the folder of " + halted.getFirst().name());
            halted.getFirst().wipe();
            return;
        }
        cluster.listedTablets().ifPresentOrElse(this::remedyTablets, this::replaceControllers);
    }

    private void remedyTablets(List<TabletListing> tablets) {
        List<CompletableFuture<?>> forces = new ArrayList<>();
        for (TabletListing tablet : tablets) {
            // The operator types the very command that the status gives, and knows no other.
            if (tablet.getDetail()
                    .contains("CALL minitable.force_tablet(" + tablet.getRoute().getTabletId() + ",")) {
                forces.add(force(tablet.getRoute(), tablet.getDetail().contains("accept_empty => true")));
            }
        }
        forces.forEach(world::await);
        if (tablets.isEmpty()) {
            var _ = recover(keptData());
        } else if (forces.isEmpty()) {
            releaseHeldParts();
        }
    }

    /**
     * A held part whose home is in a forgotten table holds up its own table's samples until that one is back, or given up. No other
     * forgotten table may keep a cluster from being whole, so none is touched here, and such a stall fails the run.
     */
    private void releaseHeldParts() {
        Set<Long> homeTableIds = cluster.nodes(NodeRole.TABLET).stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.tabletServer().parts())
                .filter(part -> part.state() == CommitPart.State.HELD && part.hasCapturedRows())
                .map(part -> part.hold().getHome().getTableId())
                .collect(Collectors.toSet());
        List<KeptData> homes = keptData().stream()
                .filter(kept -> homeTableIds.contains(kept.getTableId()))
                .toList();
        if (!recover(homes)) {
            homes.stream()
                    .filter(kept -> kept.getDetail().contains(ControlState.FORGOTTEN_END))
                    .forEach(kept -> world.await(cluster.control()
                            .discardTable(kept.getTableId())
                            .handle((_, failure) -> {
                                note.accept("discard table " + kept.getTableId() + ": "
                                        + (failure == null ? "done" : failure));
                                return true;
                            })));
        }
    }

    private void replaceControllers() {
        List<SimulatedNode> controllers = cluster.nodes(NodeRole.CONTROLLER);
        Optional<SimulatedNode> survivor = controllers.stream()
                .filter(node -> node.controller().forceToken().isPresent())
                .findFirst();
        survivor.ifPresent(chosen -> {
            List<SimulatedNode> others =
                    controllers.stream().filter(node -> !node.equals(chosen)).toList();
            others.forEach(SimulatedNode::crash);
            forceControllers(chosen);
            others.forEach(SimulatedNode::wipe);
        });
    }

    /** Says whether any forgotten table came back. One that had been dropped cannot. */
    private boolean recover(List<KeptData> listed) {
        boolean any = false;
        for (KeptData kept : listed) {
            if (kept.getTableId() != 0) {
                if (kept.getDetail().contains(ControlState.FORGOTTEN_END)
                        && !kept.getName().equals(Operator.TABLE)) {
                    revivedIds.add(kept.getTableId());
                }
                any |= world.await(cluster.control()
                        .recoverTable(kept.getTableId(), "recovered_" + kept.getTableId())
                        .handle((_, failure) -> {
                            note.accept(
                                    "recover table " + kept.getTableId() + ": " + (failure == null ? "done" : failure));
                            return failure == null;
                        }));
            }
        }
        return any;
    }

    private List<KeptData> keptData() {
        return world.await(cluster.control().listKeptData().exceptionally(_ -> List.of()));
    }

    private void watchLosses() {
        if (!finished.isDone()) {
            var _ = cluster.listLostWrites().thenAccept(this::excuse);
            world.schedule(LISTING_INTERVAL.toNanos(), this::watchLosses);
        }
    }

    private void excuse(List<LostWrites> listed) {
        for (LostWrites loss : listed) {
            if (lossesSeen.add(essence(loss))) {
                newLosses.add(loss);
                note.accept("listed as lost: the writes to %s of table %d after %s"
                        .formatted(
                                Messages.range(loss.getKeys()), loss.getTableId(), Micros.toInstant(loss.getFrom())));
                // Unless disks went back, only a force loses writes, and its notice alone has to be true of its own
                // tablet.
                if (undone.isPresent() || isOfARevival(loss) || isOfAPartInDoubt(loss)) {
                    excuses.addReported(
                            loss.getTableId(), Messages.range(loss.getKeys()), loss.getFrom(), world.nowNanos());
                }
            }
        }
    }

    /** What witnesses add to a loss, without widening it, makes it no new one. */
    private static LostWrites essence(LostWrites loss) {
        return loss.toBuilder().clearNotes().build();
    }

    /** Completes the excuses, once the cluster is whole. */
    void finish() {
        finished.complete(null);
        excuse(cluster.lostWrites());
        List.copyOf(openExcuses).forEach(Runnable::run);
    }

    /** Nothing tells whether a table took writes before its end was forgotten, so the manual has its recovery list all of them. */
    private boolean isOfARevival(LostWrites loss) {
        return revivedIds.contains(loss.getTableId())
                && loss.getFrom() == 0
                && Messages.range(loss.getKeys()).equals(KeyRange.ALL);
    }

    /** A forced home may have lost a decision. The manual has the commit's parts on other tablets listed then. */
    private static boolean isOfAPartInDoubt(LostWrites loss) {
        return loss.getNotesList().stream().anyMatch(text -> text.contains("may have lost its decision"));
    }

    void requireNoFalseLoss() {
        for (LostWrites loss : newLosses) {
            if (!sourceMayGoBack && !isOfARevival(loss)) {
                throw new AssertionError("a loss was reported, though nothing was lost: " + loss);
            }
        }
    }

    /** Only the scratch table and the reserves are ever dropped, perhaps before anyone could notice what they had lost. */
    void accountForTables() {
        Catalog now = cluster.catalog();
        List<Long> kept = keptData().stream().map(KeptData::getTableId).toList();
        for (Catalog.Table table : tablesBefore) {
            if (now.table(table.id()).isPresent()) {
                continue;
            }
            if (!table.name().equals(Operator.SCRATCH_TABLE) && !Bank.mayDrop(table) && !kept.contains(table.id())) {
                throw new AssertionError("the table " + table.name() + " has vanished without a report");
            }
            undone.ifPresent(interval -> excuses.addUnwitnessed(table.id(), KeyRange.ALL, interval));
        }
    }
}
