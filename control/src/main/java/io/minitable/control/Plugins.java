package io.minitable.control;

import io.minitable.control.backup.BackupKeeper;
import io.minitable.control.keeper.HistoryKeeper;
import io.minitable.control.keeper.WatermarkKeeper;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.shard.ShardManager;
import java.util.List;

/** The plug-ins that every controller runs. */
final class Plugins {
    private Plugins() {}

    static List<ControlPlugin> create(ControlContext context) {
        WatermarkKeeper keeper = new WatermarkKeeper(context);
        ShardManager shards = new ShardManager(context, keeper);
        HistoryKeeper histories = new HistoryKeeper(context);
        return List.of(keeper, shards, histories, new BackupKeeper(context));
    }
}
