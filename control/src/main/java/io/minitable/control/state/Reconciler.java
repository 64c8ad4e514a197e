package io.minitable.control.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.minitable.core.Sample;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the roles, views, settings and sample rates of two histories, so that each keeps what only it has changed.
 *
 * @param own the controllers' catalog before the recall
 */
record Reconciler(Catalog own, Catalog remembered, Divergence divergence) {
    /** By name. */
    List<SqlRole> roles() {
        Map<String, SqlRole> ours = Maps.uniqueIndex(own.state().getRolesList(), SqlRole::getName);
        Map<String, SqlRole> theirs = Maps.uniqueIndex(remembered.state().getRolesList(), SqlRole::getName);
        return new TreeSet<>(Sets.union(ours.keySet(), theirs.keySet()))
                .stream()
                        .flatMap(name -> role(name, ours.get(name), theirs.get(name)).stream())
                        .toList();
    }

    private Optional<SqlRole> role(String name, @Nullable SqlRole ours, @Nullable SqlRole theirs) {
        boolean isReplaced = divergence.takesTheirs(Subjects.role(name));
        if (ours == null || theirs == null) {
            return Optional.ofNullable(isReplaced ? theirs : ours);
        }
        if (ours.getId() != theirs.getId()) {
            return Optional.of(
                    isReplaced ? theirs.toBuilder().setKind(kind(ours, theirs)).build() : ours);
        }
        SqlRole.Builder role = ours.toBuilder().setKind(kind(ours, theirs));
        if (divergence.takesTheirs(Subjects.password(name))) {
            role.setScramVerifier(theirs.getScramVerifier());
        }
        if (divergence.takesTheirs(Subjects.connectionLimit(name))) {
            role.clearConnectionLimit();
            if (theirs.hasConnectionLimit()) {
                role.setConnectionLimit(theirs.getConnectionLimit());
            }
        }
        for (String setting : Sets.union(
                ours.getSettingsMap().keySet(), theirs.getSettingsMap().keySet())) {
            if (divergence.takesTheirs(Subjects.setting(name, setting))) {
                role.removeSettings(setting).putAllSettings(Maps.filterKeys(theirs.getSettingsMap(), setting::equals));
            }
        }
        return Optional.of(role.build());
    }

    /** A right that either history has taken away stays away. */
    private SqlRole.Kind kind(SqlRole ours, SqlRole theirs) {
        long subject = Subjects.kind(ours.getName());
        if (!divergence.theirs().contains(subject) && ours.getId() == theirs.getId()) {
            return ours.getKind();
        }
        return divergence.own().contains(subject)
                ? Comparators.min(ours.getKind(), theirs.getKind())
                : theirs.getKind();
    }

    /** What {@code ALTER SYSTEM} has set, by name. */
    Map<String, String> settings() {
        Predicate<String> takesTheirs = name -> divergence.takesTheirs(Subjects.systemSetting(name));
        Map<String, String> settings = new TreeMap<>(own.state().getSettingsMap());
        settings.keySet().removeIf(takesTheirs);
        settings.putAll(Maps.filterKeys(remembered.state().getSettingsMap(), takesTheirs::test));
        return settings;
    }

    /** The table with the rates that it is to have. If they are too many, some of the remembered ones are left out. */
    TableDescriptor withRates(TableDescriptor ours, TableDescriptor theirs) {
        List<Sample> remembered = Messages.samples(theirs);
        List<Sample> samples = Stream.concat(
                        Messages.samples(ours).stream()
                                .filter(sample -> remembered.contains(sample) || !takes(ours, sample)),
                        remembered.stream().filter(sample -> takes(ours, sample)))
                .distinct()
                .limit(SampleBands.MAX_SAMPLES)
                .toList();
        return Messages.withSamples(ours, samples).toBuilder()
                .setSamplesVersion(Math.max(ours.getSamplesVersion(), theirs.getSamplesVersion()))
                .build();
    }

    private boolean takes(TableDescriptor table, Sample sample) {
        return divergence.takesTheirs(Subjects.sample(table.getId(), sample));
    }

    /**
     * By name. A view is left out if a table has its name, or if it would not read what it read in its own history.
     *
     * @param present the catalog with its tables recalled
     */
    Collection<ViewDescriptor> views(Catalog present, LongSupplier ordinals) {
        List<ViewDescriptor> waiting = new ArrayList<>();
        own.views().all().stream().filter(view -> !takesView(view)).forEach(waiting::add);
        for (ViewDescriptor view : remembered.views().all()) {
            if (takesView(view)) {
                long ordinal = own.views()
                        .named(view.getName())
                        .map(ViewDescriptor::getOrdinal)
                        .orElseGet(ordinals::getAsLong);
                waiting.add(view.toBuilder().setOrdinal(ordinal).build());
            }
        }
        waiting.removeIf(view -> present.table(view.getName()).isPresent());
        Map<String, ViewDescriptor> chosen = Maps.uniqueIndex(waiting, ViewDescriptor::getName);
        Map<String, ViewDescriptor> sound = new TreeMap<>();
        // Views that would read each other wait for ever.
        for (int before = -1; before < sound.size(); ) {
            before = sound.size();
            waiting.removeIf(view -> sound.containsKey(view.getName()));
            waiting.forEach(
                    view -> bound(view, present, chosen, sound).ifPresent(bound -> sound.put(view.getName(), bound)));
        }
        return sound.values();
    }

    /** The views that were to be kept or taken over, and are not among these. */
    List<ViewDescriptor> viewsBesides(Collection<ViewDescriptor> sound) {
        Set<String> names = sound.stream().map(ViewDescriptor::getName).collect(toSet());
        return Stream.concat(
                        own.views().all().stream().filter(view -> !takesView(view)),
                        remembered.views().all().stream().filter(this::takesView))
                .filter(view -> !names.contains(view.getName()))
                .toList();
    }

    private boolean takesView(ViewDescriptor view) {
        return divergence.takesTheirs(Subjects.view(view.getName()));
    }

    /** The view with its tables under their present names. One that is out of service keeps its name, unless another has that. */
    private Optional<ViewDescriptor> bound(
            ViewDescriptor view,
            Catalog present,
            Map<String, ViewDescriptor> chosen,
            Map<String, ViewDescriptor> sound) {
        Catalog origin = takesView(view) ? remembered : own;
        ViewDescriptor.Builder bound = view.toBuilder();
        for (ViewDescriptor.Source.Builder source : bound.getSourcesBuilderList()) {
            String name = source.getName();
            Optional<ViewDescriptor> read = origin.views().named(name);
            Optional<Catalog.Table> table = origin.table(name).flatMap(found -> present.table(found.id()));
            if (table.isPresent()) {
                source.setName(table.get().name());
            } else if (read.isPresent()
                    ? !hasColumnsOf(sound.get(name), read.get())
                    : present.table(name).isPresent() || chosen.containsKey(name)) {
                return Optional.empty();
            }
        }
        return Optional.of(bound.build());
    }

    private static boolean hasColumnsOf(@Nullable ViewDescriptor view, ViewDescriptor read) {
        return view != null
                && view.getColumnsList().stream()
                        .limit(read.getColumnsCount())
                        .toList()
                        .equals(read.getColumnsList());
    }
}
