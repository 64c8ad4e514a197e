package io.minitable.gateway.backup;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.parse.Parser;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The users' functions that restored defaults may call. A default is stored as text, and calls whatever has that name in its cluster. So
 * the restore brings those that are missing and could take no call from a present one, and lets no stranger's stand in. It goes by names, with all their overloads.
 */
final class FunctionsOfDefaults {
    private final Map<String, ViewDescriptor> saved;
    private final List<TableDescriptor> tables;
    private final Set<String> calledNames;

    /** @param definitions the tables to restore and all the backup's views and functions, with their owners in this cluster */
    FunctionsOfDefaults(CatalogState definitions) {
        saved = Maps.uniqueIndex(definitions.getViewsList(), ViewDescriptor::getName);
        tables = definitions.getTablesList();
        calledNames = columns().flatMap(FunctionsOfDefaults::namesCalledBy).collect(toSet());
    }

    private Stream<Column> columns() {
        return tables.stream()
                .flatMap(table -> Messages.schema(table.getSchema()).columns().stream())
                .filter(column -> !column.dropped());
    }

    private static Stream<String> namesCalledBy(Column column) {
        return Optional.ofNullable(column.defaultSql()).stream().flatMap(sql -> Parser.calledNames(sql).stream());
    }

    /** Whether a default may have called this very overload. */
    private boolean mayBeChosen(ViewDescriptor function) {
        var then = new SavedFunctions(saved.values());
        return columns()
                .filter(column ->
                        namesCalledBy(column).anyMatch(function.getFunction().getName()::equals))
                .anyMatch(column -> then.mayBeCalledBy(column, function));
    }

    private boolean isCalled(ViewDescriptor function) {
        return calledNames.contains(function.getFunction().getName());
    }

    /** What the defaults reach in the backup. A function that the cluster has is not followed, as it has all that it needs. */
    private Set<String> neededIn(Catalog catalog) {
        Traverser<String> calls = Traverser.forGraph(name -> Stream.ofNullable(saved.get(name))
                .filter(_ -> catalog.views().named(name).isEmpty())
                .flatMap(function -> function.getSourcesList().stream())
                .map(ViewDescriptor.Source::getName)
                .toList());
        return ImmutableSet.copyOf(calls.breadthFirst(saved.values().stream()
                .filter(function ->
                        isCalled(function) && rivalOf(function, catalog).isEmpty())
                .map(ViewDescriptor::getName)
                .toList()));
    }

    /** Those that a table has to bring if it is restored alone. */
    List<ViewDescriptor> missingFrom(Catalog catalog) {
        Set<String> needed = neededIn(catalog);
        List<ViewDescriptor> missing = saved.values().stream()
                .filter(each -> each.hasFunction()
                        && needed.contains(each.getName())
                        && catalog.views().named(each.getName()).isEmpty())
                .toList();
        for (ViewDescriptor function : missing) {
            requireNoRelation(function);
            requireNoRivalOfItsCalls(function, catalog);
        }
        saved.values().stream()
                .filter(each ->
                        isCalled(each) && catalog.views().named(each.getName()).isEmpty())
                .forEach(each -> requireNoSibling(each, catalog));
        return missing;
    }

    /** An overload that stood beside it in the backup is no successor. To bring the function or to leave it out would each give some calls another meaning. */
    private void requireNoSibling(ViewDescriptor function, Catalog catalog) {
        for (ViewDescriptor present : catalog.views().overloadedBy(function)) {
            if (saved.containsKey(present.getName()) && mayBeChosen(function)) {
                throw SqlState.UNDEFINED_FUNCTION.error(
                        "a default may need function %s, which cannot be restored, as it could take calls from %s"
                                .formatted(function.getName(), present.getName()),
                        "Create " + function.getName() + " first, or drop the other.");
            }
        }
    }

    private void requireNoRelation(ViewDescriptor function) {
        for (ViewDescriptor.Source source : function.getSourcesList()) {
            if (!saved.getOrDefault(source.getName(), ViewDescriptor.getDefaultInstance())
                    .hasFunction()) {
                throw SqlState.UNDEFINED_FUNCTION.error(
                        "a default needs function %s, which cannot be restored alone, as it names \"%s\""
                                .formatted(function.getName(), source.getName()),
                        "Create that function first, or restore the whole backup.");
            }
        }
    }

    /** A function that the cluster has, and whose calls this other one could take. */
    private static Optional<ViewDescriptor> rivalOf(ViewDescriptor function, Catalog catalog) {
        return catalog.views().overloadedBy(function).stream().findFirst();
    }

    /** A default can call the rival instead, but a function is bound to what it calls. */
    private void requireNoRivalOfItsCalls(ViewDescriptor function, Catalog catalog) {
        for (ViewDescriptor.Source source : function.getSourcesList()) {
            Optional<ViewDescriptor> rival = Optional.ofNullable(saved.get(source.getName()))
                    .filter(called -> catalog.views().named(called.getName()).isEmpty())
                    .flatMap(called -> rivalOf(called, catalog));
            if (rival.isPresent()) {
                throw SqlState.UNDEFINED_FUNCTION.error(
                        "a default needs function %s, which cannot be restored, as its %s could take calls from %s"
                                .formatted(
                                        function.getName(),
                                        source.getName(),
                                        rival.get().getName()),
                        "Create " + function.getName() + " first.");
            }
        }
    }

    private static boolean areRivals(ViewDescriptor one, ViewDescriptor other) {
        return one.getFunction().getName().equals(other.getFunction().getName())
                && one.getFunction().getParametersCount() == other.getFunction().getParametersCount();
    }

    /** Fails with 42723 if a stranger's function could take a call. Tells of any other that differs from the backup's. */
    void compareWith(Catalog catalog, Consumer<String> notices) {
        Set<String> needed = neededIn(catalog);
        for (ViewDescriptor present : catalog.views().all()) {
            if (!present.hasFunction() || !(isCalled(present) || needed.contains(present.getName()))) {
                continue;
            }
            if (isStrangers(present)) {
                throw new SqlState("42723")
                        .error(
                                "function %s of role \"%s\" could take a call in a restored default"
                                        .formatted(
                                                present.getName(),
                                                present.getOwner().getName()),
                                "Drop that function first.");
            }
            ViewDescriptor former = saved.getOrDefault(present.getName(), ViewDescriptor.getDefaultInstance());
            if (!former.getSql().equals(present.getSql())
                    || !former.getFunction().equals(present.getFunction())) {
                notices.accept("a restored default may call function " + present.getName()
                        + ", which is not as in the backup");
            }
        }
    }

    /** Whether its owner had no say in the defaults. An admin's function has no owner. */
    private boolean isStrangers(ViewDescriptor present) {
        return present.hasOwner()
                && !tables.stream().allMatch(table -> table.getOwner().equals(present.getOwner()))
                && saved.values().stream()
                        .noneMatch(former ->
                                areRivals(former, present) && former.getOwner().equals(present.getOwner()));
    }
}
