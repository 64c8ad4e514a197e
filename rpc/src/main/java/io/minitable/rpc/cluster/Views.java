package io.minitable.rpc.cluster;

import io.minitable.core.SqlState;
import io.minitable.protocol.MeantViews;
import io.minitable.protocol.ViewDescriptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The views of one catalog, and what each depends on. Immutable. */
public final class Views {
    private final Map<String, ViewDescriptor> byName = new LinkedHashMap<>();

    Views(List<ViewDescriptor> views) {
        views.forEach(view -> byName.put(view.getName(), view));
    }

    public List<ViewDescriptor> functionsNamed(String name) {
        return byName.values().stream()
                .filter(each -> each.getFunction().getName().equals(name))
                .toList();
    }

    /** The functions of its name and number of parameters, whose calls it could take. */
    public List<ViewDescriptor> overloadedBy(ViewDescriptor function) {
        return functionsNamed(function.getFunction().getName()).stream()
                .filter(each -> each.getFunction().getParametersCount()
                        == function.getFunction().getParametersCount())
                .toList();
    }

    /** With the functions, which are kept among them. */
    public Collection<ViewDescriptor> all() {
        return Collections.unmodifiableCollection(byName.values());
    }

    public Optional<ViewDescriptor> named(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** What a view keeps until it is renamed or replaced, and no other view has. */
    public static MeantViews.View identityOf(ViewDescriptor view) {
        return MeantViews.View.newBuilder()
                .setName(view.getName())
                .setOrdinal(view.getOrdinal())
                .setCreatedMicros(view.getCreatedMicros())
                .build();
    }

    public boolean has(MeantViews.View identity) {
        return named(identity.getName())
                .map(Views::identityOf)
                .filter(identity::equals)
                .isPresent();
    }

    /** Those of these views that have been dropped, renamed or replaced in the later ones. */
    public List<MeantViews.View> endedIn(Views later) {
        return byName.values().stream()
                .map(Views::identityOf)
                .filter(view -> !later.has(view))
                .toList();
    }

    /** The names of the views that name the table or view. */
    public List<String> readersOf(String relation) {
        return readers(source -> source.getName().equals(relation));
    }

    /** The names of the views that use the column at a position. */
    public List<String> readersOf(String table, int position) {
        return readers(source ->
                source.getName().equals(table) && source.getReadColumnsList().contains(position));
    }

    private List<String> readers(Predicate<ViewDescriptor.Source> wanted) {
        return byName.values().stream()
                .filter(view -> view.getSourcesList().stream().anyMatch(wanted))
                .map(ViewDescriptor::getName)
                .toList();
    }

    /** These names, and those of the views over them at any depth. */
    public Set<String> withReaders(Collection<String> names) {
        Set<String> found = new LinkedHashSet<>(names);
        for (Deque<String> next = new ArrayDeque<>(found); !next.isEmpty(); ) {
            readersOf(next.removeFirst()).stream().filter(found::add).forEach(next::add);
        }
        return found;
    }

    /** These and another, which replaces any of its name. */
    public Views with(ViewDescriptor view) {
        List<ViewDescriptor> all = new ArrayList<>(byName.values());
        all.add(view);
        return new Views(all);
    }

    /** All the views but those of these names, and those over any of them. */
    public Views without(Collection<String> names) {
        Set<String> dropped = withReaders(names);
        return new Views(byName.values().stream()
                .filter(view -> !dropped.contains(view.getName()))
                .toList());
    }

    /** All the views once a table or a view has been renamed. Those over it follow it. */
    public Views afterRename(String name, String newName) {
        List<ViewDescriptor> renamed = new ArrayList<>();
        for (ViewDescriptor view : byName.values()) {
            ViewDescriptor.Builder next =
                    view.toBuilder().setName(view.getName().equals(name) ? newName : view.getName());
            next.getSourcesBuilderList().stream()
                    .filter(source -> source.getName().equals(name))
                    .forEach(source -> source.setName(newName));
            renamed.add(next.build());
        }
        return new Views(renamed);
    }

    /** Refuses to drop something, such as {@code table docs}, that these views read. */
    public static void requireUnread(String what, List<String> readers) {
        if (!readers.isEmpty()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "cannot drop " + what + " because other objects depend on it: view "
                            + String.join(", view ", readers),
                    "Use DROP ... CASCADE to drop the dependent objects too.");
        }
    }
}
