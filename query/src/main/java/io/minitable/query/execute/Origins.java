package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.planner.Origin;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Table;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each stored table of a query is read from.
 *
 * @param dimensions the scans that read a sample of 100%, whatever the query's rate
 */
record Origins(Map<Scan, Origin> byScan, Set<Scan> dimensions) {
    /** {@code sampled} has the ids of the tables that have a sample. */
    static Origins choose(Relation query, ReadSettings settings, Set<Long> sampled) {
        Map<Scan, Origin> byScan = new LinkedHashMap<>();
        for (Scan scan : Trees.scans(query)) {
            if (scan.table() instanceof Table.Stored table) {
                byScan.put(scan, originOf(scan, table, settings.sample(), sampled));
            } else if (scan.samplePercent() != null) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "TABLESAMPLE cannot be applied to \"" + scan.table().name() + "\"");
            }
        }
        return new Origins(byScan, Set.of());
    }

    private static Origin originOf(Scan scan, Table.Stored table, @Nullable Rate setting, Set<Long> sampled) {
        BigDecimal percent = scan.samplePercent();
        if (percent != null) {
            if (setting != null && !setting.isWhole()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "TABLESAMPLE cannot be used while minitable.sample is set",
                        "Leave out TABLESAMPLE, or SET minitable.sample = 'off'.");
            }
            return new Origin.Sample(new Rate(percent));
        }
        if (table.isHistory()) {
            return new Origin.Sample(Optional.ofNullable(setting).orElseThrow(() -> HistoryRead.notExact(table)));
        }
        if (setting == null) {
            return new Origin.Source();
        }
        if (sampled.contains(table.id())) {
            return new Origin.Sample(setting);
        }
        return setting.isWhole() ? new Origin.Source() : new Origin.SmallTable();
    }

    static List<Table.Stored> storedTables(List<Scan> scans) {
        return scans.stream()
                .map(Scan::table)
                .filter(Table.Stored.class::isInstance)
                .map(Table.Stored.class::cast)
                .distinct()
                .toList();
    }

    /** The ids of the scanned tables that have a sample. That is all that a plan needs of the catalog. */
    static Set<Long> sampledIds(List<Scan> scans, Catalog catalog) {
        return storedTables(scans).stream()
                .filter(table -> hasSample(table, catalog))
                .map(Table.Stored::id)
                .collect(toUnmodifiableSet());
    }

    static boolean hasSample(Table.Stored table, Catalog catalog) {
        return catalog.table(table.id())
                .filter(known -> known.descriptor().getSampleRatesCount()
                                + known.descriptor().getSiteSamplesCount()
                        > 0)
                .isPresent();
    }

    Origins withDimensions(Set<Scan> whole) {
        Map<Scan, Origin> changed = new LinkedHashMap<>(byScan);
        whole.forEach(scan -> changed.put(scan, new Origin.Sample(Rate.WHOLE)));
        return new Origins(changed, whole);
    }

    /** Whether the rows of the scan stand for more, so that estimates must be made of them. */
    boolean isScaled(Scan scan) {
        return scan.samplePercent() == null && byScan.get(scan) instanceof Origin.Sample && !dimensions.contains(scan);
    }

    /** Whether a bound has added the scan to the query. It then names its own sample. */
    boolean isAdded(Scan scan) {
        return scan.samplePercent() != null && !byScan.containsKey(scan);
    }

    Origin of(Scan scan) {
        return isAdded(scan)
                ? new Origin.Sample(new Rate(requireNonNull(scan.samplePercent())))
                : requireNonNull(byScan.get(scan));
    }

    /** The largest rate at which each sampled table is read. */
    Map<Table.Stored, Rate> rates() {
        Map<Table.Stored, Rate> rates = new LinkedHashMap<>();
        byScan.forEach((scan, origin) -> {
            if (origin instanceof Origin.Sample sample) {
                rates.merge(
                        (Table.Stored) scan.table(),
                        sample.rate(),
                        (one, other) -> Collections.max(List.of(one, other)));
            }
        });
        return rates;
    }

    /** Dimensions do not count. */
    Rate largestRate() {
        return Collections.max(new Origins(Maps.filterKeys(byScan, scan -> !dimensions.contains(scan)), Set.of())
                .rates()
                .values());
    }

    /** The columns of each sample by site that is read, such as {@code host}. */
    List<String> sites() {
        return rates().keySet().stream()
                .filter(table -> !table.by().isRows() && !table.isHistory())
                .map(table -> table.by().describe(table.schema()))
                .distinct()
                .toList();
    }

    boolean hasSmallTable() {
        return byScan.containsValue(new Origin.SmallTable());
    }
}
