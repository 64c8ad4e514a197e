package io.minitable.control.leader;

import io.minitable.control.placement.MergePolicy;
import io.minitable.control.placement.SplitPolicy;
import io.minitable.control.placement.TablePlacer;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import java.time.Duration;

/**
 * The controllers' settings. All but the two counts are live, so they are asked for at each use.
 *
 * @param teamServers the servers that share a run of a new table's tablets
 */
public record ControlSettings(int tabletReplicas, int teamServers, Settings live) {
    public ControlSettings {
        if (tabletReplicas != 1 && tabletReplicas != 3) {
            throw SqlState.CONFIGURATION_ERROR.error("setting controller.tablet_replicas must be 3 or 1");
        }
        if (teamServers < tabletReplicas) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "setting controller.team_servers must be at least " + tabletReplicas);
        }
    }

    public static ControlSettings from(Settings settings) {
        return new ControlSettings(
                settings.count("controller.tablet_replicas", 3),
                settings.count("controller.team_servers", TablePlacer.USUAL_TEAM_SERVERS),
                settings);
    }

    /** How long a node may be silent before its replicas are rebuilt elsewhere. */
    Duration repairAfter() {
        return live.get(LiveSettings.REPAIR_AFTER);
    }

    /** The same for nodes that vanish together with many others. */
    Duration outagePatience() {
        return live.get(LiveSettings.OUTAGE_PATIENCE);
    }

    SplitPolicy splits() {
        return new SplitPolicy(
                live.get(LiveSettings.SPLIT_BYTES),
                live.get(LiveSettings.SPLIT_WRITES),
                live.get(LiveSettings.SPLIT_PATIENCE));
    }

    MergePolicy merges() {
        return new MergePolicy(splits(), live.get(LiveSettings.MERGE_PATIENCE));
    }

    boolean balance() {
        return live.get(LiveSettings.BALANCE);
    }

    /** How long a difference in load must last before replicas move for it. */
    Duration balancePatience() {
        return live.get(LiveSettings.BALANCE_PATIENCE);
    }

    /** The copies that a server sends or receives at once for balance. Repairs may use twice as many. */
    int movesPerServer() {
        return live.get(LiveSettings.MOVES_PER_SERVER);
    }
}
