package io.minitable.cli;

import io.minitable.cli.cluster.ClusterCommand;
import io.minitable.cli.demo.DemoCommand;
import io.minitable.cli.load.ImportCommand;
import io.minitable.lab.check.CheckCommand;
import io.minitable.lab.corpus.PanelsCommand;
import io.minitable.lab.failures.FailureBenchCommand;
import io.minitable.lab.features.FeatureBenchCommand;
import io.minitable.lab.history.ExcerptCommand;
import io.minitable.lab.panel.PanelBenchmark;
import io.minitable.lab.report.ReportCommand;
import io.minitable.lab.sim.SimulateCommand;
import io.minitable.lab.workload.WorkloadCommand;
import io.minitable.lab.writes.WriteBenchCommand;
import io.minitable.node.Commands;
import io.minitable.node.NodeCommand;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/minitable}. */
@Command(
        name = "minitable",
        description = "A sharded table store that keeps small, always-current samples beside each big table.")
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CertsCommand.class,
            ImportCommand.class,
            WorkloadCommand.class,
            PanelsCommand.class,
            ReportCommand.class,
            CheckCommand.class,
            ExcerptCommand.class,
            WriteBenchCommand.class,
            FeatureBenchCommand.class,
            FailureBenchCommand.class,
            SimulateCommand.class,
            PanelBenchmark.class);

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
        CommandSpec root = CommandSpec.forAnnotatedObject(new Main());
        commandsFor(arguments).forEach(command -> root.addSubcommand(null, new CommandLine(command)));
        CommandLine line = Commands.of(root);
        line.getCommandSpec().version("minitable " + Main.class.getPackage().getImplementationVersion());
        System.exit(line.execute(arguments));
    }

    /** Building all the commands from their annotations would take longer than starting the JVM. */
    private static List<Class<?>> commandsFor(String[] arguments) {
        String first = arguments.length == 0 ? "" : arguments[0];
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(first))
                .toList();
        return named.isEmpty() && !first.equals("--version") ? COMMANDS : named;
    }
}
