package io.minitable.control.agent;

import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.SettingsInUse;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node the settings of each catalog, and says which it uses. */
final class SettingsFollower {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsFollower.class);

    private final Settings settings;
    private final List<NodeRole> roles;

    SettingsFollower(Settings settings, Collection<NodeRole> roles) {
        this.settings = settings;
        this.roles = List.copyOf(roles);
    }

    void follow(CatalogState catalog) {
        settings.alter(catalog.getSettingsMap()).stream()
                .filter(this::isOfOwnRole)
                .forEach(entry -> LOG.info(
                        "Setting {} is now {} ({})",
                        entry.name(),
                        entry.text(),
                        entry.source().label()));
    }

    SettingsInUse list() {
        SettingsInUse.Builder list = SettingsInUse.newBuilder();
        settings.inUse().stream()
                .filter(this::isOfOwnRole)
                .forEach(entry -> list.addEntriesBuilder()
                        .setName(entry.name())
                        .setValue(entry.text())
                        .setSource(entry.source().label()));
        return list.build();
    }

    /** A node holds the live settings of all roles. Of the others it has only those that its roles have read. */
    private boolean isOfOwnRole(Settings.Entry entry) {
        String name = entry.name();
        return LiveSettings.named(name).isEmpty()
                || (name.startsWith("backup.") && roles.contains(NodeRole.TABLET))
                || roles.stream().anyMatch(role -> name.startsWith(role.name().toLowerCase(Locale.ROOT) + "."));
    }
}
