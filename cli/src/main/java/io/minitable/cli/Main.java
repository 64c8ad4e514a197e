package io.minitable.cli;

import io.minitable.cli.cluster.ClusterCommand;
import io.minitable.cli.demo.DemoCommand;
import io.minitable.cli.load.ExportCommand;
import io.minitable.cli.load.ImportCommand;
import io.minitable.core.Build;
import io.minitable.node.Commands;
import io.minitable.node.NodeCommand;
import io.minitable.workload.check.CheckCommand;
import io.minitable.workload.corpus.PanelsCommand;
import io.minitable.workload.history.ExcerptCommand;
import io.minitable.workload.report.ReportCommand;
import io.minitable.workload.run.WorkloadCommand;
import java.util.List;
import java.util.stream.Stream;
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
            ExportCommand.class,
            SalvageCommand.class,
            WorkloadCommand.class,
            PanelsCommand.class,
            ReportCommand.class,
            CheckCommand.class,
            ExcerptCommand.class);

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
        runWith(List.of(), arguments);
    }

    /** Offers more commands than a release has. */
    public static void runWith(List<Class<?>> more, String[] arguments) {
        List<Class<?>> commands =
                Stream.concat(COMMANDS.stream(), more.stream()).toList();
        CommandSpec root = CommandSpec.forAnnotatedObject(new Main());
        commandsFor(arguments, commands).forEach(command -> root.addSubcommand(null, new CommandLine(command)));
        CommandLine line = Commands.of(root);
        line.getCommandSpec().version("minitable " + Build.CURRENT.version());
        int status = line.execute(arguments);
        // System.out throws nothing when a disk is full.
        if (System.out.checkError()) {
            System.err.println("error: the command ran, but its output could not be written whole");
            status = Math.max(status, 1);
        }
        System.exit(status);
    }

    /** Building all the commands from their annotations would take longer than starting the JVM. */
    private static List<Class<?>> commandsFor(String[] arguments, List<Class<?>> commands) {
        String first = arguments.length == 0 ? "" : arguments[0];
        List<Class<?>> named = commands.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(first))
                .toList();
        return named.isEmpty() && !first.equals("--version") ? commands : named;
    }
}
