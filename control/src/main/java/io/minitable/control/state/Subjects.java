package io.minitable.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.minitable.core.Rate;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/** Names the things that two histories can change apart from each other. Catalogs store these numbers, so they never change. */
final class Subjects {
    private Subjects() {}

    static long end(long tableId) {
        return of("end", Long.toString(tableId));
    }

    static long rate(long tableId, String rate) {
        return of("rate", Long.toString(tableId), rate);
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

    private static long of(String... parts) {
        return Hashing.farmHashFingerprint64()
                .hashString(String.join("\0", parts), UTF_8)
                .asLong();
    }

    /** What a user's command has changed, or found as it should be: a forgotten history may have granted what a REVOKE missed. */
    static SortedSet<Long> changedBy(ControlCommand command, Catalog before, Catalog after) {
        Map<Long, Object> old = values(before.state(), after);
        Map<Long, Object> now = values(after.state(), before);
        SortedSet<Long> changed = new TreeSet<>(Sets.filter(
                Sets.union(old.keySet(), now.keySet()),
                subject -> !Objects.equals(old.get(subject), now.get(subject))));
        before.tables().stream()
                .filter(table -> after.table(table.id()).isEmpty())
                .forEach(table -> changed.add(end(table.id())));
        if (command.hasDiscardTable()) {
            changed.add(end(command.getDiscardTable().getTableId()));
        }
        CatalogChange change = command.getChangeCatalog().getChange();
        if (change.hasCreateSample()) {
            SampleOfTable sample = change.getCreateSample();
            changed.add(rate(
                    after.requireTable(sample.getTable()).id(),
                    Rate.parse(sample.getRate()).toString()));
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
        return changed;
    }

    /** Rates count only for the tables that the other catalog has too. */
    private static Map<Long, Object> values(CatalogState catalog, Catalog other) {
        Map<Long, Object> values = new HashMap<>();
        for (TableDescriptor table : catalog.getTablesList()) {
            if (other.table(table.getId()).isPresent()) {
                table.getSampleRatesList().forEach(rate -> values.put(rate(table.getId(), rate), rate));
            }
        }
        catalog.getViewsList().forEach(view -> values.put(view(view.getName()), view));
        for (SqlRole role : catalog.getRolesList()) {
            String name = role.getName();
            values.put(role(name), role.getId());
            values.put(kind(name), role.getKind());
            if (!role.getScramVerifier().isEmpty()) {
                values.put(password(name), role.getScramVerifier());
            }
            if (role.hasConnectionLimit()) {
                values.put(connectionLimit(name), role.getConnectionLimit());
            }
            role.getSettingsMap().forEach((setting, value) -> values.put(setting(name, setting), value));
        }
        return values;
    }
}
