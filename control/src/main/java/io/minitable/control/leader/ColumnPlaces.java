package io.minitable.control.leader;

import io.minitable.control.state.RivalColumns;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReport;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps two histories' columns out of one place. Rows know their cells by position, and a tablet takes the cells of a column that its
 * servers have not heard of. So only the tablets can say whether a place is unused, whatever catalogs the nodes remember.
 */
final class ColumnPlaces {
    /** By then a tablet with a majority has a leader, and a server that was stopped no longer counts as one. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private final Term term;
    private final TabletTracker tablets;
    private final ByRequest<Long> arrivalNanos = new ByRequest<>();
    private final Map<Long, Long> firstRemindedNanosByVersion = new HashMap<>();

    ColumnPlaces(Term term, TabletTracker tablets) {
        this.term = term;
        this.tablets = tablets;
    }

    /** Fails unless the columns can be added. A place that is in use can only be given to the column that shows it as bytes. */
    void requireUnused(long requestId, Catalog.Table table, List<ColumnDescriptor> added) {
        Catalog catalog = term.state().catalog();
        List<TabletReport> reports = reportsOf(table, tablet -> !tablets.isBehind(tablet));
        if (catalog.mayHaveGoneBackSince(table.id()) && !coverAllKeys(reports)) {
            if (isRecent(arrivalNanos.of(requestId, term::nowNanos))) {
                throw term.tryAgain();
            }
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a tablet of \"" + table.name()
                            + "\" has no leader, and may have a column that the controllers have forgotten",
                    "Add the column once minitable.tablets shows a leader for each.");
        }
        int usedPlaces =
                reports.stream().mapToInt(TabletReport::getRowWidth).max().orElse(0)
                        - table.schema().cellCount();
        for (int i = 0; i < Math.min(usedPlaces, added.size()); i++) {
            ColumnDescriptor bytes =
                    RivalColumns.mixedAt(table.schema().columns().size() + i);
            if (!added.get(i).equals(bytes)) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "the tablets of \"" + table.name() + "\" have a column that the controllers have forgotten",
                        "Start the nodes that are down, since one may remember it. If none does, first ADD COLUMN "
                                + bytes.getName() + " bytea, which shows its values and can be dropped.");
            }
        }
    }

    /** The tables whose rows are those of the present columns, and not of the remembered ones in the same places. */
    List<Long> tablesThatOverrule(CatalogState remembered) {
        List<Catalog.Table> contested = remembered.getTablesList().stream()
                .flatMap(theirs -> term
                        .state()
                        .catalog()
                        .table(theirs.getId())
                        .filter(own -> RivalColumns.of(theirs, own.descriptor()).isPresent())
                        .stream())
                .toList();
        // The tablets' own servers may just have come back on that history's disks.
        if (!contested.isEmpty()
                && isRecent(
                        firstRemindedNanosByVersion.computeIfAbsent(remembered.getVersion(), _ -> term.nowNanos()))) {
            throw term.tryAgain();
        }
        return contested.stream()
                .filter(this::isLoggedEverywhere)
                .map(Catalog.Table::id)
                .toList();
    }

    private boolean isRecent(long nanos) {
        return term.nowNanos() - nanos < PATIENCE.toNanos();
    }

    private boolean isLoggedEverywhere(Catalog.Table table) {
        long lastAdded =
                Collections.max(table.descriptor().getColumnsAddedVersionMap().values());
        List<TabletReport> reports =
                reportsOf(table, tablet -> tablets.leader(tablet).isPresent());
        return coverAllKeys(reports) && reports.stream().allMatch(report -> report.getAlteredVersion() >= lastAdded);
    }

    private List<TabletReport> reportsOf(Catalog.Table table, Predicate<TabletDescriptor> counts) {
        return term.directory().table(table.id()).orElseThrow().tablets().stream()
                .map(TabletEntry::getTablet)
                .filter(counts)
                .map(tablet -> tablets.status(tablet.getTabletId()).report())
                .filter(TabletReport::hasTablet)
                .toList();
    }

    static boolean coverAllKeys(List<TabletReport> reports) {
        KeyRangeMap<Boolean> reported = new KeyRangeMap<>();
        reports.forEach(report -> reported.put(Messages.range(report.getTablet().getKeys()), true));
        return reported.gaps(KeyRange.ALL).isEmpty();
    }
}
