package io.minitable.query.execute;

import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.GaugedQuery;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.Refusal;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How well a sample has answered a query, by the intervals of that very answer's figures. {@link FigureErrors} defines the three errors, of
 * which each is the worst of all the columns, and infinite if an interval is open.
 *
 * @param obstacle why there may be no interval, if that is known
 */
record Precision(
        Kind kind,
        double errorOfAll,
        double error,
        double headlineError,
        @Nullable String obstacle) {
    static final Precision EXACT = new Precision(Kind.MEASURED, 0, null);

    private static final Set<Caveat> OF_PARTIAL_ANSWERS = EnumSet.of(
            Caveat.EXTREMES, Caveat.EVERY, Caveat.LIST, Caveat.RARE_GROUPS, Caveat.TOP_ROWS, Caveat.POSITIONS);

    enum Kind {
        /** The error says all. */
        MEASURED,
        /** The query asks for any so many rows, and has them. */
        FILLED,
        /** It has too few rows for that, or none, and a larger sample may have more. */
        SHORT,
        /** Some of it is no estimate, and depends on rows that any sample lacks, as a listing or a maximum does. */
        PARTIAL
    }

    private Precision(Kind kind, double error, @Nullable String obstacle) {
        this(kind, error, error, error, obstacle);
    }

    /** Reads the gauges of an answer to the query, and leaves it all its rows. */
    static Precision of(Relation query, GaugedQuery gauged, Answer answer) {
        Estimates estimates = answer.estimates();
        // Bounds lift this refusal, but only those that the analyst sees should.
        if (estimates.hasSupport()
                && estimates.mayLackRows()
                && !gauged.showsBounds()
                && gauged.gauges().stream().anyMatch(GaugedQuery.Gauge::isTotal)) {
            LoneGroups shown = answer.shownGroups();
            if (shown.misleadAmong(shown)) {
                throw Refusal.LONE_ROWS.error();
            }
        }
        List<FigureErrors> columns = new ArrayList<>();
        for (GaugedQuery.Gauge gauge : gauged.gauges()) {
            if (!estimates.estimatedColumns().contains(gauged.positionOf(gauge.value()))) {
                continue;
            } else if (answer.rowsAhead() == 0 && !Trees.contains(query, Precision::asksForNoRows)) {
                return new Precision(
                        Kind.SHORT,
                        Double.POSITIVE_INFINITY,
                        "the answer is empty, and a sample cannot tell that the source's is");
            } else if (!answer.computeAll()) {
                return new Precision(
                        Kind.MEASURED,
                        Double.POSITIVE_INFINITY,
                        "the answer has too many rows to be judged; add a LIMIT");
            }
            var errors = new FigureErrors(gauge.isTotal());
            answer.forEachAhead(gauged.positionOf(gauge.value()), gauged.positionOf(gauge.margin()), errors::add);
            if (!errors.isEmpty()) {
                columns.add(errors);
            }
        }
        OptionalLong wanted = anyRowsWanted(query);
        Kind kind;
        if (wanted.isPresent() || answer.rowsAhead() == 0) {
            kind = answer.rowsAhead() >= wanted.orElse(1) ? Kind.FILLED : Kind.SHORT;
        } else {
            boolean isPartial = columns.isEmpty()
                    || estimates.listsSampledRows()
                    || !Collections.disjoint(estimates.caveats(), OF_PARTIAL_ANSWERS)
                    || (estimates.caveats().contains(Caveat.FIRST_GROUPS) && !cutsNothing(query, answer.rowsAhead()));
            kind = isPartial ? Kind.PARTIAL : Kind.MEASURED;
        }
        return new Precision(
                kind,
                worst(columns, FigureErrors::ofAll),
                worst(columns, FigureErrors::ofLarge),
                worst(columns, FigureErrors::ofHeadline),
                Stream.of(Caveat.NO_TAIL, Caveat.UNKNOWN_TAIL, Caveat.NO_ROW_SAMPLE, Caveat.REPEATED_ELEMENTS)
                        .filter(estimates.caveats()::contains)
                        .map(Caveat::notice)
                        .findFirst()
                        .orElse(null));
    }

    /** Whether the query's only limit is on its answer, and has room for more than these rows. */
    private static boolean cutsNothing(Relation query, int rows) {
        Relation last = query;
        while (last instanceof Project project) {
            last = project.input();
        }
        return last instanceof Limit limit
                && limit.offset() == 0
                && rows < limit.count()
                && Trees.operators(query).stream()
                                .filter(Limit.class::isInstance)
                                .count()
                        == 1;
    }

    /** Tools do that to learn a query's columns. */
    private static boolean asksForNoRows(Relation operator) {
        return (operator instanceof Limit limit && limit.count() == 0)
                || (operator instanceof Relation.Filter filter
                        && Scalars.conjuncts(filter.condition()).stream().anyMatch(Conditions::neverHolds));
    }

    private static double worst(List<FigureErrors> columns, ToDoubleFunction<FigureErrors> error) {
        return columns.stream().mapToDouble(error).max().orElse(0);
    }

    static boolean wantsAnyRows(Relation query) {
        return anyRowsWanted(query).isPresent();
    }

    /** The {@code n} of {@code SELECT … FROM t WHERE … LIMIT n}, if no subquery reads a table. */
    private static OptionalLong anyRowsWanted(Relation query) {
        return switch (query) {
            case Project project when Trees.scans(project).size() == 1 -> anyRowsWanted(project.input());
            case Limit(Relation rows, long count, long offset)
            when offset == 0
                    && Trees.scans(rows).size() == 1
                    && !Trees.contains(
                            rows,
                            operator -> !(operator instanceof Project
                                    || operator instanceof Relation.Filter
                                    || operator instanceof Relation.Scan)) -> OptionalLong.of(count);
            default -> OptionalLong.empty();
        };
    }

    /** Whether the source would give rows or values that the answer lacks, whatever its error. */
    boolean isLacking() {
        return kind == Kind.SHORT || kind == Kind.PARTIAL;
    }
}
