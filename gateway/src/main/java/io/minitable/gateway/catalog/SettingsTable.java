package io.minitable.gateway.catalog;

import static io.minitable.gateway.statement.Rows.row;

import io.minitable.core.LiveSetting;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.Schema;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SettingsInUse;
import io.minitable.protocol.SettingsInUse.Entry;
import io.minitable.rpc.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** {@code minitable.settings}: what the nodes say that they use. Nodes that agree on a value and its source share a row. */
final class SettingsTable {
    static final SystemTable TABLE = SystemTable.of(
            Schema.MINITABLE.sqlName(),
            "settings",
            "name text, value text, source text, live bool, allowed text, nodes _text",
            SettingsTable::rows);

    private SettingsTable() {}

    private static List<@Nullable Object[]> rows(SessionView view) {
        view.session().require(Privilege.ADMIN, "minitable.settings");
        List<NodeRef> nodes = view
                .await(view.services().controllers().commands().listNodes())
                .stream()
                .filter(node -> !node.getState().equals("gone"))
                .map(node -> node.getNode().getNode())
                .sorted(Comparator.comparing(NodeRef::getName))
                .toList();
        List<SettingsInUse> answers = view.await(Futures.all(nodes.stream()
                .map(node -> view.services()
                        .controllers()
                        .settingsOf(node)
                        .exceptionally(_ -> SettingsInUse.getDefaultInstance()))
                .toList()));

        Map<Entry, List<String>> users = new TreeMap<>(Comparator.comparing(Entry::getName)
                .thenComparing(Entry::getSource)
                .thenComparing(Entry::getValue));
        // A stored value is shown even while no node of its role runs.
        view.catalog()
                .state()
                .getSettingsMap()
                .forEach((name, value) -> users.put(
                        Entry.newBuilder()
                                .setName(name)
                                .setValue(value)
                                .setSource(Settings.Source.ALTER_SYSTEM.label())
                                .build(),
                        new ArrayList<>()));
        List<String> silent = new ArrayList<>();
        for (int i = 0; i < nodes.size(); i++) {
            String node = nodes.get(i).getName();
            if (answers.get(i).getEntriesCount() == 0) {
                silent.add(node);
            }
            answers.get(i)
                    .getEntriesList()
                    .forEach(entry ->
                            users.computeIfAbsent(entry, _ -> new ArrayList<>()).add(node));
        }
        if (!silent.isEmpty()) {
            view.session().notice("these nodes did not answer, and are left out: " + String.join(", ", silent));
        }
        return Rows.map(List.copyOf(users.entrySet()), used -> setting(used.getKey(), used.getValue()));
    }

    private static @Nullable Object[] setting(Entry entry, List<String> nodes) {
        Optional<LiveSetting<?>> live = LiveSettings.named(entry.getName());
        return row(
                entry.getName(),
                entry.getValue(),
                entry.getSource(),
                live.isPresent(),
                live.map(LiveSetting::range).orElse(null),
                nodes);
    }
}
