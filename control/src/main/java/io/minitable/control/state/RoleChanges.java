package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.SqlRole;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Makes, edits and drops roles. */
public final class RoleChanges {
    private static final int MAX_SETTINGS = 32;

    /** A setting of up to so many characters, with its name, needs no room. Every limit is shorter. */
    private static final int SHORT_SETTING = 64;

    private final CatalogStore store;

    RoleChanges(CatalogStore store) {
        this.store = store;
    }

    /** A statement that was on its way when its user lost a right must not win that right back. */
    void requireEntitled(Issuer issuer) {
        SqlRole role = roles().get(issuer.getName());
        if (role == null || role.getId() != issuer.getRoleId()) {
            throw SqlState.INVALID_AUTHORIZATION.error("role \"" + issuer.getName() + "\" has been dropped");
        }
        if (!hasKind(role, issuer.getKind())) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.error(
                    "permission denied: role \"" + issuer.getName() + "\" is no longer an admin");
        }
    }

    void create(SqlRole role) {
        if (roles().containsKey(role.getName())) {
            throw SqlState.DUPLICATE_OBJECT.error("role \"" + role.getName() + "\" already exists");
        }
        store.requireRoomFor(role);
        put(role);
    }

    void replace(SqlRole role) {
        var _ = existing(role.getName());
        store.requireRoomFor(role);
        put(role);
    }

    /** A full catalog stands in the way only of long settings, and so never of limiting a user. All else in a role has a small bound. */
    void edit(EditRole edit) {
        SqlRole before = edit.hasIfAbsent()
                ? roles().getOrDefault(edit.getName(), edit.getIfAbsent())
                : existing(edit.getName());
        SqlRole after = edited(before, edit);
        if (after.getSettingsCount() > MAX_SETTINGS) {
            throw SqlState.LIMIT_EXCEEDED.error("a role can hold at most " + MAX_SETTINGS + " settings");
        }
        boolean mayBeLong = store.replaysOldCommand()
                || edit.getSettingsMap().entrySet().stream()
                        .anyMatch(setting ->
                                setting.getKey().length() + setting.getValue().length() > SHORT_SETTING);
        if (mayBeLong && after.getSerializedSize() > before.getSerializedSize()) {
            store.requireRoomFor(after);
        }
        put(after);
    }

    public static SqlRole edited(SqlRole role, EditRole edit) {
        SqlRole.Builder changed = role.toBuilder()
                .setKind(
                        switch (edit.getKindChangeCase()) {
                            case KIND -> edit.getKind();
                            case GRANT -> hasKind(role, edit.getGrant()) ? role.getKind() : edit.getGrant();
                            case REVOKE -> hasKind(role, edit.getRevoke()) ? SqlRole.Kind.ANALYST : role.getKind();
                            case KINDCHANGE_NOT_SET -> role.getKind();
                        });
        if (edit.hasScramVerifier()) {
            changed.setScramVerifier(edit.getScramVerifier());
        }
        if (edit.getConnectionLimit() < 0) {
            changed.clearConnectionLimit();
        } else if (edit.hasConnectionLimit()) {
            changed.setConnectionLimit(edit.getConnectionLimit());
        }
        if (edit.hasMayCreate()) {
            changed.setMayCreate(edit.getMayCreate());
        }
        if (edit.getResetAllSettings()) {
            changed.clearSettings();
        }
        edit.getResetSettingsList().forEach(changed::removeSettings);
        return changed.putAllSettings(edit.getSettingsMap()).build();
    }

    private static boolean hasKind(SqlRole role, SqlRole.Kind kind) {
        return role.getKind().compareTo(kind) >= 0;
    }

    void drop(String name) {
        Map<String, SqlRole> roles = roles();
        roles.remove(existing(name).getName());
        store.setRoles(roles.values());
    }

    private SqlRole existing(String name) {
        return Optional.ofNullable(roles().get(name))
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error("role \"" + name + "\" does not exist"));
    }

    private void put(SqlRole role) {
        Map<String, SqlRole> roles = roles();
        roles.put(role.getName(), role);
        store.setRoles(roles.values());
    }

    private Map<String, SqlRole> roles() {
        Map<String, SqlRole> byName = new TreeMap<>();
        store.catalog().state().getRolesList().forEach(role -> byName.put(role.getName(), role));
        return byName;
    }
}
