package io.minitable.estimate;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds up each site's rows before the sites are aggregated. A site is then one row of each group, and its bounds and checks are those of any sampled row.
 *
 * <pre>
 * Aggregation[day; count(*)](docs by host)  →  Aggregation[day; sum(n)](Aggregation[day, host; n = count(*)](docs by host))
 * </pre>
 */
record SiteBySite(RowKey site, Variables variables) {
    /** Each grouping set reads the rows again. */
    private static final int MAX_SETS = 8;

    private static final String ROW = "row key";

    /** Counts the rows that pass the filter, and says that each is a site. So it is checked as a distinct count, but has the bounds of a plain one. */
    static Aggregate countOfSites(List<? extends Scalar> parts, Scalar filter) {
        return Aggregates.call("count", filter, SqlType.BIGINT, Scalars.call(ROW, parts.toArray(Scalar[]::new)));
    }

    static boolean isCountOfSites(Aggregate count) {
        return count.name().equals("count") && count.arguments().stream().anyMatch(site -> Logic.isCall(site, ROW));
    }

    /** Whether the groups would be added up site by site, but for this figure of theirs. */
    boolean isHinderedBy(Aggregate figure, Aggregation groups) {
        var unused = new Aggregates(variables);
        return repeatsSites(groups)
                && !isGrouping(figure)
                && merged(figure, site.parts().stream().map(KeyPart::value).toList(), unused, unused, false) == null;
    }

    /** The same groups. They are left as they are if no site has two rows in one, or if they cannot be added up. */
    Relation apply(Aggregation groups) {
        if (!repeatsSites(groups)) {
            return groups;
        }
        return (groups.groupingSets().isEmpty() ? ofOneSet(groups) : ofAllSets(groups)).orElse(groups);
    }

    private boolean repeatsSites(Aggregation groups) {
        return !site.isUniqueWithin(
                groups.groupingSets().isEmpty()
                        ? groups.keys().stream().map(Binding::value).toList()
                        : List.of());
    }

    private static boolean isGrouping(Aggregate figure) {
        return figure.name().equals("grouping");
    }

    /** A site has other rows in each set, so each is a branch of a union. Counts of sites have their bounds without that. */
    private Optional<Relation> ofAllSets(Aggregation groups) {
        if (groups.groupingSets().size() > MAX_SETS
                || Trees.containsScalar(groups, Scalars::isVolatile)
                || groups.aggregates().stream()
                        .map(figure -> (Aggregate) figure.value())
                        .noneMatch(figure -> Set.of("count", "sum", "avg").contains(figure.name())
                                && !(figure.distinct()
                                        && site.isNamedBy(figure.arguments().getFirst())))) {
            return Optional.empty();
        }
        List<Relation> branches = groups.groupingSets().stream()
                .flatMap(set -> branch(groups, set).stream())
                .toList();
        return branches.stream()
                .reduce((left, right) ->
                        new SetOperation(SetOperator.UNION, true, left, right, twinsOf(groups.columns())))
                .filter(_ -> branches.size() == groups.groupingSets().size())
                .map(all -> new Project(
                        all,
                        Streams.zip(groups.columns().stream(), all.columns().stream(), Binding::new)
                                .toList()));
    }

    /** One set's groups, with the columns of all. */
    private Optional<Relation> branch(Aggregation groups, List<Variable> set) {
        List<Binding> keys = new ArrayList<>();
        List<Binding> figures = new ArrayList<>();
        List<Scalar> columns = new ArrayList<>();
        for (Binding key : groups.keys()) {
            if (set.contains(key.variable())) {
                keys.add(variables.bind(key.variable().name(), key.value()));
                columns.add(keys.getLast().variable());
            } else {
                columns.add(new Scalar.Constant(null, key.variable().type()));
            }
        }
        for (Binding column : groups.aggregates()) {
            var figure = (Aggregate) column.value();
            if (isGrouping(figure)) {
                columns.add(Scalars.integer(figure.arguments().stream()
                        .mapToInt(key -> set.contains(key) ? 0 : 1)
                        .reduce(0, (bits, bit) -> 2 * bits + bit)));
            } else {
                figures.add(variables.bind(column.variable().name(), figure));
                columns.add(figures.getLast().variable());
            }
        }
        var plain = new Aggregation(groups.input(), keys, List.of(), figures);
        return (repeatsSites(plain) ? ofOneSet(plain) : Optional.<Relation>of(plain))
                .filter(_ -> !site.followsFrom(keys.stream().map(Binding::value).toList()))
                .map(rows -> new Project(
                        rows,
                        columns.stream()
                                .map(value -> variables.bind("column", value))
                                .toList()));
    }

    private List<Variable> twinsOf(List<Variable> columns) {
        return columns.stream()
                .map(column -> variables.create(column.name(), column.type()))
                .toList();
    }

    private static Aggregate countOf(Aggregate figure) {
        return Aggregates.call(
                "count", figure.filter(), SqlType.BIGINT, figure.arguments().toArray(Scalar[]::new));
    }

    static Scalar quotient(Scalar sum, Scalar count) {
        return Scalars.call("/", Numbers.asDouble(sum), Scalars.call("nullif", Numbers.asDouble(count), Reals.ZERO));
    }

    /** Empty if some figure cannot be put together from each site's, as a percentile of rows cannot. */
    private Optional<Relation> ofOneSet(Aggregation groups) {
        var within = new Aggregates(variables);
        var across = new Aggregates(variables);
        List<Binding> parts = site.parts().stream()
                .map(part -> variables.bind("site", part.value()))
                .toList();
        List<Binding> results = new ArrayList<>();
        for (Binding figure : groups.aggregates()) {
            Scalar merged = merged(
                    (Aggregate) figure.value(),
                    Binding.variables(parts),
                    within,
                    across,
                    groups.keys().isEmpty());
            if (merged == null) {
                return Optional.empty();
            }
            results.add(new Binding(figure.variable(), merged));
        }
        List<Binding> inner = new ArrayList<>();
        List<Binding> outer = new ArrayList<>();
        for (Binding key : groups.keys()) {
            inner.add(
                    key.value().equals(key.variable())
                            ? key
                            : variables.bind(key.variable().name(), key.value()));
            outer.add(new Binding(key.variable(), inner.getLast().variable()));
        }
        inner.addAll(parts);
        return Optional.of(across.over(
                new Aggregation(groups.input(), inner, List.of(), within.bindings()), outer, List.of(), results));
    }

    private @Nullable Scalar merged(
            Aggregate figure, List<? extends Scalar> parts, Aggregates within, Aggregates across, boolean mayBeEmpty) {
        BiFunction<String, Aggregate, Scalar> ofEach =
                (function, own) -> across.add(Aggregates.call(function, null, own.type(), within.add(own)));
        Supplier<Scalar> hasAny = () -> Scalars.call(">", within.add(countOf(figure)), Numbers.whole(0));
        return switch (figure.name()) {
            case String name when RowAggregates.EXTREMES.contains(name) -> ofEach.apply(name, figure);
            case ScaleAggregates.SAMPLE_ROWS ->
                across.add(Aggregates.call(figure.name(), hasAny.get(), SqlType.BIGINT));
            case "count" -> {
                if (figure.distinct() && site.isNamedBy(figure.arguments().getFirst())) {
                    yield across.add(countOfSites(parts, hasAny.get()));
                } else if (figure.distinct() && !site.followsFrom(figure.arguments())) {
                    yield null;
                }
                Scalar sum = ofEach.apply("sum", figure);
                yield mayBeEmpty ? Scalars.call("coalesce", sum, Numbers.whole(0)) : sum;
            }
            case String _ when figure.distinct() || !Numbers.isNumber(figure.type()) -> null;
            case "sum" -> ofEach.apply("sum", figure);
            case "avg" -> {
                Aggregate sum = Aggregates.call(
                        "sum",
                        figure.filter(),
                        SqlType.DOUBLE,
                        Numbers.asDouble(figure.arguments().getFirst()));
                yield Scalars.cast(
                        quotient(ofEach.apply("sum", sum), ofEach.apply("sum", countOf(figure))), figure.type());
            }
            default -> null;
        };
    }
}
