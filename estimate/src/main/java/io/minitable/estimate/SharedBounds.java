package io.minitable.estimate;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Streams;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Makes bounds columns of a common table, where it has several uses and some ask for them. Each use would otherwise add its own to its copy,
 * and no one copy could supply the rows of all.
 */
final class SharedBounds {
    private static final String PRODUCTS = "minitable_products";
    private static final String IS_POSITIVE = "minitable_is_positive";

    /** @param ofPairs the columns with the products of each two estimates of this use */
    private record SharedNoise(Variable column, Scalar isPositiveTotal, Map<Set<Variable>, Variable> ofPairs)
            implements Term.Noise {
        @Override
        public Optional<Scalar> products(Term.Noise other) {
            return other instanceof SharedNoise shared
                    ? Optional.ofNullable(ofPairs.get(pairOf(column, shared.column)))
                    : Optional.empty();
        }
    }

    /** A column of a common table, in all its uses. */
    record Place(int table, int position) {}

    /** That column in one use, which is known by its first column. */
    private record Bounded(Place place, Variable use, Term term) {}

    private final Map<Variable, Bounded> columns = new HashMap<>();
    private final Set<Bounded> asked = new HashSet<>();
    private final Relation query;

    /** Gives bounds to the estimates in these places. */
    SharedBounds(Relation query, Predicate<Place> isWanted, Variables variables) {
        var estimated = new EstimatedColumns(query);
        this.query = Trees.rewrite(
                query,
                operator -> CommonUse.at(operator)
                        .map(use -> extended(use, isWanted, estimated, variables))
                        .orElse(operator));
    }

    /** The bounds of an expression are found from those of its operands, so it is they that are shared. */
    private Relation extended(
            CommonUse use, Predicate<Place> isWanted, EstimatedColumns estimated, Variables variables) {
        List<Variable> own = use.rows().columns();
        if (use.rows() instanceof Project project && project.scalars().stream().allMatch(Trees::isMovable)) {
            var operands = new CommonUse(use.table(), project.input().columns().size(), List.of(), project.input());
            Relation below = extended(operands, isWanted, estimated, variables);
            return below.equals(operands.marked()) ? use.marked() : new Project(below, project.bindings());
        }
        // Inside the table a column has no shared bounds yet, so it leaves under another name.
        List<Binding> all = new ArrayList<>(own.stream()
                .map(column -> variables.bind(column.name(), column))
                .toList());
        List<Variable> aliases = Binding.variables(all);
        Function<Scalar, Variable> added = value -> {
            all.add(variables.bind("bound", value));
            return all.getLast().variable();
        };
        Map<Set<Variable>, Variable> products = new HashMap<>();
        List<Variable> estimates = new ArrayList<>();
        for (int i = 0; i < own.size(); i++) {
            Variable column = own.get(i);
            var place = new Place(use.table(), i);
            if (isWanted.test(place) && estimated.isEstimate(column)) {
                estimates.add(column);
                estimates.forEach(other -> products.put(
                        pairOf(column, other),
                        added.apply(new Call(PRODUCTS, List.of(column, other), SqlType.DOUBLE))));
                var term = new Term(
                        aliases.get(i),
                        added.apply(BoundExpressions.call(Side.LOW, column)),
                        added.apply(BoundExpressions.call(Side.HIGH, column)),
                        new SharedNoise(
                                column, added.apply(new Call(IS_POSITIVE, List.of(column), SqlType.DOUBLE)), products));
                columns.put(aliases.get(i), new Bounded(place, own.getFirst(), term));
            }
        }
        return all.size() == own.size()
                ? use.marked()
                : new Project(
                        new CommonUse(use.table(), all.size(), List.of(), new Project(use.rows(), all)).marked(),
                        Streams.zip(own.stream(), aliases.stream(), Binding::new)
                                .toList());
    }

    private static Set<Variable> pairOf(Variable one, Variable other) {
        return Set.copyOf(List.of(one, other));
    }

    /** The value of a column that was added for a term's noise. Products that are not known are NaN, and such squares zero. */
    static Scalar filled(Scalar part, BoundArithmetic arithmetic) {
        if (!(part instanceof Call call && Set.of(PRODUCTS, IS_POSITIVE).contains(call.name()))) {
            return part;
        }
        Term one = arithmetic.named(call.arguments().getFirst());
        Term other = arithmetic.named(call.arguments().getLast());
        return call.name().equals(IS_POSITIVE)
                ? one.isPositiveTotal()
                : one.products(other).orElse(Numbers.real(one.equals(other) ? 0 : Double.NaN));
    }

    Relation query() {
        return query;
    }

    /** Whether the operator is a use whose estimates come with their bounds. */
    boolean supplies(Relation operator) {
        return CommonUse.at(operator).isPresent() && operator.columns().stream().anyMatch(columns::containsKey);
    }

    Optional<Term> termOf(Variable column) {
        Optional<Bounded> bounded = Optional.ofNullable(columns.get(column));
        bounded.ifPresent(asked::add);
        return bounded.map(Bounded::term);
    }

    /** The places whose bounds were taken, in the tables that have several uses. */
    Set<Place> askedOfSharedTables() {
        return asked.stream()
                .filter(one -> columns.values().stream()
                        .anyMatch(other -> other.place.table == one.place.table && !other.use.equals(one.use)))
                .map(Bounded::place)
                .collect(toSet());
    }
}
