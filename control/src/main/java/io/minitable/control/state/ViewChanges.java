package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.Owner;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Makes, renames and drops views. Each view's sources exist, and no view reads itself. */
final class ViewChanges {
    private final CatalogStore store;

    ViewChanges(CatalogStore store) {
        this.store = store;
    }

    private Views views() {
        return store.catalog().views();
    }

    /** A view that is replaced keeps its owner. */
    void create(CreateView request, Optional<Owner> maker, long nowMicros) {
        ViewDescriptor view = request.getView();
        if (request.getAddedSourcesCount() > 0) {
            addSources(view, request.getAddedSourcesList());
            return;
        }
        Optional<ViewDescriptor> old = request.getReplace() ? existing(view.getName()) : Optional.empty();
        if (old.isEmpty()) {
            store.requireFreeName(view.getName());
            DefaultCalls.requireChecked(request, store.catalog());
        }
        old.ifPresent(replaced -> requireSameColumns(replaced, view));
        Set<String> above = views().withReaders(List.of(view.getName()));
        for (ViewDescriptor.Source source : view.getSourcesList()) {
            requireUnchanged(source);
            if (above.contains(source.getName())) {
                throw new SqlState("42P17").error("view \"" + view.getName() + "\" would read itself");
            }
        }
        store.requireRoomIn(view.getName(), maker.orElse(Owner.getDefaultInstance()), view);
        List<ViewDescriptor> all = new ArrayList<>(views().all());
        old.ifPresent(all::remove);
        ViewDescriptor.Builder made = new NameStarts(store)
                .started(view.toBuilder(), nowMicros)
                .setOrdinal(old.map(ViewDescriptor::getOrdinal).orElseGet(store::nextOrdinal));
        old.filter(ViewDescriptor::hasOwner)
                .map(ViewDescriptor::getOwner)
                .or(() -> maker)
                .ifPresent(made::setOwner);
        all.add(made.build());
        store.setViews(all);
    }

    /** Leaves out those that it has by now, those that are gone, and those by which it would read itself. */
    private void addSources(ViewDescriptor meant, List<ViewDescriptor.Source> sources) {
        Optional<ViewDescriptor> stored = views().named(meant.getName())
                .filter(view ->
                        view.getSql().equals(meant.getSql()) && view.getCreatedMicros() == meant.getCreatedMicros());
        if (stored.isEmpty()) {
            return;
        }
        Set<String> above = views().withReaders(List.of(meant.getName()));
        ViewDescriptor.Builder completed = stored.get().toBuilder();
        for (ViewDescriptor.Source source : sources) {
            String name = source.getName();
            if ((store.catalog().table(name).isPresent() || views().named(name).isPresent())
                    && !above.contains(name)
                    && completed.getSourcesList().stream()
                            .noneMatch(had -> had.getWrittenName().equals(source.getWrittenName()))) {
                completed.addSources(source);
            }
        }
        store.setViews(views().all().stream()
                .map(view -> view.getName().equals(meant.getName()) ? completed.build() : view)
                .toList());
    }

    private Optional<ViewDescriptor> existing(String name) {
        if (store.catalog().table(name).isPresent()) {
            throw SqlState.WRONG_OBJECT_TYPE.error("\"" + name + "\" is not a view", "It is a table.");
        }
        return views().named(name);
    }

    /** Other views know its columns by position. */
    private static void requireSameColumns(ViewDescriptor old, ViewDescriptor replacement) {
        if (replacement.getColumnsCount() < old.getColumnsCount()) {
            throw SqlState.INVALID_TABLE_DEFINITION.error("cannot drop columns from view");
        }
        for (int position = 0; position < old.getColumnsCount(); position++) {
            if (!old.getColumns(position).equals(replacement.getColumns(position))) {
                throw SqlState.INVALID_TABLE_DEFINITION.error(
                        "cannot change the name or data type of view column \""
                                + old.getColumns(position).getName() + "\"",
                        "Drop the view, and create it again.");
            }
        }
    }

    private void requireUnchanged(ViewDescriptor.Source source) {
        Catalog catalog = store.catalog();
        List<String> columns = views().named(source.getName())
                .map(view -> view.getColumnsList().stream()
                        .map(ViewDescriptor.Column::getName)
                        .toList())
                .orElseGet(() -> catalog.requireTable(source.getName()).schema().columns().stream()
                        .map(column -> column.dropped() || column.hidden() ? "" : column.name())
                        .toList());
        if (!columns.equals(source.getColumnsList())) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "\"" + source.getName() + "\" was altered meanwhile", "Run the statement again.");
        }
    }

    void drop(DropViews request) {
        List<String> names = request.getNamesList();
        for (String name : names) {
            if (existing(name).isEmpty()) {
                throw SqlState.UNDEFINED_TABLE.error("view \"" + name + "\" does not exist");
            }
            if (!request.getCascade()) {
                Views.requireUnread(
                        "view " + name,
                        views().readersOf(name).stream()
                                .filter(reader -> !names.contains(reader))
                                .toList());
            }
        }
        dropWithReaders(names);
    }

    /** Drops those of the names that are views, and every view over any of them. */
    void dropWithReaders(Collection<String> names) {
        store.setViews(views().without(names).all());
    }

    /** Renames the view, if it is one, and has the views over the table or view follow it. */
    void rename(String name, String newName, long nowMicros) {
        Views renamed = views().afterRename(name, newName);
        store.setViews(renamed.named(newName)
                .map(view -> renamed.with(new NameStarts(store)
                        .started(view.toBuilder(), nowMicros)
                        .build()))
                .orElse(renamed)
                .all());
    }
}
