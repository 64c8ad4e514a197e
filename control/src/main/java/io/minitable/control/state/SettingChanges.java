package io.minitable.control.state;

import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.CatalogState;
import java.util.Map;
import java.util.TreeMap;

/** Stores what {@code ALTER SYSTEM} has set. It knows no setting, so every build applies a logged change alike. */
public final class SettingChanges {
    private SettingChanges() {}

    /** The values that the catalog holds after the change. */
    public static Map<String, String> after(AlterSettings change, CatalogState catalog) {
        Map<String, String> values = new TreeMap<>(change.getResetAll() ? Map.of() : catalog.getSettingsMap());
        change.getResetList().forEach(values::remove);
        values.putAll(change.getSetMap());
        return values;
    }

    static void apply(AlterSettings change, CatalogStore store) {
        Map<String, String> values = after(change, store.catalog().state());
        if (!values.equals(store.catalog().state().getSettingsMap())) {
            store.edit(next -> next.clearSettings().putAllSettings(values).setSettingsVersion(store.nextVersion()));
        }
    }
}
