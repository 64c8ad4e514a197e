package io.minitable.control.leader;

import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.Reminder;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.Empty;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletReport;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.ControlMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hears from nodes of catalogs that the controllers have forgotten, and ends controllers that a force has replaced. */
final class Reminders {
    private static final Logger LOG = LoggerFactory.getLogger(Reminders.class);
    private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(1);

    /** How long after the first reminder of a forgotten drop of a column the tablets have to say that they know of it. */
    private static final Duration REPORT_PATIENCE = Duration.ofSeconds(8);

    /** The same for those that have said nothing, whose servers may be starting. It only spares the table a rebuild of its samples. */
    private static final Duration START_PATIENCE = Duration.ofMinutes(1);

    private final Term term;
    private final TabletTracker tablets;
    private final ColumnPlaces places;
    private final Deadline nextAnnouncement = new Deadline();
    private final Map<Long, Long> firstAskedNanosByTable = new HashMap<>();

    Reminders(Term term, TabletTracker tablets) {
        this.tablets = tablets;
        this.term = term;
        this.places = new ColumnPlaces(term, tablets);
    }

    /** The barrier keeps a deposed leader, which is only behind, from taking itself for one that went back. */
    CompletableFuture<Empty> accept(CatalogState remembered) {
        // Whatever cannot be decoded has to fail here, because in the state machine it would halt every controller.
        var _ = new Catalog(remembered);
        return term.log().barrier().thenCompose(_ -> recall(remembered)).thenApply(_ -> Empty.getDefaultInstance());
    }

    private CompletableFuture<?> recall(CatalogState remembered) {
        Catalog own = term.state().catalog();
        if (remembered.getForcedAt() > own.state().getForcedAt()) {
            String reason =
                    ("the controllers were forced at %s, and this one is from before. Move its folder aside, and start"
                                    + " it with an empty one. If the forced controllers are lost, start one old controller alone and"
                                    + " force it")
                            .formatted(Micros.toInstant(remembered.getForcedAt()));
            throw term.environment().halt(reason, SqlState.CONFIGURATION_ERROR.error("a replaced history"));
        }
        if (term.state().accountsFor(remembered.getVersion())) {
            return Futures.done();
        }
        ControlCommand.RecallCatalog.Builder command =
                ControlCommand.RecallCatalog.newBuilder().setCatalog(remembered).setFollowsKeptTables(true);
        // The tables wait side by side, though the first that is silent ends this attempt.
        remembered.getTablesList().stream()
                .filter(table -> withDroppedColumn(table).isPresent())
                .forEach(table -> firstAskedNanosByTable.putIfAbsent(table.getId(), term.nowNanos()));
        command.addAllRivalTableIds(places.tablesThatOverrule(remembered));
        remembered.getTablesList().stream()
                .filter(this::hasDroppedEverywhere)
                .forEach(table -> command.addAlteredTableIds(table.getId()));
        LOG.error(
                "The controllers have gone back in time: a node remembers catalog version {}. Its columns and roles are taken"
                        + " over, and minitable.kept_data lists the tables that were forgotten",
                remembered.getVersion());
        return term.log()
                .propose(ControlCommand.newBuilder().setRecallCatalog(command))
                .thenRun(tablets::askForFullReports);
    }

    /** The present table, if it has a column that the remembered one has dropped. */
    private Optional<TableDescriptor> withDroppedColumn(TableDescriptor remembered) {
        return term.state()
                .catalog()
                .table(remembered.getId())
                .map(Catalog.Table::descriptor)
                .filter(table -> Reminder.dropsColumn(remembered, table));
    }

    /** Whether the table has dropped a column that the controllers still list, and all its tablets have logged that. */
    private boolean hasDroppedEverywhere(TableDescriptor remembered) {
        Optional<TableDescriptor> present = withDroppedColumn(remembered);
        if (present.isEmpty()) {
            return false;
        }
        List<TabletReport> reports = tablets.reportsOf(remembered.getId());
        long known = Reminder.dropsVersion(remembered, present.get());
        boolean noneLacksIt = reports.stream().allMatch(report -> report.getAlteredVersion() >= known);
        boolean everywhere = noneLacksIt && ColumnPlaces.coverAllKeys(reports);
        long waitedNanos = term.nowNanos() - firstAskedNanosByTable.getOrDefault(remembered.getId(), term.nowNanos());
        if (!everywhere && waitedNanos < (noneLacksIt ? START_PATIENCE : REPORT_PATIENCE).toNanos()) {
            throw term.tryAgain();
        }
        return everywhere;
    }

    /** Two controllers that a force left behind can elect a leader, which no node may happen to remind. */
    void announceForce() {
        long forcedAt = term.state().catalog().state().getForcedAt();
        if (forcedAt == 0 || !nextAnnouncement.tryRenew(term.nowNanos(), ANNOUNCEMENT_INTERVAL)) {
            return;
        }
        CatalogState announcement =
                CatalogState.newBuilder().setForcedAt(forcedAt).build();
        term.state().nodes().withRole(NodeRole.CONTROLLER).stream()
                .map(record -> NodeRegistry.refOf(record).getAddress())
                .filter(address -> !address.equals(term.environment().self().getAddress()))
                .distinct()
                .forEach(address -> {
                    var _ = term.environment()
                            .rpc()
                            .call(address, ControlMethods.REMIND, announcement, ANNOUNCEMENT_INTERVAL);
                });
    }
}
