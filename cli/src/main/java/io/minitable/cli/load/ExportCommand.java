package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import io.minitable.core.DurableFiles;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Folders;
import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code minitable export}. It reads with one query, and so at one timestamp. The folder gets its name only once it is whole. */
@Command(
        name = "export",
        sortOptions = false,
        description = "Write a table or a sample, as it is at one timestamp, to a folder of Parquet files.")
public final class ExportCommand implements Callable<Integer> {
    /** The driver holds so many rows, of up to 1 MiB each. */
    private static final int FETCHED_ROWS = 500;

    @Parameters(paramLabel = "FOLDER", description = "It must not exist yet.")
    Path folder = Path.of("");

    @Option(names = "--table", required = true, paramLabel = "NAME", description = "A table or a view.")
    String table = "";

    @Option(
            names = "--sample",
            paramLabel = "RATE",
            description = "Only the rows of the sample at this rate, such as 1%%.")
    @Nullable
    String sample;

    @Option(
            names = "--part-size",
            paramLabel = "MB",
            description = "Of a file, before compression. Default ${DEFAULT-VALUE}.")
    int partMegabytes = 256;

    @Mixin
    GatewayOptions gateway = new GatewayOptions();

    @Mixin
    ProgressOption progress = new ProgressOption();

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec command;

    private record Written(long rows, int files) {}

    @Override
    public Integer call() throws IOException, SQLException {
        if (partMegabytes < 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("--part-size must be at least 1");
        }
        if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(folder + " exists already", "Name a new folder.");
        }
        Path parent = DurableFiles.createFolders(
                requireNonNull(folder.toAbsolutePath().getParent()));
        Path unfinished = parent.resolve("_unfinished-" + UUID.randomUUID());
        try (Connection connection = gateway.connect()) {
            Written written = write(connection, unfinished);
            publish(unfinished);
            command.commandLine()
                    .getOut()
                    .printf(
                            "Exported %d %s to %d %s in %s.%n",
                            written.rows,
                            written.rows == 1 ? "row" : "rows",
                            written.files,
                            written.files == 1 ? "file" : "files",
                            folder)
                    .flush();
        } finally {
            Folders.delete(unfinished);
        }
        return 0;
    }

    private Written write(Connection connection, Path unfinished) throws SQLException {
        List<ExportedColumn> columns = ExportedColumn.of(connection, Sql.identifier(table));
        try (Statement statement = connection.createStatement();
                var parts = new ParquetParts(unfinished, columns, (long) partMegabytes << 20)) {
            boolean isCapped = sample != null && !setIfAllowed(statement, "minitable.sample = 'off'");
            statement.execute(
                    "SET minitable.sample = '%s'".formatted(isCapped ? Rate.parse(requireNonNull(sample)) : "off"));
            if (isCapped) {
                requireTable(connection);
            }
            statement.execute("SET client_min_messages = notice");
            setIfAllowed(statement, "minitable.allow_large_scans = on");
            setIfAllowed(statement, "statement_timeout = 0");
            // Only in a block does the driver fetch a result in pages.
            connection.setAutoCommit(false);
            statement.setFetchSize(FETCHED_ROWS);
            statement.setEscapeProcessing(false);
            try (ResultSet rows = statement.executeQuery(query(columns, isCapped))) {
                if (isCapped && !namesSampleOfRows(statement.getWarnings())) {
                    throw SqlState.UNDEFINED_OBJECT.error("\"" + table + "\" has no sample of rows at " + sample);
                }
                // A sample's notice names its watermark.
                PrintWriter notes = command.commandLine().getErr();
                for (SQLWarning notice = statement.getWarnings(); notice != null; notice = notice.getNextWarning()) {
                    notes.printf("note: %s%n", notice.getMessage()).flush();
                }
                return new Written(copy(rows, columns.size(), parts), parts.finish());
            }
        }
    }

    /** In a session with a rate, a view would give estimates. */
    private void requireTable(Connection connection) throws SQLException {
        try (PreparedStatement view = connection.prepareStatement(
                "SELECT 1 FROM pg_class WHERE oid = CAST(? AS regclass) AND relkind = 'v'")) {
            view.setString(1, Sql.identifier(table));
            if (view.executeQuery().next()) {
                throw SqlState.WRONG_OBJECT_TYPE.error(
                        "\"" + table + "\" is a view, and has no sample", "Export a sample of its table.");
            }
        }
    }

    /** A session with a rate reads a small table whole, and a sample by site where there is no other. */
    private static boolean namesSampleOfRows(@Nullable SQLWarning notices) {
        return notices != null
                && Streams.stream(notices)
                        .map(notice -> String.valueOf(notice.getMessage()))
                        .anyMatch(text -> text.matches("sample=\\d.*") && !text.contains(" by="));
    }

    /** A user whose role has a ceiling can export what fits below it. */
    private static boolean setIfAllowed(Statement statement, String setting) throws SQLException {
        try {
            statement.execute("SET " + setting);
            return true;
        } catch (SQLException refusal) {
            if (!SqlState.INSUFFICIENT_PRIVILEGE.code().equals(refusal.getSQLState())) {
                throw refusal;
            }
            return false;
        }
    }

    private String query(List<ExportedColumn> columns, boolean sessionHasRate) {
        String rate = sample == null || sessionHasRate
                ? ""
                : " TABLESAMPLE BERNOULLI (" + Rate.parse(sample).percent().toPlainString() + ")";
        return columns.stream()
                .map(column -> Sql.identifier(column.name()))
                .collect(joining(", ", "SELECT ", " FROM " + Sql.identifier(table) + rate));
    }

    private long copy(ResultSet rows, int columns, ParquetParts parts) throws SQLException {
        Optional<ProgressBar> bar = progress.start("Exporting", -1);
        long count = 0;
        try {
            for (; rows.next(); count++) {
                List<@Nullable String> texts = new ArrayList<>(columns);
                for (int column = 1; column <= columns; column++) {
                    texts.add(rows.getString(column));
                }
                parts.add(texts);
                bar.ifPresent(ProgressBar::step);
            }
            return count;
        } finally {
            bar.ifPresent(ProgressBar::close);
        }
    }

    private void publish(Path unfinished) throws IOException {
        try (Stream<Path> files = Files.list(unfinished)) {
            for (Path file : files.toList()) {
                DurableFiles.sync(file);
            }
        }
        DurableFiles.publish(unfinished, folder);
    }
}
