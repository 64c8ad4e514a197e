package io.minitable.sql.rewrite;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Walks over expressions and relations. Unlike their own {@code map}, these enter subqueries. */
public final class Trees {
    private static final int NODE_BYTES = 100;

    private Trees() {}

    /** Whether the expression may be computed elsewhere, or twice, with the same result. */
    public static boolean isMovable(Scalar scalar) {
        return !Scalars.isVolatile(scalar) && !Scalars.contains(scalar, Subquery.class::isInstance);
    }

    public static int size(Scalar scalar) {
        return 1 + scalar.children().stream().mapToInt(Trees::size).sum();
    }

    /** The variables that the expressions take from outside. */
    public static Set<Variable> variables(List<? extends Scalar> scalars) {
        Set<Variable> found = new LinkedHashSet<>();
        scalars.forEach(scalar -> collect(scalar, found));
        return found;
    }

    public static Set<Variable> variables(Scalar scalar) {
        return variables(List.of(scalar));
    }

    private static void collect(Scalar scalar, Set<Variable> found) {
        if (scalar instanceof Variable variable) {
            found.add(variable);
        } else if (scalar instanceof Subquery subquery) {
            found.addAll(outerVariables(subquery.relation()));
        }
        scalar.children().forEach(child -> collect(child, found));
    }

    /** The variables that a correlated subquery, or the right side of a lateral join, takes from around it. */
    public static Set<Variable> outerVariables(Relation relation) {
        Set<Variable> outer = variables(relation.scalars());
        List<Relation> inputs = relation.inputs();
        inputs.forEach(input -> outer.addAll(outerVariables(input)));
        inputs.forEach(input -> input.columns().forEach(outer::remove));
        if (relation instanceof Aggregation aggregation) {
            // The arguments of grouping() are the keys.
            aggregation.keys().stream()
                    .filter(key -> !key.value().equals(key.variable()))
                    .forEach(key -> outer.remove(key.variable()));
        }
        return outer;
    }

    /** Replaces each part of an expression, from the leaves up, short of the inside of a subquery. */
    public static Scalar replace(Scalar scalar, UnaryOperator<Scalar> replacer) {
        return new UnaryOperator<Scalar>() {
            @Override
            public Scalar apply(Scalar part) {
                return replacer.apply(part.map(this));
            }
        }.apply(scalar);
    }

    /** Replaces variables by their definitions, in an expression that has no subquery. */
    public static Scalar substitute(Scalar scalar, Map<Variable, Scalar> definitions) {
        return replace(
                scalar, part -> part instanceof Variable variable ? definitions.getOrDefault(variable, part) : part);
    }

    public static Map<Variable, Scalar> definitions(List<Binding> bindings) {
        Map<Variable, Scalar> definitions = new LinkedHashMap<>();
        bindings.forEach(binding -> definitions.put(binding.variable(), binding.value()));
        return definitions;
    }

    /** Replaces the relation of each subquery in the operator's own expressions. */
    public static Relation mapSubqueries(Relation relation, UnaryOperator<Relation> mapper) {
        return relation.map(
                input -> input,
                scalar -> replace(
                        scalar,
                        part -> part instanceof Subquery subquery
                                ? subquery.withRelation(mapper.apply(subquery.relation()))
                                : part));
    }

    /** Replaces the operator's inputs and the relations of its subqueries. */
    public static Relation mapChildren(Relation relation, UnaryOperator<Relation> mapper) {
        return (hasScalar(relation, Subquery.class::isInstance) ? mapSubqueries(relation, mapper) : relation)
                .map(mapper, scalar -> scalar);
    }

    /** Replaces every operator, from the leaves up. */
    public static Relation rewrite(Relation relation, UnaryOperator<Relation> rewriter) {
        return rewriter.apply(mapChildren(relation, child -> rewrite(child, rewriter)));
    }

    /** Replaces every part of every expression. */
    public static Relation replaceAll(Relation relation, UnaryOperator<Scalar> replacer) {
        return rewrite(relation, operator -> operator.map(input -> input, scalar -> replace(scalar, replacer)));
    }

    /** The same, but if no part is replaced it gives back the very relation, so that what was cached for that is found at once. */
    @SuppressWarnings("ReferenceEquality")
    public static Relation replaceIfAny(Relation relation, UnaryOperator<Scalar> replacer) {
        boolean[] isChanged = {false};
        Relation replaced = replaceAll(relation, part -> {
            Scalar replacement = replacer.apply(part);
            isChanged[0] |= replacement != part;
            return replacement;
        });
        return isChanged[0] ? replaced : relation;
    }

    /** Whether any operator passes the test. */
    public static boolean contains(Relation relation, Predicate<Relation> test) {
        return test.test(relation)
                || relation.inputs().stream().anyMatch(input -> contains(input, test))
                || hasScalar(
                        relation, part -> part instanceof Subquery subquery && contains(subquery.relation(), test));
    }

    /** Whether the relation uses the read, or the common table, of this name. */
    public static boolean reads(Relation relation, String name) {
        return contains(
                relation,
                operator -> operator instanceof Relation.Raw leaf && leaf.sql().equals(name));
    }

    /** Every operator, from the leaves up. */
    public static List<Relation> operators(Relation relation) {
        List<Relation> operators = new ArrayList<>();
        Relation _ = rewrite(relation, operator -> {
            operators.add(operator);
            return operator;
        });
        return operators;
    }

    /** Whether any part of any expression passes the test. */
    public static boolean containsScalar(Relation relation, Predicate<Scalar> test) {
        return contains(relation, operator -> hasScalar(operator, test));
    }

    /** Whether any part of the operator's own expressions passes the test. */
    public static boolean hasScalar(Relation operator, Predicate<Scalar> test) {
        for (Scalar scalar : operator.scalars()) {
            if (Scalars.contains(scalar, test)) {
                return true;
            }
        }
        return false;
    }

    public static List<Scan> scans(Relation relation) {
        List<Scan> scans = new ArrayList<>();
        Relation _ = rewrite(relation, operator -> {
            if (operator instanceof Scan scan) {
                scans.add(scan);
            }
            return operator;
        });
        return scans;
    }

    public static <T> List<T> append(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }

    /** About the memory that some expressions take. */
    public static long heapBytes(List<Scalar> scalars) {
        long bytes = 0;
        for (Scalar scalar : scalars) {
            bytes += NODE_BYTES
                    + (scalar instanceof Scalar.Constant(String text, var _)
                            ? text.length()
                            : heapBytes(scalar.children()));
        }
        return bytes;
    }
}
