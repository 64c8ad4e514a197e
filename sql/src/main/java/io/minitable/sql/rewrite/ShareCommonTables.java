package io.minitable.sql.rewrite;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets one copy of a common table supply the rows of all its {@linkplain CommonUse uses}.
 *
 * <pre>
 * Join(use of a, use of a')  →  With[common_1 = a](Join(common_1, common_1))
 * </pre>
 */
public final class ShareCommonTables {
    /** The name of the last column of estimated groups, which counts their sampled rows. */
    private static final String SUPPORT = "support";

    private final Function<Scan, ?> origins;
    private int names;

    /** @param origins says what a scan reads. Copies that read different samples are different tables. */
    public ShareCommonTables(Function<Scan, ?> origins) {
        this.origins = origins;
    }

    /** A table is shared before those that it uses, so that their definitions end up around its own. */
    public Relation apply(Relation query) {
        Relation shared = query;
        for (List<CommonUse> uses = CommonUse.allIn(shared); !uses.isEmpty(); uses = CommonUse.allIn(shared)) {
            Set<Integer> inner = new HashSet<>();
            uses.forEach(use -> CommonUse.allIn(use.rows()).forEach(each -> inner.add(each.table())));
            int table = uses.stream()
                    .map(CommonUse::table)
                    .filter(each -> !inner.contains(each))
                    .findFirst()
                    .orElseThrow();
            shared = share(
                    shared,
                    Collections.max(
                            uses.stream().filter(use -> use.table() == table).toList(),
                            Comparator.comparingInt(use -> use.rows().columns().size())));
        }
        return shared;
    }

    private Relation share(Relation query, CommonUse supplier) {
        List<Variable> supplied = columnsOf(supplier);
        Predicate<CommonUse> isServed = use -> use.equals(supplier)
                || (use.table() == supplier.table()
                        && portable(use).size() == use.rows().columns().size()
                        && types(portable(use)).equals(types(portable(supplier)))
                        && originsOf(use).equals(originsOf(supplier)));
        if (dependsOnWith(supplier.rows(), query)) {
            // It reads the last round of a recursion, which PostgreSQL lets only one use do.
            return replace(query, supplier::equals, CommonUse::rows);
        }
        Set<Scalar> mentioned = new HashSet<>();
        Relation _ = Trees.replaceAll(
                replace(query, isServed, use -> new Relation.Values(columnsOf(use), List.of())), part -> {
                    if (part instanceof Variable) {
                        mentioned.add(part);
                    }
                    return part;
                });
        List<List<Variable>> served = CommonUse.allIn(query).stream()
                .filter(isServed)
                .map(ShareCommonTables::columnsOf)
                .toList();
        List<Integer> positions = IntStream.range(0, supplied.size())
                .filter(i -> i == 0
                        || served.stream()
                                .anyMatch(columns -> i < columns.size() && mentioned.contains(columns.get(i))))
                .boxed()
                .toList();
        String name = "common_" + ++names;
        Relation body = replace(query, isServed, use -> new Relation.Raw(name, picked(columnsOf(use), positions)));
        return defined(body, name, new Project(supplier.rows(), Binding.passThrough(picked(supplied, positions))));
    }

    private static List<Variable> picked(List<Variable> columns, List<Integer> positions) {
        return positions.stream()
                .filter(i -> i < columns.size())
                .map(columns::get)
                .toList();
    }

    private static List<SqlType> types(List<Variable> columns) {
        return columns.stream().map(Variable::type).toList();
    }

    private List<?> originsOf(CommonUse use) {
        return Trees.scans(use.rows()).stream().map(origins).distinct().toList();
    }

    /** The columns that mean the same in every copy. A copy may have others too, for the bounds that its user asks for. */
    private static List<Variable> portable(CommonUse use) {
        List<Variable> all = use.rows().columns();
        List<Variable> columns = new ArrayList<>(all.subList(0, use.width()));
        use.recipes().forEach(digits -> columns.add(digits.recipe()));
        all.stream()
                .skip(use.width())
                .filter(column -> column.name().equals(SUPPORT))
                .forEach(columns::add);
        return columns;
    }

    private static List<Variable> columnsOf(CommonUse use) {
        return Stream.concat(portable(use).stream(), use.rows().columns().stream())
                .distinct()
                .toList();
    }

    private static Relation replace(
            Relation query, Predicate<CommonUse> test, Function<CommonUse, Relation> replacement) {
        return Trees.rewrite(
                query,
                operator -> CommonUse.at(operator).filter(test).map(replacement).orElse(operator));
    }

    /** Whether the rows read a table that some {@code WITH} of the query defines around them. */
    public static boolean dependsOnWith(Relation rows, Relation query) {
        Set<String> outer = namesIn(query);
        outer.removeAll(namesIn(rows));
        return outer.stream().anyMatch(name -> Trees.reads(rows, name));
    }

    private static Set<String> namesIn(Relation relation) {
        Set<String> names = new HashSet<>();
        for (Relation operator : Trees.operators(relation)) {
            if (operator instanceof With with) {
                names.add(with.name());
            } else if (operator instanceof Relation.Recursion recursion) {
                names.add(recursion.name());
            }
        }
        return names;
    }

    /** Puts the definition as far out as the columns of outer queries that it uses allow. */
    private static Relation defined(Relation body, String name, Relation definition) {
        if (!Trees.reads(body, name)) {
            return body;
        }
        Set<Variable> outer = Trees.outerVariables(definition);
        boolean makesOuter = Trees.contains(body, operator -> !Collections.disjoint(operator.columns(), outer));
        return makesOuter
                ? Trees.mapChildren(body, child -> defined(child, name, definition))
                : new With(name, definition, body);
    }
}
