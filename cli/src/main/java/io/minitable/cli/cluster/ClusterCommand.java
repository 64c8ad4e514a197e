package io.minitable.cli.cluster;

import io.minitable.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine, one process a node, or show the state of any cluster.",
        subcommands = {StartCommand.class, StatusCommand.class})
public final class ClusterCommand {
    @Command(description = "Stop the cluster. Its data stays.")
    void stop(
            @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
                    Path dir)
            throws IOException {
        LocalCluster.open(dir).stop();
    }

    /** Where people find a local cluster. */
    static String directions(LocalCluster cluster) {
        return "SQL:     %s%nConsole: %s%nLogs:    %s"
                .formatted(cluster.psqlCommand(), cluster.consoleUrl(), cluster.logsDir());
    }
}
