package io.minitable.estimate;

import io.minitable.core.Rate;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The weight of a sampled row in one query, and a record of what was estimated with it. */
final class Scaling {
    private final Variables variables;
    private final Rate rate;
    private final BigDecimal weight;
    private final boolean rounds;
    private final Inquiry inquiry;
    private final Set<String> steps = new LinkedHashSet<>();
    private final Set<Caveat> caveats = EnumSet.noneOf(Caveat.class);
    private final IdentityHashMap<Relation, Lineage> lineages = new IdentityHashMap<>();
    private final Set<Variable> supports = new HashSet<>();
    private final Map<Variable, Grouping> groupings = new HashMap<>();
    private final Set<Scan> lookups = new HashSet<>();
    private final Set<Scan> fannedOut = new HashSet<>();
    private final Set<Set<Scan>> sampledTogether = new HashSet<>();
    private final Set<Scalar> estimatedPicks = new HashSet<>();
    private final Set<Variable> uniform = new HashSet<>();

    private final NullsInLists nullsInLists = new NullsInLists();
    private final AllowedBounds allowedBounds;
    private final GroupOrigins origins = new GroupOrigins(this);
    private final Kinds kinds;
    private final Borrowed borrowed;
    private boolean addsTotals;

    /** Totals are left as floating-point numbers, whatever their type, unless this {@code rounds}. */
    Scaling(Relation query, Variables variables, Rate rate, Inquiry inquiry, boolean rounds) {
        this.variables = variables;
        this.rate = rate;
        this.weight =
                BigDecimal.ONE.divide(rate.fraction(), MathContext.DECIMAL64).stripTrailingZeros();
        this.inquiry = inquiry;
        this.rounds = rounds;
        this.allowedBounds = new AllowedBounds(query, inquiry);
        this.kinds = new Kinds(inquiry);
        this.borrowed = new Borrowed(variables);
    }

    Kinds kinds() {
        return kinds;
    }

    AbsentGroups absentGroups() {
        return new AbsentGroups(this, origins);
    }

    GroupOrigins origins() {
        return origins;
    }

    /** Whether the automatic rate is trying a sample that lacks rows. Its answer must be right without any notice. */
    boolean isJudged() {
        return inquiry.isGauged() && !rate.isWhole();
    }

    NullsInLists nullsInLists() {
        return nullsInLists;
    }

    AllowedBounds allowedBounds() {
        return allowedBounds;
    }

    Borrowed borrowed() {
        return borrowed;
    }

    Variables variables() {
        return variables;
    }

    Rate rate() {
        return rate;
    }

    Scalar fraction() {
        return Variant.share(Numbers.real(rate.fraction().doubleValue()));
    }

    Meaning.OneRow oneRow() {
        return new Meaning.OneRow(1, weight.doubleValue(), 0);
    }

    /** The Horvitz–Thompson estimate of a total, given the sample's. */
    Scalar scale(String name, Scalar total) {
        steps.add(name + " is multiplied by " + weight.toPlainString());
        if (rate.isWhole()) {
            return Variant.weighted(total);
        }
        Scalar product = Numbers.scaled(total, weight);
        boolean keepsFraction = !rounds && Numbers.isExact(total.type()) && !Numbers.isExact(product.type());
        return Variant.weighted(
                keepsFraction
                        ? FinalFunction.UNROUNDED.call(total.type(), product)
                        : Numbers.stored(product, total.type()));
    }

    /** A truth that fails the query when it is computed, unless it is the one that a sampled row can prove. */
    Scalar witnessed(Scalar truth, boolean provable) {
        Scalar isProved = Scalars.call("is " + provable, truth);
        return rate.isWhole() ? truth : provided(isProved, new Constant(provable, SqlType.BOOLEAN), Refusal.NO_WITNESS);
    }

    /** A value that fails the query when it is computed, unless a sampled row has proved it. */
    Scalar provided(Scalar isProved, Scalar value, Refusal otherwise) {

        return rate.isWhole() || isProved.equals(Constant.TRUE)
                ? value
                : Numbers.choice(isProved, value, otherwise.raised(value.type()));
    }

    /** The value of a subquery that must have found a sampled row. */
    Scalar found(Scalar value) {

        return rate.isWhole()
                ? value
                : FinalFunction.OR_ELSE.call(value.type(), value, Refusal.NO_WITNESS.raised(value.type()));
    }

    Lineage remember(Lineage lineage) {
        lineages.put(lineage.relation(), lineage);
        origins.note(lineage);
        return lineage;
    }

    /** What a column of any relation so far means. */
    Meaning meaningOf(Variable column) {
        return lineages.values().stream()
                .map(lineage -> lineage.meanings().get(column))
                .filter(Objects::nonNull)
                .reduce(Meaning::or)
                .orElse(Meaning.EXACT);
    }

    /** What was last found out about this very relation. */
    Optional<Lineage> lineageOf(Relation relation) {
        return Optional.ofNullable(lineages.get(relation));
    }

    /** Notes that the rows of the two make up one sample. */
    void noteTogether(Lineage one, Lineage other) {
        sampledTogether.add(
                Stream.of(one, other).flatMap(side -> rowScans(side.relation())).collect(Collectors.toSet()));
    }

    /** Notes that a join gives each of these sampled rows a copy for any number of a table's rows. */
    void noteFanOut(Lineage rows) {
        rowScans(rows.relation()).forEach(fannedOut::add);
    }

    boolean hasFanOut(Relation rows) {
        return rowScans(rows).anyMatch(fannedOut::contains);
    }

    boolean hasSitesOfAnySize(Relation rows) {
        return rowScans(rows).anyMatch(scan -> scan.hasSitesOfAnySize() && inquiry.isSampled(scan));
    }

    /** Whether the rows were sampled site by site. */
    boolean isBySite(Relation rows) {
        return rowScans(rows).anyMatch(scan -> scan.isBySite() && inquiry.isSampled(scan));
    }

    /** The sampled scans whose rows reach the relation without being aggregated. */
    Stream<Scan> rowScans(Relation relation) {
        if (lineageOf(relation)
                .filter(known ->
                        known.shape() == Shape.COMPLETE || known.shape().isGroups())
                .isPresent()) {
            return Stream.empty();
        }
        return relation instanceof Scan scan
                ? Stream.of(scan)
                : relation.inputs().stream().flatMap(this::rowScans);
    }

    Set<Set<Scan>> sampledTogether() {
        return Set.copyOf(sampledTogether);
    }

    void noteSupport(Variable rowCount) {
        supports.add(rowCount);
    }

    /** Whether the column of an aggregation is the number of its sampled rows. */
    boolean isSupport(Variable column) {
        return supports.contains(column);
    }

    /** Whether it is the first aggregation of sampled rows, rather than one of their groups or of exact rows. */
    boolean aggregatesSampledRows(Aggregation groups) {
        return groups.aggregates().stream()
                .anyMatch(
                        column -> isSupport(column.variable()) && column.value().equals(Aggregates.countRows(null)));
    }

    void noteGrouping(Variable support, Grouping grouping) {
        groupings.put(support, grouping);
    }

    /** Of the groups whose sampled rows this column counts. */
    Optional<Grouping> groupingOf(Variable support) {
        return Optional.ofNullable(groupings.get(support));
    }

    /** Whether the rows are groups with {@linkplain Grouping#hasBareTotals bare totals}. */
    boolean hasBareTotals(Lineage groups) {
        return groupingOf(groups).filter(Grouping::hasBareTotals).isPresent();
    }

    Optional<Grouping> groupingOf(Lineage groups) {
        return Optional.ofNullable(groups.support()).flatMap(this::groupingOf);
    }

    /** Notes a condition by which an estimate picks among sampled rows. */
    void noteEstimatedPick(Scalar condition) {
        estimatedPicks.addAll(Scalars.conjuncts(condition));
    }

    boolean isPickedByEstimate(Relation rows) {
        return !estimatedPicks.isEmpty() && Trees.containsScalar(rows, estimatedPicks::contains);
    }

    void noteUniform(Variable column) {
        uniform.add(column);
    }

    /** What is the same for all the rows of a lateral subquery still differs between its runs. */
    void noteVarying(List<Variable> columns) {
        columns.forEach(uniform::remove);
    }

    /** Whether all the rows or groups have the same value, such as a constant or a grand total. */
    boolean isUniform(Scalar value) {
        return uniform.containsAll(Trees.variables(value));
    }

    void noteLookup(Scan scan) {
        lookups.add(scan);
    }

    /** Whether the scan is for keys that are all sampled, and so is the same in every part of the sample. */
    boolean isLookup(Scan scan) {
        return lookups.contains(scan);
    }

    private boolean isWeightWhole() {
        return weight.scale() <= 0;
    }

    Inquiry inquiry() {
        return inquiry;
    }

    void note(String step) {
        steps.add(step);
    }

    void note(Caveat caveat) {
        caveats.add(caveat);
    }

    /** Notes an aggregate of sampled rows that is not scaled. */
    void noteUnscaled(String name) {
        switch (name) {
            case "min", "max" -> caveats.add(Caveat.EXTREMES);
            case "bool_and", "bool_or", "every", "bit_and", "bit_or" -> caveats.add(Caveat.EVERY);
            case String _ when ScaleAggregates.LISTS.contains(name) -> caveats.add(Caveat.LIST);
            default -> {}
        }
        steps.add(name + (name.equals("min") || name.equals("max") ? " is the sample's" : " is not scaled"));
    }

    void noteSumOfTotals() {
        addsTotals = true;
    }

    /** At 40%, groups of one row would each be rounded from 2.5, and their sum be off by a fifth. */
    boolean wouldRoundTwice() {
        return addsTotals && !isWeightWhole();
    }

    Set<Caveat> caveats() {
        return Collections.unmodifiableSet(caveats);
    }

    List<String> steps() {
        return List.copyOf(steps);
    }
}
