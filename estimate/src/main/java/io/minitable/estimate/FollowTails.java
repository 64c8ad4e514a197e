package io.minitable.estimate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.minitable.core.Sampling;
import io.minitable.sql.compute.PackedDoubles;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rows of a column's tail through a query's own filters, joins and groups, so that each group learns which of
 * the source's outliers are its own. A condition or a key that those rows cannot evaluate, such as one on another sample,
 * is left out: the group then gets more of them, never fewer.
 *
 * <p>The outliers among sites are the largest ones, which a sample by site mostly lacks. Their tail is the table's sample of rows: it has a
 * share of each, from which that site's totals are estimated. A site that one row makes large shows in that column's tail.
 *
 * <pre>
 * Aggregation[k; n, tail values(x)](rows)  →  Join[k = k'](Aggregation[k; n](rows), Aggregation[k'; list(x)](rows of the tail))
 * </pre>
 */
record FollowTails(Inquiry inquiry, Variables variables) {
    private static final String VALUES = "tail values";
    private static final String WEIGHTS = "tail weights";
    private static final SqlType LIST = SqlType.of(PgType.FLOAT8_ARRAY);

    /** The list for a value that the tail's rows cannot evaluate. It opens both sides. */
    private static final Scalar ANYTHING =
            new Constant(List.of(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY), LIST);

    /** Most sites with fewer rows in a sample of rows are far smaller than those rows stand for. */
    private static final int ROWS_OF_LARGE_SITE = 3;

    /**
     * Rows of a tail, and the variables that may be used over them.
     *
     * @param rough those of the variables that may be wrong enough to fail a condition, as a site's count of rare errors is
     * @param weight how many rows of the source each stands for. A site stands for itself, and has the number of its sampled rows here.
     */
    private record Followed(
            Relation relation, Set<Variable> usable, Set<Variable> rough, Scalar weight, boolean areSites) {
        Followed(Relation relation, Set<Variable> usable, Scalar weight) {
            this(relation, usable, Set.of(), weight, false);
        }

        Followed with(Relation rows, Set<Variable> columns) {
            return new Followed(rows, columns, rough, weight, areSites);
        }

        Set<Variable> decisive() {
            return Sets.difference(usable, rough);
        }
    }

    /** Their groups, which join the sample's on the condition once those have the wanted aggregates too. */
    private record TailGroups(Relation relation, Scalar condition, List<Binding> wanted) {}

    /**
     * Stands for the list of an expression's values in the group's rows of the tail. It is NULL if there are none.
     *
     * @param shownBy the scan whose table must show the large sites, if not any will do
     */
    static Aggregate values(Scalar value, @Nullable Scalar filter, boolean isOfSites, @Nullable Scan shownBy) {
        return Aggregates.call(VALUES, filter, LIST, value, nameOf(shownBy), Logic.truth(isOfSites));
    }

    /** Stands for the weights of those rows, or the margins of those sites, in the same order. */
    static Aggregate weightsOf(Aggregate values) {
        return Aggregates.call(
                WEIGHTS, values.filter(), LIST, values.arguments().toArray(Scalar[]::new));
    }

    private static Scalar nameOf(@Nullable Scan scan) {
        return Scalars.integer(scan == null ? -1 : scan.columns().getFirst().id());
    }

    Relation apply(Relation query) {
        if (inquiry.columns().isEmpty() && inquiry.siteTables().isEmpty()) {
            return query;
        }
        Relation measured = inquiry.isGauged() ? Trees.rewrite(query, this::withUnlistedGroups) : query;
        return Trees.rewrite(
                measured, operator -> operator instanceof Aggregation groups ? joined(groups, Map.of()) : operator);
    }

    private Relation withUnlistedGroups(Relation operator) {
        if (!(operator instanceof Project bounds && bounds.input() instanceof Aggregation groups)) {
            return operator;
        }
        Map<Scalar, Variable> markers = UnlistedGroups.columnsFor(bounds, variables);
        return markers.isEmpty()
                ? bounds
                : bounds.map(
                        _ -> joined(groups, markers),
                        bound -> Trees.replace(
                                bound,
                                part -> UnlistedGroups.isMarker(part) ? requireNonNull(markers.get(part)) : part));
    }

    /** The groups with their lists, and then the columns of the markers of {@link UnlistedGroups}. */
    private Relation joined(Aggregation groups, Map<Scalar, Variable> markers) {
        Map<List<Scalar>, List<Binding>> listsByValue = new LinkedHashMap<>();
        List<Binding> plain = new ArrayList<>();
        for (Binding binding : groups.aggregates()) {
            if (binding.value() instanceof Aggregate list
                    && Set.of(VALUES, WEIGHTS).contains(list.name())) {
                listsByValue
                        .computeIfAbsent(list.arguments(), _ -> new ArrayList<>())
                        .add(binding);
            } else {
                plain.add(binding);
            }
        }
        if (listsByValue.isEmpty()) {
            return groups;
        }
        Map<Variable, Scalar> unfollowed = new LinkedHashMap<>();
        List<TailGroups> tails = new ArrayList<>();
        listsByValue.forEach((arguments, lists) -> groupsOfTail(groups, arguments.getFirst(), lists)
                .ifPresentOrElse(tails::add, () -> lists.forEach(list -> unfollowed.put(list.variable(), ANYTHING))));
        tails.forEach(tail -> plain.addAll(tail.wanted));
        Binding sampledRows = variables.bind("rows", Aggregates.countRows(null));
        Relation result = new Aggregation(
                groups.input(),
                groups.keys(),
                groups.groupingSets(),
                markers.isEmpty() ? plain : Trees.append(plain, sampledRows));
        for (TailGroups tail : tails) {
            result = UnlistedGroups.joined(
                    new Join(JoinKind.LEFT, result, tail.relation, tail.condition), sampledRows.variable(), markers);
        }
        for (Variable column : markers.values()) {
            if (!result.columns().contains(column)) {
                unfollowed.put(column, Numbers.real(Double.POSITIVE_INFINITY));
            }
        }
        return new Project(
                result,
                Stream.concat(groups.columns().stream(), markers.values().stream())
                        .map(column -> new Binding(column, unfollowed.getOrDefault(column, column)))
                        .toList());
    }

    private Optional<TailGroups> groupsOfTail(Aggregation groups, Scalar value, List<Binding> lists) {
        List<Scalar> arguments = ((Aggregate) lists.getFirst().value()).arguments();
        boolean isOfSites = arguments.getLast().equals(Constant.TRUE);
        return (isOfSites ? largeSites(groups, arguments.get(1)) : largeValues(groups, value).stream())
                .flatMap(rows -> usableForm(value, rows.usable).stream()
                        .map(number -> grouped(
                                groups,
                                rows,
                                lists.stream()
                                        .map(list -> list(
                                                list,
                                                number,
                                                isOfSites ? marginOf(number, rows, groups) : rows.weight,
                                                rows.decisive()))
                                        .toList())))
                .findFirst();
    }

    /**
     * How much less than its estimate a site's value may be, by Wilson and Hilferty's bound on the count of its rows. Where a key is
     * left out, each group is given the sites of them all, so those must stand out by three standard errors instead of two.
     */
    private Scalar marginOf(Scalar value, Followed sites, Aggregation groups) {
        double errors = groups.keys().stream().allMatch(key -> canUse(key.value(), sites.decisive())) ? 2 : 3;
        Scalar root = Reals.minus(
                Reals.minus(Reals.ONE, Reals.over(Numbers.real(1.0 / 9), sites.weight)),
                Reals.over(Numbers.real(errors / 3), Reals.call("sqrt", sites.weight)));
        return Reals.times(Reals.call("abs", value), Reals.minus(Reals.ONE, Reals.times(root, Reals.squared(root))));
    }

    /** The value, or else one that has all its outliers. */
    private Optional<Scalar> usableForm(Scalar value, Set<Variable> usable) {
        return Stream.concat(Stream.of(value), Survey.picked(value).stream())
                .filter(candidate -> canUse(candidate, usable))
                .findFirst();
    }

    private Optional<Followed> largeValues(Aggregation groups, Scalar value) {
        var ofRows = new GrowthReader(groups.input(), inquiry);
        GrowthReader reader =
                ofRows.read(value).columns().isEmpty() ? GrowthReader.ofLoneRows(groups.input(), inquiry) : ofRows;
        Set<StoredColumn> columns = reader.read(value).columns();
        Scan sample = reader.followed().orElseThrow();
        TailScan tail = TailScan.of(sample, columns, inquiry.findings(), variables);
        return follow(
                groups.input(),
                sample,
                new Followed(tail.scan(), tail.columns(), tail.weight()),
                Trees.outerVariables(groups));
    }

    /** The sites as the named scan's table shows them, or else as each does. */
    private Stream<Followed> largeSites(Aggregation groups, Scalar shownBy) {
        return Trees.scans(groups.input()).stream()
                .filter(sample -> shownBy.equals(nameOf(null)) || shownBy.equals(nameOf(sample)))
                .flatMap(
                        sample -> rowSampleOf(sample)
                                .flatMap(tail -> follow(groups.input(), sample, tail, Trees.outerVariables(groups)))
                                .stream())
                .filter(Followed::areSites);
    }

    private Optional<Followed> rowSampleOf(Scan sample) {
        return Optional.ofNullable(inquiry.findings().rowSamples().get(sample.table()))
                .map(rate -> new Followed(
                        new Scan(sample.sampledBy(Sampling.ROWS).table(), sample.columns(), rate.percent()),
                        Set.copyOf(sample.columns()),
                        Numbers.real(1 / rate.fraction().doubleValue())));
    }

    private TailGroups grouped(Aggregation groups, Followed rows, List<Binding> lists) {
        List<Binding> keys = new ArrayList<>();
        Map<Variable, Variable> twins = new LinkedHashMap<>();
        for (Binding key : groups.keys()) {
            if (canUse(key.value(), rows.decisive())) {
                keys.add(variables.bind(key.variable().name(), key.value()));
                twins.put(key.variable(), keys.getLast().variable());
            }
        }
        List<Binding> aggregates = new ArrayList<>(lists);
        List<Binding> wanted = new ArrayList<>();
        List<List<Variable>> sets = twins.isEmpty() ? List.of() : twinSets(groups.groupingSets(), twins);
        Map<Variable, Variable> matched = new LinkedHashMap<>(twins);
        if (!sets.isEmpty()) {
            wanted.add(grouping(twins.keySet()));
            aggregates.add(grouping(twins.values()));
            matched.put(wanted.getLast().variable(), aggregates.getLast().variable());
        }
        return new TailGroups(
                new Aggregation(rows.relation, keys, sets, aggregates),
                Scalars.and(matched.entrySet().stream()
                        .map(pair -> same(pair.getKey(), pair.getValue()))
                        .toList()),
                wanted);
    }

    /** Whether two keys are of one group. */
    static Scalar same(Scalar one, Scalar other) {
        return FinalFunction.SAME.call(SqlType.BOOLEAN, one, other);
    }

    private Binding list(Binding wanted, Scalar value, Scalar weight, Set<Variable> usable) {
        Aggregate marker = (Aggregate) wanted.value();
        Scalar number = Numbers.stored(value, SqlType.DOUBLE);
        List<Scalar> filter = new ArrayList<>(usableParts(marker.filter(), usable));
        filter.add(Scalars.call("not", Scalars.call("is null", Reals.times(number, weight))));
        return new Binding(
                wanted.variable(),
                Aggregates.call(
                        PackedDoubles.AGGREGATE,
                        Scalars.and(filter),
                        LIST,
                        marker.name().equals(VALUES) ? number : weight));
    }

    private static List<List<Variable>> twinSets(List<List<Variable>> sets, Map<Variable, Variable> twins) {
        return sets.stream()
                .map(set -> twins.entrySet().stream()
                        .filter(twin -> set.contains(twin.getKey()))
                        .map(Map.Entry::getValue)
                        .toList())
                .distinct()
                .toList();
    }

    private Binding grouping(Collection<Variable> keys) {
        return variables.bind("set", Aggregates.call("grouping", null, SqlType.INTEGER, keys.toArray(Scalar[]::new)));
    }

    /** Empty if an operator on the way from the scan makes rows that the tail cannot tell. */
    private Optional<Followed> follow(Relation rows, Scan sample, Followed tail, Set<Variable> outer) {
        Supplier<Optional<Followed>> below = () -> follow(rows.inputs().getFirst(), sample, tail, outer);
        return switch (rows) {
            case Scan scan when scan.equals(sample) -> Optional.of(tail.with(tail.relation, union(outer, tail.usable)));
            case Filter _ when CommonUse.at(rows).isPresent() -> below.get();
            case Filter filter ->
                below.get()
                        .map(input -> input.with(
                                Conditions.filter(input.relation, usableParts(filter.condition(), input.decisive())),
                                input.usable));
            case Project project -> below.get().map(input -> projected(project, input, outer));
            case Aggregation bySite
            when !isSampleOfRows(tail) ->
                below.get().map(input -> {
                    Followed alone = projected(ofLoneRows(bySite), input, outer);
                    return new Followed(
                            alone.relation,
                            alone.usable,
                            union(alone.rough, Binding.variables(bySite.aggregates())),
                            alone.weight,
                            false);
                });
            case Aggregation bySite ->
                below.get().filter(input -> !input.areSites).map(input -> sites(bySite, input, outer));
            case Join join -> follow(join, sample, tail, outer);
            case Relation.Sort _, Relation.Windowing _ -> below.get();
            case Unnest unnest ->
                below.get()
                        .map(input -> unnest.scalars().stream().allMatch(array -> canUse(array, input.usable))
                                ? input.with(
                                        new Unnest(input.relation, unnest.arrays()),
                                        union(input.usable, Binding.variables(unnest.arrays())))
                                : input);
            default -> Optional.empty();
        };
    }

    private Followed projected(Project project, Followed input, Set<Variable> outer) {
        List<Binding> kept = project.bindings().stream()
                .filter(binding -> canUse(binding.value(), input.usable))
                .toList();
        List<Binding> rough = kept.stream()
                .filter(binding -> !canUse(binding.value(), input.decisive()))
                .toList();
        return new Followed(
                new Project(
                        input.relation,
                        input.weight instanceof Variable weight
                                ? Trees.append(kept, new Binding(weight, weight))
                                : kept),
                union(outer, Binding.variables(kept)),
                Set.copyOf(Binding.variables(rough)),
                input.weight,
                input.areSites);
    }

    private static boolean isSampleOfRows(Followed tail) {
        return tail.relation instanceof Scan rows && rows.samplePercent() != null;
    }

    /** The keys, counts and amounts that each row would have as a site of its own. */
    static Project ofLoneRows(Aggregation bySite) {
        List<Binding> columns = new ArrayList<>(bySite.keys());
        for (Binding column : bySite.aggregates()) {
            var figure = (Aggregate) column.value();
            Scalar filter = figure.filter();
            if (figure.name().equals("count")) {
                columns.add(new Binding(column.variable(), Numbers.whole(1)));
            } else if (Set.of("sum", "avg", "min", "max").contains(figure.name()) && Numbers.isNumber(figure.type())) {
                Scalar amount = Scalars.cast(figure.arguments().getFirst(), figure.type());
                columns.add(new Binding(
                        column.variable(),
                        filter == null
                                ? amount
                                : new Call(
                                        "case",
                                        List.of(filter, amount, new Constant(null, amount.type())),
                                        amount.type())));
            }
        }
        return new Project(bySite.input(), columns);
    }

    /** Whether a share of a site's rows tells its figure, scaled or as it is. It does not tell a list, which is as long as the site. */
    private static boolean isToldByFewRows(Aggregate figure) {
        return ScaleAggregates.TOTALS.contains(figure.name()) || Figures.isSteady(figure);
    }

    /** The large sites, with estimates for their aggregates. */
    private Followed sites(Aggregation bySite, Followed input, Set<Variable> outer) {
        var aggregates = new Aggregates(variables);
        Variable size = aggregates.add(Aggregates.countRows(null));
        Scalar weight = input.weight instanceof Variable
                ? aggregates.add(Scalars.aggregate("avg", input.weight))
                : input.weight;
        List<Binding> keys = bySite.keys().stream()
                .filter(key -> canUse(key.value(), input.usable))
                .toList();
        List<Binding> columns = new ArrayList<>(Binding.passThrough(Binding.variables(keys)));
        Set<Variable> rough = new HashSet<>();
        for (Binding column : bySite.aggregates()) {
            widened((Aggregate) column.value(), input)
                    .filter(FollowTails::isToldByFewRows)
                    .ifPresent(figure -> {
                        Variable seen = aggregates.add(figure);
                        Scalar scaled = Numbers.stored(
                                Reals.times(seen, weight), column.variable().type());
                        // Values that hardly repeat grow with the rows, and others have mostly been seen.
                        Scalar total = figure.distinct()
                                ? Numbers.choice(
                                        Reals.compare(
                                                Reals.plus(seen, seen), ">", Reals.plus(size, Numbers.real((double)
                                                        ThinGroups.ROWS))),
                                        scaled,
                                        seen)
                                : scaled;
                        columns.add(new Binding(
                                column.variable(), ScaleAggregates.TOTALS.contains(figure.name()) ? total : seen));
                        if (!column.value().equals(Aggregates.countRows(null))) {
                            rough.add(column.variable());
                        }
                    });
        }
        Relation large = new Filter(
                new Aggregation(input.relation, keys, List.of(), aggregates.bindings()),
                Scalars.call(">=", size, Numbers.whole(ROWS_OF_LARGE_SITE)));
        return new Followed(
                new Project(large, Trees.append(columns, new Binding(size, size))),
                union(outer, Binding.variables(columns)),
                rough,
                size,
                true);
    }

    /** The aggregate over all the rows that may count for it. */
    private Optional<Aggregate> widened(Aggregate figure, Followed rows) {
        List<Scalar> conditions = usableParts(figure.filter(), rows.usable);
        Scalar filter = conditions.isEmpty() ? null : Scalars.and(conditions);
        var wider = new Aggregate(
                figure.name(),
                figure.arguments(),
                figure.distinct(),
                filter,
                figure.order(),
                figure.side(),
                figure.type());
        boolean isCount =
                Set.of("count", "sum").contains(figure.name()) && RowAggregates.isCount(figure) && !figure.distinct();
        return canUse(wider, rows.usable)
                ? Optional.of(wider)
                : Optional.of(Aggregates.countRows(filter)).filter(_ -> isCount);
    }

    private Optional<Followed> follow(Join join, Scan sample, Followed tail, Set<Variable> outer) {
        boolean isLeft = Trees.scans(join.left()).contains(sample);
        Relation other = isLeft ? join.right() : join.left();
        boolean isOfSites = isSampleOfRows(tail);
        if (isOfSites && JoinedSites.hasRowsOfSites(other)) {
            return follow(isLeft ? join.left() : join.right(), sample, tail, outer)
                    .flatMap(own -> withPartners(own, other, join.condition(), outer));
        }
        return follow(isLeft ? join.left() : join.right(), sample, tail, outer).map(own -> {
            if (!hasSampledRows(other)
                    && own.usable.containsAll(Trees.outerVariables(other))
                    && canUse(join.condition(), union(own.decisive(), other.columns()))) {
                return own.with(
                        new Join(
                                join.kind(),
                                isLeft ? own.relation : other,
                                isLeft ? other : own.relation,
                                join.condition()),
                        union(own.usable, other.columns()));
            }
            boolean isMatched = join.kind() == JoinKind.INNER
                    || (isOfSites
                            && !(isLeft ? join.kind().keepsLeft() : join.kind().keepsRight()));
            return isMatched ? withEquated(own, other.columns(), join.condition()) : own;
        });
    }

    /** Each row also stands for its pairs with the rows of a side that is left out. */
    private Optional<Followed> withPartners(Followed own, Relation other, Scalar condition, Set<Variable> outer) {
        return JoinedSites.onlyScanOf(other)
                .flatMap(scan -> rowSampleOf(scan).flatMap(tail -> follow(other, scan, tail, outer)))
                .flatMap(others -> {
                    List<Binding> equated = equated(own, others.relation.columns(), condition);
                    if (equated.isEmpty() || own.areSites) {
                        return Optional.empty();
                    }
                    JoinedSites.Matched matched =
                            JoinedSites.matched(own.relation, others.relation, others.weight, equated, variables);
                    Binding weight = variables.bind("weight", Reals.times(own.weight, matched.partners()));
                    var rows = new Project(
                            matched.rows(), Trees.append(Binding.passThrough(own.relation.columns()), weight));
                    return Optional.of(withEquated(
                            new Followed(rows, own.usable, own.rough, weight.variable(), false),
                            other.columns(),
                            condition));
                });
    }

    /** Adds those columns of a side that is left out which the join's condition equates with this side's. */
    private Followed withEquated(Followed rows, List<Variable> lost, Scalar condition) {
        List<Binding> equated = equated(rows, lost, condition);
        List<Binding> columns = new ArrayList<>(Binding.passThrough(rows.relation.columns()));
        columns.addAll(equated);
        return rows.with(new Project(rows.relation, columns), union(rows.usable, Binding.variables(equated)));
    }

    private List<Binding> equated(Followed rows, List<Variable> lost, Scalar condition) {
        Map<Variable, Binding> equated = new LinkedHashMap<>();
        for (Scalar part : Scalars.conjuncts(condition)) {
            if (part instanceof Call call && call.name().equals("=")) {
                for (List<Scalar> pair :
                        List.of(call.arguments(), call.arguments().reversed())) {
                    if (pair.getFirst() instanceof Variable column
                            && lost.contains(column)
                            && canUse(pair.getLast(), rows.usable)) {
                        equated.put(column, new Binding(column, pair.getLast()));
                    }
                }
            }
        }
        return List.copyOf(equated.values());
    }

    private List<Scalar> usableParts(@Nullable Scalar condition, Set<Variable> usable) {
        return condition == null
                ? List.of()
                : Scalars.conjuncts(condition).stream()
                        .filter(part -> canUse(part, usable))
                        .toList();
    }

    private boolean canUse(Scalar scalar, Set<Variable> usable) {
        return usable.containsAll(Trees.variables(scalar))
                && !Scalars.isVolatile(scalar)
                && !Scalars.contains(scalar, Formula::needsGateway)
                && !Scalars.contains(
                        scalar, part -> part instanceof Subquery subquery && hasSampledRows(subquery.relation()));
    }

    /** A row of the tail is rarely sampled, so it finds no partner among such rows, nor in groups by its key. */
    private boolean hasSampledRows(Relation relation) {
        return Trees.scans(relation).stream().anyMatch(inquiry::isSampled);
    }

    private static Set<Variable> union(Set<Variable> some, Collection<Variable> others) {
        Set<Variable> all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }
}
