package io.minitable.duckdb;

import io.minitable.sql.function.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunction;
import org.jspecify.annotations.Nullable;

/** One DuckDB instance, whose default database is in memory. It is safe for many threads. */
public final class Engine implements AutoCloseable {
    private static final long MAX_SPILL_BYTES = 64L << 30;
    private static final Pattern UNPACKED_LIBRARY = Pattern.compile("(?m) (/\\p{Graph}*/libduckdb_java\\d+\\.so)$");

    private final DuckDBConnection root;
    private final Path directory;
    private final ScheduledThreadPoolExecutor timer;
    private final KeptPlans plans = new KeptPlans(this);

    private Engine(DuckDBConnection root, Path directory) {
        this.root = root;
        this.directory = directory;
        timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("engine-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
    }

    /**
     * Opens an engine that owns {@code directory}, the only place where it may spill or write files.
     *
     * @param threads how many threads may work on one query, the caller's included
     */
    public static Engine open(Path directory, long memoryBytes, int threads) {
        return open(directory, memoryBytes, threads, List.of());
    }

    /** Opens an engine that may also use these files. */
    public static Engine open(Path directory, long memoryBytes, int threads, List<Path> files) {
        try {
            if (!Files.isDirectory(directory)) {
                // Not its parents: a worker that outlives its node must not bring a deleted data folder back.
                Files.createDirectory(directory);
            }
            Path home = directory.toRealPath();
            Path spill = home.resolve("spill");
            Folders.delete(spill);
            var connection = new DuckDBDriver().connect("jdbc:duckdb:", options(spill, memoryBytes, threads));
            var engine = new Engine((DuckDBConnection) connection, home);
            engine.lockDown(files);
            Callbacks.defineAll(connection);
            unlinkUnpackedLibrary();
            return engine;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    private static Properties options(Path spill, long memoryBytes, int threads) throws IOException {
        long freeBytes =
                Files.getFileStore(Objects.requireNonNull(spill.getParent())).getUsableSpace();
        // Half is left for the data that a node must keep.
        long spillBytes = Math.min(MAX_SPILL_BYTES, freeBytes / 2);
        var options = new Properties();
        // A result that is not streamed is held whole, outside the memory limit.
        options.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        options.setProperty("memory_limit", memoryBytes + "B");
        options.setProperty("temp_directory", spill.toString());
        options.setProperty("max_temp_directory_size", spillBytes + "B");
        options.setProperty("threads", Integer.toString(threads));
        // The default starts four idle threads for each core of the machine.
        options.setProperty("async_threads", "1");
        // Lets the tasks of a short query in between those of a long one.
        options.setProperty("scheduler_process_partial", "true");
        // An automatic checkpoint stalls every writer, in memory too. Owners of files ask for theirs.
        options.setProperty("checkpoint_threshold", "1TB");
        // Spreads the rewriting of half-deleted row groups over many checkpoints.
        options.setProperty("max_vacuum_tasks", "4");
        options.setProperty("autoinstall_known_extensions", "false");
        options.setProperty("autoload_known_extensions", "false");
        options.setProperty("allow_community_extensions", "false");
        // By default an internal error fails every query from then on, to protect stored data. Sessions share none.
        options.setProperty("disable_database_invalidation", "true");
        options.setProperty("integer_division", "true");
        options.setProperty("ieee_floating_point_ops", "false");
        options.setProperty("default_null_order", "nulls_last_on_asc_first_on_desc");
        return options;
    }

    /**
     * The driver unpacks its 70 MB library into the temporary folder, and a process that is killed leaves it there. Linux
     * says which copy is ours, and keeps it mapped once it has no name.
     */
    private static void unlinkUnpackedLibrary() throws IOException {
        Path mappings = Path.of("/proc/self/maps");
        if (Files.isReadable(mappings)) {
            Matcher library = UNPACKED_LIBRARY.matcher(Files.readString(mappings, StandardCharsets.ISO_8859_1));
            if (library.find()) {
                Files.deleteIfExists(Path.of(library.group(1)));
            }
        }
    }

    private void lockDown(List<Path> files) {
        try (EngineSession session = session()) {
            Optimizers.restrict(session);
            session.execute("SET GLOBAL TimeZone = 'UTC'");
            session.execute("SET GLOBAL Calendar = 'gregorian'");
            session.execute("SET allowed_directories = [" + Sql.text(directory.toString()) + "]");
            session.execute("SET allowed_paths = "
                    + files.stream().map(file -> Sql.text(file.toString())).toList());
            session.execute("SET enable_external_access = false");
            session.execute("SET lock_configuration = true");
        }
    }

    /** The real path of the directory in which SQL may read and write files. */
    public Path directory() {
        return directory;
    }

    /** Lets all sessions call a function of doubles. It gives NULL for a NULL argument, or a result that is not finite. */
    public void defineFunction(String name, ToDoubleFunction<double[]> function) {
        try (var builder = DuckDBFunctions.scalarFunction();
                var real = DuckDBLogicalType.of(DuckDBColumnType.DOUBLE)) {
            builder.withName(name)
                    .withVarArgs(real)
                    .withReturnType(real)
                    .withVarArgsFunction(arguments -> finiteOrNull(function, arguments))
                    .register(root);
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    /** Lets all sessions select from a function of one BIGINT. */
    void defineTableFunction(String name, DuckDBTableFunction<?, ?, ?> function) {
        try (var builder = DuckDBFunctions.tableFunction()) {
            builder.withName(name)
                    .withParameter(DuckDBColumnType.BIGINT)
                    .withFunction(function)
                    .register(root);
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    private static @Nullable Double finiteOrNull(ToDoubleFunction<double[]> function, Object[] arguments) {
        if (Arrays.asList(arguments).contains(null)) {
            return null;
        }
        double result = function.applyAsDouble(
                Arrays.stream(arguments).mapToDouble(Double.class::cast).toArray());
        return Double.isFinite(result) ? result : null;
    }

    /** A new session, with temporary tables of its own. It takes microseconds to open. */
    public EngineSession session() {
        try {
            return new EngineSession(root.duplicate(), timer);
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }

    public KeptPlans plans() {
        return plans;
    }

    /** The instance lives on until its last session is closed. */
    @Override
    public void close() {
        timer.shutdownNow();
        plans.close();
        try {
            root.close();
        } catch (SQLException e) {
            throw EngineErrors.translate(e);
        }
    }
}
