package io.minitable.sql.estimate;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The question of whether the values that groups are made of repeat in their table. If they do not, as for a unique column, a
 * group's one sampled row is all that it has, and scaling it is wrong. The few groups of an answer cannot show that.
 *
 * @param keys in terms of the scan's columns
 * @param conditions on those columns, which all the query's rows have passed
 * @param isCopied whether the query may repeat a row, so that a group of one does not look it
 */
public record KeySurvey(Scan scan, List<Scalar> keys, List<Scalar> conditions, boolean isCopied) {
    /** Among many groups of a few rows, some have two sampled by luck, and lead a top list. */
    private static final long LONE_ROWS = 2;

    /** Those for the keys that are made of one sampled table's columns. Other keys only make the groups smaller. */
    static List<KeySurvey> of(Relation rows, List<Scalar> keys, boolean isCopied, Scaling scaling) {
        RowPath path = RowPath.of(rows, scaling);
        List<Scalar> values = keys.stream()
                .map(path::inline)
                .filter(value ->
                        Survey.isPlain(value) && !Trees.variables(value).isEmpty())
                .toList();
        List<KeySurvey> surveys = new ArrayList<>();
        for (Relation source : Trees.operators(rows)) {
            List<Scalar> own = values.stream()
                    .filter(value -> source.columns().containsAll(Trees.variables(value)))
                    .toList();
            if (source instanceof Scan scan
                    && !own.isEmpty()
                    && scaling.inquiry().isSampled(scan)) {
                surveys.add(new KeySurvey(scan, own, List.of(), isCopied));
                List<Scalar> conditions = path.conditions().stream()
                        .filter(condition -> Survey.isPlain(condition)
                                && !Trees.variables(condition).isEmpty()
                                && scan.columns().containsAll(Trees.variables(condition)))
                        .toList();
                if (!conditions.isEmpty()) {
                    surveys.add(new KeySurvey(scan, own, conditions, isCopied));
                }
            } else if (source instanceof SetOperation union && !own.isEmpty()) {
                for (Relation branch : union.inputs()) {
                    Map<Variable, Scalar> renamed = Trees.definitions(
                            Streams.zip(union.columns().stream(), branch.columns().stream(), Binding::new)
                                    .toList());
                    surveys.addAll(of(
                            branch,
                            own.stream()
                                    .map(key -> Trees.substitute(key, renamed))
                                    .toList(),
                            isCopied,
                            scaling));
                }
            }
        }
        return surveys;
    }

    /** The same for groups that are made of other groups. */
    static List<KeySurvey> ofMerged(Relation groups, List<Scalar> keys, boolean isCopied, Scaling scaling) {
        Map<Variable, Scalar> definitions = Trees.definitions(
                switch (groups) {
                    case Relation.Project project -> project.bindings();
                    case Aggregation aggregation -> aggregation.keys();
                    default -> List.of();
                });
        List<Scalar> below = keys.stream()
                .map(key -> Trees.substitute(key, definitions))
                .filter(Survey::isPlain)
                .toList();
        return groups.inputs().stream()
                .flatMap(input -> Stream.concat(
                        groups instanceof Aggregation ? of(input, below, isCopied, scaling).stream() : Stream.empty(),
                        ofMerged(input, below, isCopied, scaling).stream()))
                .distinct()
                .toList();
    }

    /** The same question of the keys that pass a test, if there are any. */
    Optional<KeySurvey> ofKeys(Predicate<Scalar> test) {
        return Optional.of(keys.stream().filter(test).toList())
                .filter(some -> !some.isEmpty())
                .map(some -> new KeySurvey(scan, some, conditions, isCopied));
    }

    /** Whether an answer leaves the question open, given the sampled rows of its thinnest group. It may have no group. */
    public boolean isNeeded(OptionalLong thinnest) {
        return isCopied || (conditions.isEmpty() ? thinnest.orElse(0) <= LONE_ROWS : thinnest.orElse(0) == 1);
    }

    /** One row: the number of rows with a value, of those with their own, of those with the commonest, and of all. NULL is no value. */
    public Relation query(Variables variables) {
        Scalar hasValue = Scalars.and(keys.stream()
                .map(key -> Scalars.call("not", Scalars.call("is null", key)))
                .toList());
        Binding size = variables.bind("size", Aggregates.countRows(hasValue));
        Binding all = variables.bind("all", Aggregates.countRows(null));
        Relation groups = new Aggregation(
                Conditions.filter(scan, conditions),
                keys.stream().map(key -> variables.bind("key", key)).toList(),
                List.of(),
                List.of(size, all));
        Scalar isLone = Scalars.call("=", size.variable(), new Constant(1L, SqlType.BIGINT));
        return new Aggregation(
                groups,
                List.of(),
                List.of(),
                List.of(
                        variables.bind("rows", Aggregates.call("sum", null, SqlType.BIGINT, size.variable())),
                        variables.bind("lone", Aggregates.countRows(isLone)),
                        variables.bind("commonest", Scalars.aggregate("max", size.variable())),
                        variables.bind("surveyed", Aggregates.call("sum", null, SqlType.BIGINT, all.variable()))));
    }

    /**
     * Whether the groups were wrongly scaled. If the answer shows a lone one, it is enough that nearly all rows are alone, apart
     * from one value that may stand for none. Otherwise all must be.
     *
     * @param share of the query's sample which was surveyed. A row finds its twin that much more rarely.
     */
    public static boolean findsLoneRows(@Nullable Object[] row, double share, OptionalLong thinnest) {
        double[] counts = countsIn(row);
        double lone = counts[1];
        if (thinnest.orElse(Long.MAX_VALUE) > LONE_ROWS) {
            return lone == counts[0] && lone >= ThinGroups.ROWS;
        }
        double others = Math.max(lone, counts[0] - counts[2]);
        // A few rows beside the commonest value are only rare, and in a tiny sample all values may differ.
        double rows = others < ThinGroups.ROWS ? counts[3] : others;
        return lone >= ThinGroups.ROWS && LoneKeys.areMost(rows - (rows - lone) / share, rows);
    }

    /** The same, for this survey. A narrow filter thins out any groups, so among the rows that it passes no value may repeat. */
    public boolean refutes(@Nullable Object[] row, double share, OptionalLong thinnest) {
        double[] counts = countsIn(row);
        return conditions.isEmpty()
                ? findsLoneRows(row, share, thinnest)
                : counts[1] == counts[0] && counts[1] * share >= 2 * ThinGroups.ROWS;
    }

    private static double[] countsIn(@Nullable Object[] row) {
        return Stream.of(row)
                .mapToDouble(count -> count instanceof Number number ? number.doubleValue() : 0)
                .toArray();
    }
}
