package io.minitable.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.minitable.core.Sample;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Names the things that two histories can change apart from each other. Catalogs store these numbers, so they never change. */
final class Subjects {
    /** {@code lastVersion} gives a version of a catalog after which no subject of this sort has changed in it. */
    private record Fact(String name, Object value, ToLongFunction<CatalogState> lastVersion) {}

    /** A subject that two catalogs have with other values, or that only one has. The name is for people. */
    record Difference(
            long subject,
            String name,
            @Nullable Object ours,
            @Nullable Object theirs,
            ToLongFunction<CatalogState> lastVersion) {
        long changedThrough(CatalogState catalog) {
            return lastVersion.applyAsLong(catalog);
        }

        /** It never shows a password's verifier. */
        String describeTheirs() {
            return switch (theirs) {
                case null -> "absent";
                case ViewDescriptor view -> view.getSql();
                case SqlRole.Kind kind -> kind.name().toLowerCase(Locale.ROOT);
                case String setting -> setting;
                case Integer limit -> limit.toString();
                default -> ours == null ? "present" : "another";
            };
        }
    }

    private Subjects() {}

    static long end(long tableId) {
        return of("end", Long.toString(tableId));
    }

    static long sample(long tableId, Sample sample) {
        String by = sample.by().columns().stream().map(column -> " " + column).collect(Collectors.joining());
        return of("rate", Long.toString(tableId), sample.rate() + by);
    }

    static long view(String name) {
        return of("view", name);
    }

    /** Whether a role has the name, and which. */
    static long role(String name) {
        return of("role", name);
    }

    static long kind(String role) {
        return of("kind", role);
    }

    static long password(String role) {
        return of("password", role);
    }

    static long connectionLimit(String role) {
        return of("limit", role);
    }

    static long setting(String role, String name) {
        return of("setting", role, name);
    }

    static long systemSetting(String name) {
        return of("system", name);
    }

    private static long of(String... parts) {
        return Hashing.farmHashFingerprint64()
                .hashString(String.join("\0", parts), UTF_8)
                .asLong();
    }

    /** What a user's command has changed, or found as it should be: a forgotten history may have granted what a REVOKE missed. */
    static SortedSet<Long> changedBy(ControlCommand command, Catalog before, Catalog after) {
        SortedSet<Long> changed = new TreeSet<>();
        differences(before, after).forEach(difference -> changed.add(difference.subject()));
        before.tables().stream()
                .filter(table -> after.table(table.id()).isEmpty())
                .forEach(table -> changed.add(end(table.id())));
        if (command.hasDiscardTable()) {
            changed.add(end(command.getDiscardTable().getTableId()));
        }
        CatalogChange change = command.getChangeCatalog().getChange();
        if (change.hasCreateSample()) {
            SampleOfTable sample = change.getCreateSample();
            changed.add(sample(after.requireTable(sample.getTable()).id(), SampleBands.named(sample, after)));
        }
        EditRole edit = change.getEditRole();
        if (edit.hasRevoke() || edit.hasKind()) {
            changed.add(kind(edit.getName()));
        }
        if (edit.hasConnectionLimit()) {
            changed.add(connectionLimit(edit.getName()));
        }
        edit.getSettingsMap().keySet().forEach(name -> changed.add(setting(edit.getName(), name)));
        edit.getResetSettingsList().forEach(name -> changed.add(setting(edit.getName(), name)));
        change.getAlterSettings().getSetMap().keySet().forEach(name -> changed.add(systemSetting(name)));
        change.getAlterSettings().getResetList().forEach(name -> changed.add(systemSetting(name)));
        return changed;
    }

    static Set<Long> in(Catalog catalog) {
        return facts(catalog.state(), catalog).keySet();
    }

    /** By subject. */
    static List<Difference> differences(Catalog one, Catalog other) {
        Map<Long, Fact> ours = facts(one.state(), other);
        Map<Long, Fact> theirs = facts(other.state(), one);
        List<Difference> found = new ArrayList<>();
        for (long subject : new TreeSet<>(Sets.union(ours.keySet(), theirs.keySet()))) {
            Fact our = ours.get(subject);
            Fact their = theirs.get(subject);
            Fact any = our == null ? Objects.requireNonNull(their) : our;
            if (our == null || their == null || !our.value.equals(their.value)) {
                found.add(new Difference(
                        subject,
                        any.name,
                        our == null ? null : our.value,
                        their == null ? null : their.value,
                        any.lastVersion));
            }
        }
        return found;
    }

    /** Rates count only for the tables that the other catalog has too. */
    private static Map<Long, Fact> facts(CatalogState catalog, Catalog other) {
        Map<Long, Fact> facts = new HashMap<>();
        for (TableDescriptor table : catalog.getTablesList()) {
            if (other.table(table.getId()).isPresent()) {
                for (Sample sample : Messages.samples(table)) {
                    String rate = sample.by().isRows()
                            ? sample.rate().toString()
                            : sample.describe(Messages.schema(table.getSchema()));
                    facts.put(
                            sample(table.getId(), sample),
                            new Fact(
                                    "sample " + rate + " of table " + table.getName(), true, CatalogState::getVersion));
                }
            }
        }
        for (ViewDescriptor view : catalog.getViewsList()) {
            facts.put(view(view.getName()), new Fact("view " + view.getName(), view, CatalogState::getViewsVersion));
        }
        for (SqlRole role : catalog.getRolesList()) {
            String name = role.getName();
            facts.put(role(name), ofRole("", name, role.getId()));
            facts.put(kind(name), ofRole("rights of ", name, role.getKind()));
            if (!role.getScramVerifier().isEmpty()) {
                facts.put(password(name), ofRole("password of ", name, role.getScramVerifierBytes()));
            }
            if (role.hasConnectionLimit()) {
                facts.put(connectionLimit(name), ofRole("connection limit of ", name, role.getConnectionLimit()));
            }
            role.getSettingsMap()
                    .forEach((setting, value) ->
                            facts.put(setting(name, setting), ofRole(setting + " of ", name, value)));
        }
        catalog.getSettingsMap()
                .forEach((name, value) -> facts.put(
                        systemSetting(name), new Fact("setting " + name, value, CatalogState::getSettingsVersion)));
        return facts;
    }

    private static Fact ofRole(String part, String role, Object value) {
        return new Fact(part + "role " + role, value, CatalogState::getRolesVersion);
    }
}
