package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes one read of those that group the same rows by the same keys. Scalar subqueries, common tables and the checks of estimates
 * often do, and each would be a scan and a result to keep.
 *
 * <pre>
 * read_1[k; count(*)], read_2[k; sum(x), count(*)]  →  read_1[k; count(*), sum(x)], used twice
 * </pre>
 */
final class ShareReads {
    private final Map<String, Read> shared = new LinkedHashMap<>();

    /** By a read's name, the read as it was and the name of the one that serves it. */
    private final Map<String, Use> uses = new HashMap<>();

    private record Use(Read.Partial original, String server) {}

    /** The names of the reads that the query makes whatever its rows are, since they stand outside every subquery. */
    private final Set<String> certain = new HashSet<>();

    private ShareReads(Relation query) {
        noteCertainReads(query);
    }

    private void noteCertainReads(Relation operator) {
        switch (operator) {
            case Relation.Raw leaf -> certain.add(leaf.sql());
            case Relation.With table -> {
                noteCertainReads(table.body());
                if (certain.contains(table.name())) {
                    noteCertainReads(table.definition());
                }
            }
            default -> operator.inputs().forEach(this::noteCertainReads);
        }
    }

    static Plan apply(List<Read> reads, Relation query, Variables variables) {
        var sharing = new ShareReads(query);
        reads.forEach(sharing::add);
        return sharing.shared.size() == reads.size()
                ? new Plan(reads, query)
                : new Plan(
                        List.copyOf(sharing.shared.values()),
                        Trees.rewrite(query, operator -> sharing.redirected(operator, variables)));
    }

    private void add(Read read) {
        Read server = read;
        if (read instanceof Read.Partial partial
                && partial.fragment().aggregated()
                && partial.fragment().scalars().stream().allMatch(Trees::isMovable)) {
            server = shared.values().stream()
                    .flatMap(earlier ->
                            earlier instanceof Read.Partial other ? both(other, partial).stream() : Stream.empty())
                    .findFirst()
                    .orElse(partial);
            uses.put(read.name(), new Use(partial, server.name()));
        }
        shared.put(server.name(), server);
    }

    /** One that needs only its leading groups can do with all of them, if the other fetches those anyway. */
    private Optional<Read.Partial> both(Read.Partial first, Read.Partial second) {
        if (!groupsOf(first).equals(groupsOf(second))) {
            return Optional.empty();
        } else if (first.fragment().equals(second.fragment())
                && Objects.equals(first.gathering(), second.gathering())) {
            return Optional.of(first);
        } else if (Stream.of(first, second).anyMatch(read -> read.gathering() instanceof Gathering.Summarized)
                || Stream.of(first, second)
                        .allMatch(read ->
                                read.gathering() != null || read.fragment().top() != null)
                || endangers(first, second)
                || endangers(second, first)) {
            return Optional.empty();
        }
        List<PartialAggregate> aggregates = Stream.of(first, second)
                .flatMap(read -> read.fragment().aggregates().stream())
                .distinct()
                .toList();
        return Optional.of(new Read.Partial(
                first.name(),
                first.table(),
                first.rate(),
                first.ranges(),
                first.fragment().withTop(null).withAggregates(aggregates),
                first.enough(),
                null));
    }

    private static Read.Partial groupsOf(Read.Partial read) {
        return new Read.Partial(
                "",
                read.table(),
                read.rate(),
                read.ranges(),
                read.fragment().withTop(null).withAggregates(List.of()),
                read.enough(),
                null);
    }

    /** A subquery that no row reaches must not fail another read. One that is certain to be made would fail the query anyway. */
    private boolean endangers(Read.Partial read, Read.Partial other) {
        return !certain.contains(read.name()) && !risksOf(other).containsAll(risksOf(read));
    }

    /** The calls that may fail. */
    private static Set<Scalar> risksOf(Read.Partial read) {
        Set<Scalar> risks = new HashSet<>();
        for (PartialAggregate aggregate : read.fragment().aggregates()) {
            var _ = aggregate.map(operand -> Trees.replace(operand, part -> {
                if (Scalars.mayFailItself(part)) {
                    risks.add(part);
                }
                return part;
            }));
        }
        return risks;
    }

    private Relation redirected(Relation operator, Variables variables) {
        if (!(operator instanceof Relation.Raw leaf)
                || !(uses.get(leaf.sql()) instanceof Use(Read.Partial original, String name))) {
            return operator;
        }
        Fragment wanted = original.fragment();
        Fragment served = ((Read.Partial) requireNonNull(shared.get(name))).fragment();
        if (served.aggregates().equals(wanted.aggregates())) {
            return new Relation.Raw(name, leaf.columns());
        }
        int keyCount = wanted.outputs().size();
        List<Variable> columns = new ArrayList<>(leaf.columns().subList(0, keyCount));
        List<Binding> bindings = new ArrayList<>(Binding.passThrough(columns));
        served.aggregates().forEach(aggregate -> columns.add(variables.create("aggregate", aggregate.type())));
        for (PartialAggregate aggregate : wanted.aggregates()) {
            bindings.add(new Binding(
                    leaf.columns().get(bindings.size()),
                    columns.get(keyCount + served.aggregates().indexOf(aggregate))));
        }
        return new Project(new Relation.Raw(name, columns), bindings);
    }
}
