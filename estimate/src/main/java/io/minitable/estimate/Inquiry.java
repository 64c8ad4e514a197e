package io.minitable.estimate;

import com.google.common.base.Suppliers;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the bounds of one query ask about the outliers of its tables, and its distinct counts about their values. A query is rewritten once to learn the questions, and
 * again with the {@link Findings}.
 */
public final class Inquiry {
    private final Findings findings;
    private final Predicate<Scan> isSampled;
    private final boolean isGauged;
    private final Set<Scalar> deciding;
    private final Supplier<Figures> figures;
    private final Set<StoredColumn> columns = new LinkedHashSet<>();
    private final Set<StoredColumn> limitedColumns = new LinkedHashSet<>();
    private final Set<Survey> surveys = new LinkedHashSet<>();

    private final Set<Survey> valueSurveys = new LinkedHashSet<>();

    private final Set<Table.Stored> siteTables = new LinkedHashSet<>();

    Inquiry(Relation query, Findings findings, Predicate<Scan> isSampled, boolean isGauged) {
        this.deciding = isGauged ? Uses.decidingAggregates(query) : Set.of();
        this.figures = Suppliers.memoize(() -> new Figures(query));
        this.isGauged = isGauged;
        this.findings = findings;
        this.isSampled = isSampled;
    }

    /** The columns whose tails were asked for. */
    public List<StoredColumn> columns() {
        return List.copyOf(columns);
    }

    /** The columns whose limits were asked for. */
    public List<StoredColumn> limitedColumns() {
        return List.copyOf(limitedColumns);
    }

    public List<Survey> surveys() {
        return List.copyOf(surveys);
    }

    /** The arguments of distinct counts, of which it is asked whether they have few values. */
    public List<Survey> valueSurveys() {
        return List.copyOf(valueSurveys);
    }

    /** The tables that are read by site, and whose samples of rows should show the largest sites. */
    public List<Table.Stored> siteTables() {
        return List.copyOf(siteTables);
    }

    List<Object> questions() {
        return List.of(columns, limitedColumns, surveys, valueSurveys, siteTables);
    }

    boolean haveRowSamples(List<Scan> bySite) {
        bySite.forEach(scan -> siteTables.add((Table.Stored) scan.table()));
        return bySite.stream().allMatch(scan -> findings.rowSamples().containsKey(scan.table()));
    }

    Optional<Long> fewValues(Survey survey) {
        valueSurveys.add(survey);
        return Optional.ofNullable(findings.fewValues().get(survey));
    }

    Figures figures() {
        return figures.get();
    }

    Findings findings() {
        return findings;
    }

    boolean isSampled(Scan scan) {
        return isSampled.test(scan);
    }

    /** A history has no tails: its tablets hold only sampled rows, and show nothing of the others. */
    Optional<ColumnTail.Summary> tail(StoredColumn column) {
        if (!column.table().isHistory()) {
            columns.add(column);
        }
        return Optional.ofNullable(findings.tails().get(column));
    }

    /** Empty if they are unknown, or while the query {@link #awaitsFindings}. The first question about a table scans it. */
    Optional<ColumnLimits> limits(StoredColumn column) {
        if (column.hasLimits()) {
            limitedColumns.add(column);
        }
        return Optional.ofNullable(findings.limits().get(column));
    }

    /** Whether this rewriting only learns the questions. If it asks for limits, its result is never run. */
    public boolean awaitsFindings() {
        return findings.isAwaited();
    }

    Optional<Histogram> histogram(Survey survey) {
        surveys.add(survey);
        return Optional.ofNullable(findings.histograms().get(survey));
    }

    /** Whether the query is a {@link GaugedQuery}. Then even a bound that dwarfs its sum is wanted, where an analyst would be shown an open side. */
    boolean isGauged() {
        return isGauged;
    }

    /** Whether the estimate that this bounds may keep a group out of a gauged answer. */
    boolean decidesBy(Scalar.Aggregate bound) {
        return deciding.contains(bound.withSide(Scalar.Side.ESTIMATE));
    }

    boolean lacksTails() {
        return !findings.tails().keySet().containsAll(columns);
    }
}
