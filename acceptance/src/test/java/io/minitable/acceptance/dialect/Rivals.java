package io.minitable.acceptance.dialect;

import io.minitable.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Runs two transactions on one database, a step of one side at a time. A side that waits for a lock falls behind its schedule. */
final class Rivals implements AutoCloseable {
    /** The answers of a transaction that was given up for the sake of the other. */
    static final List<String> REFUSED = List.of("40P01");

    private static final List<String> TABLES = List.of("rival_a", "rival_b");
    private static final Duration POLL = Duration.ofMillis(2);

    /** After so long a step of Minitable's is taken to be waiting. That only steers the run, and changes no verdict. */
    private static final Duration PATIENCE = Duration.ofMillis(150);

    /** @param steps each one or more statements. Outside a block, Minitable gets them all as one pipeline */
    record Program(boolean isBlock, List<String> steps) {}

    /**
     * @param answers for each side its counts and rows, or only the SQLSTATE with which it failed
     * @param tables their rows afterwards
     */
    record Outcome(List<List<String>> answers, List<String> tables) {
        /** The side's program, or an empty one if it was refused. */
        Program leftOf(List<Program> programs, int side) {
            return answers.get(side).equals(REFUSED) ? new Program(true, List.of()) : programs.get(side);
        }

        boolean explains(Outcome seen) {
            return tables.equals(seen.tables)
                    && IntStream.range(0, 2)
                            .allMatch(side -> seen.answers.get(side).equals(REFUSED)
                                    || seen.answers.get(side).equals(answers.get(side)));
        }
    }

    private final List<Connection> sides;
    private final Connection watch;
    private final boolean isPostgres;
    private final List<ExecutorService> threads =
            List.of(Executors.newSingleThreadExecutor(), Executors.newSingleThreadExecutor());

    private Rivals(Connection first, Connection second, Connection watch, boolean isPostgres) {
        this.sides = List.of(first, second);
        this.watch = watch;
        this.isPostgres = isPostgres;
    }

    static Rivals onMinitable(Connection first, Connection second, Connection watch) {
        return new Rivals(first, second, watch, false);
    }

    static Rivals onPostgres(Connection first, Connection second, Connection watch) throws SQLException {
        for (Connection side : List.of(first, second)) {
            var _ = answersTo(side, "SET deadlock_timeout = '20ms'");
        }
        return new Rivals(first, second, watch, true);
    }

    /** @param schedule the side that takes each step */
    Outcome run(List<Program> programs, List<Integer> schedule) throws Exception {
        var _ = answersTo(watch, """
                BEGIN;
                DROP TABLE IF EXISTS rival_a, rival_b;
                CREATE TABLE rival_a (k integer PRIMARY KEY, v bigint DEFAULT 5) %1$s;
                CREATE TABLE rival_b (k integer PRIMARY KEY, v bigint DEFAULT 5);
                INSERT INTO rival_a VALUES (1, 1), (2, 2);
                INSERT INTO rival_b VALUES (2, 3);
                COMMIT""".formatted(isPostgres ? "" : "WITH (tablet_splits = '{2}')"));
        List<Side> running = List.of(new Side(0, programs.getFirst()), new Side(1, programs.getLast()));
        for (int side : schedule) {
            running.get(side).startNextStep();
            for (Side each : running) {
                each.awaitEndOrLock();
            }
        }
        for (Side side : running) {
            side.last.get(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
        List<String> tables = new ArrayList<>();
        for (String table : TABLES) {
            tables.addAll(answersTo(watch, "SELECT * FROM " + table + " ORDER BY k"));
        }
        return new Outcome(running.stream().map(side -> side.answers).toList(), tables);
    }

    private final class Side {
        private final int number;
        private final Program program;
        private List<String> answers = new ArrayList<>();
        private Future<?> last = CompletableFuture.completedFuture(true);
        private int started;
        private boolean hasFailed;

        Side(int number, Program program) {
            this.number = number;
            this.program = program;
        }

        void startNextStep() {
            int step = started++;
            last = threads.get(number).submit(() -> take(step));
        }

        private boolean take(int step) throws SQLException {
            Connection connection = sides.get(number);
            List<String> steps = program.steps();
            if (hasFailed || step > steps.size()) {
                return false;
            }
            try {
                if (!program.isBlock() && !isPostgres) {
                    return step == 0 && answers.addAll(answersTo(connection, String.join("; ", steps)));
                }
                var _ = answersTo(connection, step == 0 ? "BEGIN" : "");
                return step == steps.size()
                        ? answersTo(connection, "COMMIT").isEmpty()
                        : run(connection, steps.get(step));
            } catch (SQLException failure) {
                hasFailed = true;
                answers = List.of(failure.getSQLState());
                return answersTo(connection, "ROLLBACK").isEmpty();
            }
        }

        /** In Minitable a statement that changes no row keeps no DDL off its tables, so PostgreSQL's gives its locks back. */
        private boolean run(Connection connection, String sql) throws SQLException {
            var _ = answersTo(connection, isPostgres ? "SAVEPOINT reading" : "");
            List<String> given = answersTo(connection, sql);
            boolean isIdle = sql.startsWith("SELECT")
                    || (given.equals(List.of("0"))
                            && sql.matches("(UPDATE|DELETE|INSERT).*")
                            && !sql.contains("DO UPDATE"));
            var _ = answersTo(connection, isPostgres && isIdle ? "ROLLBACK TO reading" : "");
            return answers.addAll(given);
        }

        void awaitEndOrLock() throws SQLException, InterruptedException {
            long startNanos = System.nanoTime();
            while (!last.isDone()
                    && !(isPostgres ? isBlocked() : System.nanoTime() - startNanos > PATIENCE.toNanos())) {
                Thread.sleep(POLL);
            }
        }

        private boolean isBlocked() throws SQLException {
            int process = sides.get(number).unwrap(PGConnection.class).getBackendPID();
            return answersTo(watch, "SELECT cardinality(pg_blocking_pids(" + process + "))")
                    .equals(List.of("[[1]]"));
        }
    }

    /** The count or the rows of each statement. */
    private static List<String> answersTo(Connection connection, String sql) throws SQLException {
        List<String> answers = new ArrayList<>();
        if (sql.isEmpty()) {
            return answers;
        }
        try (Statement statement = connection.createStatement()) {
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                answers.add(
                        hasRows
                                ? rowsOf(statement.getResultSet()).toString()
                                : Integer.toString(statement.getUpdateCount()));
            }
        }
        return answers;
    }

    private static List<List<String>> rowsOf(ResultSet result) throws SQLException {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            rows.add(new ArrayList<>());
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                rows.getLast().add(result.getString(column));
            }
        }
        return rows;
    }

    @Override
    public void close() {
        threads.forEach(ExecutorService::shutdownNow);
    }
}
