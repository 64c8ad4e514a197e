package io.minitable.estimate;

import com.google.common.collect.Streams;
import io.minitable.estimate.SitePlanner.Way;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the first aggregation across sites. Each figure is taken from the sample that suits it. Where that is one by site, it is added
 * up {@link SiteBySite}.
 *
 * <pre>
 * Aggregation[day; count(*), count(DISTINCT host)](docs)
 *   →  Join[day](Aggregation[day; count(*)](docs), Aggregation[day; count(*)](Aggregation[day, host](docs by host)))
 * </pre>
 */
final class SiteAggregates {
    private final Aggregation plain;
    private final List<Way> ways;
    private final boolean mixes;
    private final Variables variables;
    private final Map<Source, Aggregates> parts = new LinkedHashMap<>();

    /**
     * Rows and what their groups are made of. They have a {@code site} if they are sampled by one.
     *
     * @param isAsWritten whether its figures are those that {@link SiteBySite} cannot add up, and that must not keep the others from it
     */
    private record Source(
            Relation rows, List<Binding> keys, @Nullable RowKey site, boolean isAsWritten) {
        Source(Relation rows, List<Binding> keys, @Nullable RowKey site) {
            this(rows, keys, site, false);
        }
    }

    /**
     * @param ways each has the aggregation over its own rows, and the key of those
     * @param mixes whether the figures may come from different samples
     */
    SiteAggregates(Aggregation plain, List<Way> ways, boolean mixes, Variables variables) {
        this.plain = plain;
        this.ways = ways;
        this.mixes = mixes && !Trees.containsScalar(plain, Scalars::isVolatile);
        this.variables = variables;
    }

    Relation apply() {
        Way overall = plain.aggregates().stream()
                .flatMap(figure -> bestFor((Aggregate) figure.value()).stream())
                .findFirst()
                .or(() -> SitePlanner.best(ways, plain, Way::uses))
                .orElse(null);
        if (overall == null) {
            return plain;
        }
        // These two only describe the groups, and are no reason to read another sample.
        boolean differ = mixes
                && plain.aggregates().stream()
                        .map(figure -> (Aggregate) figure.value())
                        .filter(figure ->
                                !Set.of("grouping", ScaleAggregates.SAMPLE_ROWS).contains(figure.name()))
                        .anyMatch(figure -> !bestFor(figure).equals(Optional.of(overall)));
        List<Binding> figures = new ArrayList<>();
        for (int i = 0; i < plain.aggregates().size(); i++) {
            var written = (Aggregate) plain.aggregates().get(i).value();
            int position = i;
            Scalar value = (differ ? bestFor(written) : Optional.of(overall))
                    .map(way -> figure(way, position))
                    .orElseGet(() -> add(ofRows(), written.withSide(Side.ESTIMATE)));
            figures.add(new Binding(
                    plain.aggregates().get(i).variable(),
                    written.side() == Side.ESTIMATE ? value : BoundExpressions.call(written.side(), value)));
        }
        if (parts.isEmpty()) {
            parts.put(sourceOf(overall), new Aggregates(variables));
        }
        return new Project(
                joinedParts(),
                Stream.concat(
                                Binding.passThrough(Binding.variables(plain.keys())).stream(),
                                Binding.mapAll(figures, this::filledIn).stream())
                        .toList());
    }

    /** A group that has sampled rows and no sampled site still has one site, though perhaps none that passes a filter. That only gives it a place in an order, and {@link Extrapolation} does not show it. */
    private Scalar filledIn(Scalar figure) {
        for (var part : parts.entrySet()) {
            if (parts.size() > 1
                    && !plain.keys().isEmpty()
                    && part.getKey().site != null
                    && Trees.definitions(part.getValue().bindings()).get(figure) instanceof Aggregate count
                    && count.name().equals("count")) {
                boolean countsAll = SiteBySite.isCountOfSites(count)
                        || (count.filter() == null && count.arguments().stream().allMatch(Variable.class::isInstance));
                return Scalars.call("coalesce", figure, Numbers.whole(countsAll ? 1 : 0));
            }
        }
        return figure;
    }

    private Optional<Way> bestFor(Aggregate figure) {
        return SitePlanner.best(ways, plain, way -> score(way, figure));
    }

    /** A distinct count uses a key that it cannot span, and best one that is just what it counts. */
    private static int score(Way way, Aggregate figure) {
        boolean isDistinctCount = figure.distinct() && figure.name().equals("count");
        return 3 * way.uses()
                + (!isDistinctCount
                        ? 0
                        : way.key().isNamedBy(figure.arguments().getFirst())
                                ? 2
                                : way.key().followsFrom(figure.arguments()) ? 1 : 0);
    }

    private Source ofRows() {
        return new Source(plain.input(), plain.keys(), null);
    }

    private static Source sourceOf(Way way) {
        var groups = (Aggregation) way.rows();
        return new Source(groups.input(), groups.keys(), way.key());
    }

    private Variable add(Source source, Aggregate figure) {
        return parts.computeIfAbsent(source, _ -> new Aggregates(variables)).add(figure);
    }

    private Scalar figure(Way way, int position) {
        Aggregate figure = ((Aggregate)
                        ((Aggregation) way.rows()).aggregates().get(position).value())
                .withSide(Side.ESTIMATE);
        Optional<Scalar> ofTotals = mixes
                        && way.uses() == 1
                        && figure.filter() == null
                        && !figure.distinct()
                        && Set.of("sum", "avg", "max").contains(figure.name())
                ? ofAllTotals(figure, sourceOf(way))
                : Optional.empty();
        Source source = sourceOf(way);
        boolean isApart = !Trees.containsScalar(plain, Scalars::isVolatile)
                && new SiteBySite(way.key(), variables).isHinderedBy(figure, (Aggregation) way.rows());
        return ofTotals.orElseGet(() -> add(new Source(source.rows, source.keys, source.site, isApart), figure));
    }

    /**
     * The sum and the greatest of every site's total are mostly the largest sites' doing, and a sample of rows has a share of each of those.
     * So the average host's pages are the pages, from rows, over the hosts, from sites.
     */
    private Optional<Scalar> ofAllTotals(Aggregate figure, Source sites) {
        Scalar value = figure.arguments().getFirst();
        List<Binding> keys = plain.keys();
        Relation below = plain.input();
        for (;
                below instanceof Project || below instanceof Sort;
                below = below.inputs().getFirst()) {
            Map<Variable, Scalar> definitions =
                    below instanceof Project project ? Trees.definitions(project.bindings()) : Map.of();
            value = Trees.substitute(value, definitions);
            keys = Binding.mapAll(keys, key -> key instanceof Variable ? definitions.getOrDefault(key, key) : key);
            if (!(value instanceof Variable)) {
                return Optional.empty();
            }
        }
        if (!(below instanceof Aggregation bySite
                && Binding.variables(bySite.keys())
                        .containsAll(keys.stream().map(Binding::value).toList())
                && Trees.definitions(bySite.aggregates()).get(value) instanceof Aggregate total
                && Set.of("count", "sum").contains(total.name())
                && !total.distinct()
                && Numbers.isNumber(total.type()))) {
            return Optional.empty();
        } else if (figure.name().equals("max")) {
            return Optional.of(add(ofRows(), figure));
        }
        Scalar sum = add(
                new Source(
                        bySite.input(),
                        Binding.mapAll(keys, key -> Trees.substitute(key, Trees.definitions(bySite.keys()))),
                        null),
                total);
        Aggregate count = SiteBySite.countOfSites(
                Objects.requireNonNull(sites.site).parts().stream()
                        .map(KeyPart::value)
                        .toList(),
                Logic.not(Logic.isNull(figure.arguments().getFirst())));
        return Optional.of(Scalars.cast(
                figure.name().equals("sum") ? sum : SiteBySite.quotient(sum, add(sites, count)), figure.type()));
    }

    /** The groups are those of the sample of rows, which lacks fewer. */
    private Relation joinedParts() {
        List<Source> sources = parts.keySet().stream()
                .sorted(Comparator.comparing(source -> source.site != null))
                .toList();
        List<Variable> keys = Binding.variables(plain.keys());
        Function<Source, List<Variable>> level = source -> plain.groupingSets().isEmpty()
                        || keys.isEmpty()
                        || sources.size() == 1
                ? List.of()
                : List.of(add(source, Aggregates.call("grouping", null, SqlType.INTEGER, keys.toArray(Scalar[]::new))));
        List<Variable> firstLevel = level.apply(sources.getFirst());
        Relation joined = part(sources.getFirst(), keys, plain.groupingSets());
        // A set that is listed twice has its rows twice in the first part, and each of them must find one match.
        List<List<Variable>> eachSetOnce = plain.groupingSets().stream()
                .map(set -> keys.stream().filter(set::contains).toList())
                .distinct()
                .toList();
        for (Source source : sources.subList(1, sources.size())) {
            List<Variable> twins = keys.stream()
                    .map(key -> variables.create(key.name(), key.type()))
                    .toList();
            List<Scalar> same = Streams.zip(
                            Stream.concat(keys.stream(), firstLevel.stream()),
                            Stream.concat(twins.stream(), level.apply(source).stream()),
                            FollowTails::same)
                    .toList();
            joined = new Join(
                    keys.isEmpty() ? JoinKind.INNER : JoinKind.LEFT,
                    joined,
                    part(source, twins, eachSetOnce),
                    Scalars.and(same));
        }
        return joined;
    }

    /** One source's groups, under these names for their keys. */
    private Relation part(Source source, List<Variable> names, List<List<Variable>> groupingSets) {
        Map<Variable, Scalar> renaming =
                Trees.definitions(Streams.zip(Binding.variables(plain.keys()).stream(), names.stream(), Binding::new)
                        .toList());
        var groups = new Aggregation(
                source.rows,
                Streams.zip(names.stream(), source.keys.stream().map(Binding::value), Binding::new)
                        .toList(),
                groupingSets.stream()
                        .map(set -> set.stream()
                                .map(key -> (Variable) Trees.substitute(key, renaming))
                                .toList())
                        .toList(),
                Binding.mapAll(
                        Objects.requireNonNull(parts.get(source)).bindings(),
                        figure -> ((Aggregate) figure).name().equals("grouping")
                                ? Trees.substitute(figure, renaming)
                                : figure));
        RowKey site = source.site;
        return site == null || source.isAsWritten ? groups : new SiteBySite(site, variables).apply(groups);
    }
}
