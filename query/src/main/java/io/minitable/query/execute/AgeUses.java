package io.minitable.query.execute;

import com.google.common.cache.CacheBuilder;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a final query uses {@code minitable_age_ms()} and {@code minitable_stale()}.
 *
 * @param columns the result's columns that are made of nothing but those and constants, by position. They can be computed
 *     as the rows are sent.
 * @param needed the functions that have other uses too, and so must have values before the query is run
 */
record AgeUses(Map<Integer, Scalar> columns, Set<String> needed) {
    static final String AGE = "minitable_age_ms";
    static final String STALE = "minitable_stale";

    /** Nested queries could double an expression at each level. */
    private static final int MAX_SIZE = 1_000;

    /** A kept plan comes back with the same tree, so these are found by its identity. */
    private static final Map<Relation, AgeUses> KNOWN = CacheBuilder.newBuilder()
            .weakKeys()
            .maximumSize(20_000)
            .<Relation, AgeUses>build()
            .asMap();

    static AgeUses in(Relation query) {
        AgeUses uses = KNOWN.get(query);
        if (uses == null) {
            uses = find(query);
            KNOWN.put(query, uses);
        }
        return uses;
    }

    private static AgeUses find(Relation query) {
        var uses = new AgeUses(new LinkedHashMap<>(), new HashSet<>());
        Map<Variable, Scalar> made = uses.follow(query);
        for (int i = 0; i < query.columns().size(); i++) {
            Scalar value = made.get(query.columns().get(i));
            if (value != null) {
                uses.columns.put(i, value);
            }
        }
        return uses;
    }

    /** The definitions of such columns of the relation. */
    private Map<Variable, Scalar> follow(Relation relation) {
        if (!(relation instanceof Project
                || relation instanceof Filter
                || relation instanceof Sort
                || relation instanceof Limit)) {
            needed.addAll(functionsIn(relation));
            return Map.of();
        }
        Map<Variable, Scalar> below = follow(relation.inputs().getFirst());
        if (!(relation instanceof Project project)) {
            relation.scalars().forEach(scalar -> need(scalar, below));
            return below;
        }
        Map<Variable, Scalar> made = new HashMap<>();
        for (Binding column : project.bindings()) {
            Scalar value = Trees.substitute(column.value(), below);
            if (!Trees.variables(value).isEmpty() || !Trees.isMovable(value) || Trees.size(value) > MAX_SIZE) {
                need(column.value(), below);
            } else if (!functionsIn(rowOf(List.of(value))).isEmpty()) {
                made.put(column.variable(), value);
            }
        }
        return made;
    }

    private void need(Scalar value, Map<Variable, Scalar> definitions) {
        List<Scalar> used = Trees.variables(value).stream()
                .map(column -> definitions.getOrDefault(column, column))
                .toList();
        needed.addAll(functionsIn(rowOf(Trees.append(used, value))));
    }

    private static List<String> functionsIn(Relation relation) {
        return Stream.of(AGE, STALE)
                .filter(name -> Trees.containsScalar(
                        relation,
                        part -> part instanceof Call call && call.name().equals(name)))
                .toList();
    }

    /** A query for the values of the {@link #columns}, in their order. */
    Relation columnsQuery() {
        return rowOf(List.copyOf(columns.values()));
    }

    private static Relation rowOf(List<Scalar> values) {
        return new Project(
                Values.ONE_ROW,
                IntStream.range(0, values.size())
                        .mapToObj(i ->
                                new Binding(new Variable(i, "age", values.get(i).type()), values.get(i)))
                        .toList());
    }
}
