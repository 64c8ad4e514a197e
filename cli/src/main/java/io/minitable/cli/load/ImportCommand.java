package io.minitable.cli.load;

import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code minitable import}. */
@Command(name = "import", sortOptions = false, description = "Load CSV, TSV, JSON Lines or Parquet files into a table.")
public final class ImportCommand implements Callable<Integer> {
    private static final int PROGRESS_STEPS = 1000;

    @Parameters(
            paramLabel = "PATH",
            arity = "1..*",
            description = "A file, or a folder of them. A text file may be gzipped.")
    List<Path> paths = List.of();

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "A table that exists.")
    String table = "";

    @Option(
            names = "--replace",
            description = "Overwrite rows whose keys the table has, so that the import can be repeated.")
    boolean replace;

    @Option(
            names = "--jobs",
            paramLabel = "N",
            description = "How many files to load at once. Default ${DEFAULT-VALUE}.")
    int jobs = 4;

    @Mixin
    GatewayOptions gateway = new GatewayOptions();

    @Mixin
    FileOptions options = new FileOptions();

    @Mixin
    ProgressOption progress = new ProgressOption();

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec command;

    @Override
    public Integer call() throws IOException, SQLException {
        if (jobs < 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("--jobs must be at least 1");
        }
        List<Path> files = InputFiles.in(paths);
        List<Connection> connections = new ArrayList<>();
        try {
            while (connections.size() < Math.min(jobs, files.size())) {
                connections.add(gateway.connect());
                setUp(connections.getLast());
            }
            long rows = run(files, connections);
            command.commandLine()
                    .getOut()
                    .printf(
                            "Imported %d %s%s into %s.%n",
                            rows,
                            rows == 1 ? "row" : "rows",
                            files.size() == 1 ? "" : " of " + files.size() + " files",
                            table)
                    .flush();
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        return 0;
    }

    /** Rows go one by one, which is faster than a commit, and has no limit on the tablets. */
    private void setUp(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            if (replace) {
                statement.execute("SET minitable.duplicate_keys = 'replace'");
            }
            statement.execute("SET minitable.atomic = off");
        }
    }

    private long run(List<Path> files, List<Connection> connections) throws SQLException {
        Target target = Target.describe(connections.getFirst(), table);
        if (replace && !target.hasKey()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "table " + target.sqlName() + " has no primary key, so --replace would add its rows again",
                    "To add rows, leave out --replace. To replace all of them, TRUNCATE the table first.");
        }
        Optional<ProgressBar> bar = progress.start("Importing", PROGRESS_STEPS);
        var ifStopped = new Thread(() -> command.commandLine()
                .getErr()
                .printf("error: the import was stopped. Some rows may have been written.%n")
                .flush());
        Runtime.getRuntime().addShutdownHook(ifStopped);
        try {
            return new ImportQueue(files, target, options, replace, new Display(bar, files.size())).run(connections);
        } finally {
            bar.ifPresent(ProgressBar::close);
            Runtime.getRuntime().removeShutdownHook(ifStopped);
        }
    }

    private final class Display implements ImportQueue.Listener {
        private final Optional<ProgressBar> bar;
        private final int files;

        Display(Optional<ProgressBar> bar, int files) {
            this.bar = bar;
            this.files = files;
        }

        @Override
        public void progress(double shareRead, int importedFiles) {
            long steps = Math.round(shareRead * PROGRESS_STEPS);
            String ofOneFile = steps < PROGRESS_STEPS ? "checking" : "writing";
            bar.ifPresent(shown -> shown.stepTo(steps)
                    .setExtraMessage(files == 1 ? ofOneFile : importedFiles + " of " + files + " files written"));
        }

        @Override
        public void note(Path file, String text) {
            command.commandLine().getErr().printf("note: %s: %s%n", file, text).flush();
        }
    }
}
