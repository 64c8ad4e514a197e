package io.minitable.cli;

import io.minitable.cli.load.ImportCommand;
import io.minitable.lab.check.CheckCommand;
import io.minitable.lab.failures.FailureBenchCommand;
import io.minitable.lab.features.FeatureBenchCommand;
import io.minitable.lab.history.ExcerptCommand;
import io.minitable.lab.panel.PanelBenchmark;
import io.minitable.lab.workload.ReportCommand;
import io.minitable.lab.workload.WorkloadCommand;
import io.minitable.lab.writes.WriteBenchCommand;
import io.minitable.node.Commands;
import io.minitable.node.NodeCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/minitable}. */
@Command(
        name = "minitable",
        description = "A sharded table store that keeps small, always-current samples beside each big table.",
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CertsCommand.class,
            ImportCommand.class,
            WorkloadCommand.class,
            ReportCommand.class,
            CheckCommand.class,
            ExcerptCommand.class,
            WriteBenchCommand.class,
            FeatureBenchCommand.class,
            FailureBenchCommand.class,
            SimulateCommand.class,
            PanelBenchmark.class,
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private Main() {}

    public static void main(String[] arguments) {
        CommandLine line = Commands.of(new Main());
        line.getCommandSpec().version("minitable " + Main.class.getPackage().getImplementationVersion());
        System.exit(line.execute(arguments));
    }
}
