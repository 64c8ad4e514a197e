package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes one read of those that group the same rows by the same keys, or by some of them. Scalar subqueries, common tables and the checks of estimates
 * often do, and each would be a scan and a result to keep.
 *
 * <pre>
 * read_1[k; count(*)], read_2[k; sum(x), count(*)]  →  read_1[k; count(*), sum(x)], used twice
 * read_1[k; count(*)], read_2[k, j; sum(x)]         →  read_1[k, j; count(*), sum(x)], whose merge by k gives the first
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
        List<Scalar> keys = divides(second, first)
                ? second.fragment().outputs()
                : first.fragment().outputs();
        if (!rowsOf(first).equals(rowsOf(second))
                || !(first.fragment().outputs().equals(second.fragment().outputs())
                        || divides(first, second)
                        || divides(second, first))) {
            return Optional.empty();
        } else if (first.fragment().equals(second.fragment())
                && Objects.equals(first.gathering(), second.gathering())) {
            return Optional.of(first);
        } else if (endangers(first, second) || endangers(second, first)) {
            return Optional.empty();
        }
        Read.Partial counting = first.gathering() instanceof Gathering.Summarized ? first : second;
        Gathering summaries = counting.gathering() instanceof Gathering.Summarized wanted ? wanted : null;
        if (summaries == null
                ? Stream.of(first, second)
                        .allMatch(read ->
                                read.gathering() != null || read.fragment().top() != null)
                : !Stream.of(first, second).allMatch(read -> canJoinSummaries(read, counting))) {
            return Optional.empty();
        }
        List<PartialAggregate> aggregates = Stream.concat(
                        Stream.of(first, second)
                                .flatMap(read -> read.fragment().totals().stream())
                                .distinct(),
                        statesOf(counting).stream())
                .toList();
        return Optional.of(new Read.Partial(
                first.name(),
                first.table(),
                first.rate(),
                first.ranges(),
                grouped(first.fragment(), keys, aggregates),
                first.enough(),
                summaries));
    }

    /** Whether a read wants the same groups as one that counts values in all of its own, and the same summaries or none. */
    private static boolean canJoinSummaries(Read.Partial read, Read.Partial counting) {
        return read.fragment().outputs().equals(counting.fragment().outputs())
                && read.fragment().top() == null
                && (read.gathering() == null
                        || (read.gathering() instanceof Gathering.Summarized wanted
                                && wanted.leaders() == null
                                && wanted.equals(counting.gathering())
                                && statesOf(read).equals(statesOf(counting))));
    }

    private static List<PartialAggregate> statesOf(Read.Partial read) {
        return read.fragment().aggregates().stream()
                .filter(PartialAggregate::isState)
                .toList();
    }

    /** Whether a read fetches all its groups, and each is part of one of the other's. */
    private static boolean divides(Read.Partial finer, Read.Partial coarser) {
        return finer.gathering() == null
                && finer.fragment().top() == null
                && finer.fragment().outputs().containsAll(coarser.fragment().outputs());
    }

    private static Fragment grouped(Fragment rows, List<Scalar> keys, List<PartialAggregate> aggregates) {
        return new Fragment(rows.filter(), rows.steps(), keys, rows.aggregated(), aggregates, rows.having(), null);
    }

    private static Read.Partial rowsOf(Read.Partial read) {
        return new Read.Partial(
                "",
                read.table(),
                read.rate(),
                read.ranges(),
                grouped(read.fragment(), List.of(), List.of()),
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
        var _ = read.fragment()
                .map(operand -> Trees.replace(operand, part -> {
                    if (Scalars.mayFailItself(part)) {
                        risks.add(part);
                    }
                    return part;
                }));
        return risks;
    }

    private Relation redirected(Relation operator, Variables variables) {
        if (!(operator instanceof Relation.Raw leaf)
                || !(uses.get(leaf.sql()) instanceof Use(Read.Partial original, String name))) {
            return operator;
        }
        Fragment wanted = original.fragment();
        var server = (Read.Partial) requireNonNull(shared.get(name));
        Fragment served = server.fragment();
        if (served.outputs().equals(wanted.outputs()) && served.aggregates().equals(wanted.aggregates())) {
            return new Relation.Raw(name, leaf.columns());
        }
        int firstSummary = served.outputs().size() + served.totals().size();
        List<Variable> columns = Stream.concat(
                        served.results().stream().limit(firstSummary).map(Variable::type),
                        server.gathering() instanceof Gathering.Summarized all
                                ? all.summaries().stream()
                                        .flatMap(summary ->
                                                all.subsets().stream().map(_ -> summary.type()))
                                : Stream.empty())
                .map(type -> variables.create("shared", type))
                .toList();
        Stream<Integer> positions = Streams.concat(
                wanted.outputs().stream().map(served.outputs()::indexOf),
                wanted.totals().stream()
                        .map(each -> served.outputs().size() + served.totals().indexOf(each)),
                IntStream.range(firstSummary, columns.size()).boxed());
        List<Binding> bindings = Streams.zip(leaf.columns().stream(), positions.map(columns::get), Binding::new)
                .toList();
        return new Project(new Relation.Raw(name, columns), bindings);
    }
}
