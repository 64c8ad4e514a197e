package io.minitable.lab.features;

import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.servers.Sql;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What is timed, in an order in which each leaves the rows that the next needs. */
final class Features {
    static final String ORDERS = "orders";

    private static final String LOADED = "loaded";
    private static final Set<Side> ALL = EnumSet.allOf(Side.class);
    private static final Set<Side> BOTH_SQL = EnumSet.of(Side.SQL, Side.POSTGRES);
    private static final int CROWD = 16;
    private static final int BATCH_ROWS = 100;
    private static final long NEW_IDS_A_FEATURE = 1_000_000_000_000L;

    /** The step between ids that gives each row another account, and so spreads a batch over the keys. */
    private static final int SCATTERED = Orders.ROWS_AN_ACCOUNT;

    private final Stage stage;
    private final Orders orders;
    private final OrderFiles large;
    private final OrderFiles small;
    private final int calls;
    private long firstNewId;

    /** One call of many. The number differs for each call of each round. */
    private interface Call<S extends Shop> {
        long make(S shop, long number) throws Exception;
    }

    Features(Stage stage, OrderFiles large, OrderFiles small, int calls) {
        this.stage = stage;
        this.orders = stage.orders();
        this.large = large;
        this.small = small;
        this.calls = calls;
    }

    List<Feature> all() {
        return Stream.of(reads(), queries(), loads(), writes(), others())
                .flatMap(List::stream)
                .toList();
    }

    private List<Feature> reads() {
        Call<Shop> get = (shop, number) -> shop.get(orders.account(anyId(number)), anyId(number));
        return List.of(
                repeated("read by key", 1, 5 * calls, "", get),
                repeated("read by key, 16 clients", CROWD, 20 * calls, "", get),
                repeated("scan of 100 rows", 1, calls, "", (shop, number) -> shop.list(orders.account(anyId(number)))),
                repeated("stream all rows", 1, 1, "", (shop, _) -> shop.listAll()),
                inSql("COPY TO", 1, (shop, _) -> shop.copyOut()));
    }

    private List<Feature> queries() {
        return List.of(
                query("count(*)", "SELECT count(*) FROM %s"),
                query("GROUP BY", "SELECT state, paid, sum(price * quantity), max(placed) FROM %s GROUP BY 1, 2"),
                query("filter on text", "SELECT count(*), sum(price) FROM %s WHERE note LIKE '%%gift wrap%%' AND paid"),
                query("top 10", "SELECT account, sum(price) FROM %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"),
                inSql(
                        "sum over 100 rows",
                        calls / 5,
                        (shop, number) -> shop.query(
                                "SELECT sum(price) FROM " + shop.table() + " WHERE account = ?",
                                orders.account(anyId(number)))));
    }

    private List<Feature> loads() {
        return List.of(
                load("COPY FROM", large),
                load("COPY FROM, 100 rows", small),
                importing("import CSV", large, "csv"),
                importing("import JSON Lines", large, "jsonl"),
                importing("import Parquet", large, "parquet"),
                importing("import CSV, 100 rows", small, "csv"),
                importing("import Parquet, 100 rows", small, "parquet"));
    }

    private List<Feature> writes() {
        return List.of(
                inserts("insert", 1, calls, 1, SCATTERED, Shop.Batching.ONE_STATEMENT),
                inserts("insert, 16 clients", CROWD, 8 * calls, 1, SCATTERED, Shop.Batching.ONE_STATEMENT),
                inserts("insert 100 rows", 1, calls / 5, BATCH_ROWS, SCATTERED, Shop.Batching.ONE_STATEMENT),
                inserts(
                        "batch of 100 inserts, one account",
                        1,
                        calls / 5,
                        BATCH_ROWS,
                        1,
                        Shop.Batching.STATEMENT_A_ROW),
                inserts(
                        "batch of 100 inserts, scattered",
                        1,
                        calls / 50,
                        BATCH_ROWS,
                        SCATTERED,
                        Shop.Batching.STATEMENT_A_ROW),
                edits("UPDATE n = n + 1", Shop.Edit.ADD_ONE),
                edits("UPDATE x = sqrt(x)", Shop.Edit.ROOT_OF_WEIGHT),
                repeated("UPDATE all rows", 1, 1, ORDERS, (shop, _) -> shop.addOneToAll()),
                repeated(
                        "DELETE 100 rows by prefix",
                        1,
                        calls / 20,
                        ORDERS,
                        (shop, number) -> shop.deleteAccounts(orders.account(number * Orders.ROWS_AN_ACCOUNT))),
                repeated(
                        "DELETE 1/16 by prefix",
                        1,
                        1,
                        ORDERS,
                        (shop, round) -> shop.deleteAccounts(Long.toHexString(round))));
    }

    private List<Feature> others() {
        return List.of(
                new Feature("audit of a 1% sample", 1, Set.of(Side.SQL), "", (_, round, timer) -> audit(round, timer)),
                new Feature(
                        "connect and read", calls / 20, ALL, "", (side, _, timer) -> timer.time(() -> connect(side))),
                new Feature(
                        "start the command line",
                        1,
                        BOTH_SQL,
                        "",
                        (side, _, timer) -> timer.time(() -> {
                            stage.showVersion(side);
                            return 0;
                        })),
                restart("start a tablet server", RoleName.TABLET),
                restart("start a gateway", RoleName.GATEWAY));
    }

    private long anyId(long number) {
        return new SplittableRandom(orders.seed() ^ number).nextLong(large.rows());
    }

    private Feature inserts(String name, int clients, int count, int rows, int idStep, Shop.Batching batching) {
        long first = firstNewId += NEW_IDS_A_FEATURE;
        return repeated(
                name,
                clients,
                count,
                ORDERS,
                (shop, number) -> shop.insert(
                        LongStream.range(number * rows, (number + 1) * rows)
                                .mapToObj(index -> orders.row(first + index * idStep))
                                .toList(),
                        batching));
    }

    private Feature edits(String name, Shop.Edit edit) {
        return repeated(
                name,
                1,
                calls,
                ORDERS,
                (shop, number) -> shop.edit(orders.account(anyId(number)), anyId(number), edit));
    }

    /** Each client waits for one call's answer before it makes the next. */
    private Feature repeated(String name, int clients, int count, String changedTable, Call<Shop> call) {
        return new Feature(name, count, ALL, changedTable, (side, round, timer) -> {
            List<Shop> shops = new ArrayList<>();
            List<Callable<Long>> shares = new ArrayList<>();
            try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
                for (int client = 0; client < clients; client++) {
                    // Threads share one Java client, as its manual says.
                    Shop shop = side == Side.JAVA && client > 0 ? shops.getFirst() : stage.open(side, ORDERS);
                    shop.get(orders.account(0), 0);
                    shops.add(shop);
                    long first = (long) round * count + client;
                    shares.add(() -> makeCalls(call, shop, first, (round + 1L) * count, clients));
                }
                return timer.time(() -> sum(threads.invokeAll(shares)));
            } finally {
                for (Shop shop : Set.copyOf(shops)) {
                    shop.close();
                }
            }
        });
    }

    private static <S extends Shop> long makeCalls(Call<S> call, S shop, long first, long end, int step)
            throws Exception {
        long sum = 0;
        for (long number = first; number < end; number += step) {
            sum += call.make(shop, number);
        }
        return sum;
    }

    private static long sum(List<Future<Long>> answers) throws Exception {
        long sum = 0;
        for (Future<Long> answer : answers) {
            sum += answer.get();
        }
        return sum;
    }

    private Feature query(String name, String sql) {
        return inSql(name, 1, (shop, _) -> shop.query(sql.formatted(shop.table())));
    }

    private Feature inSql(String name, int count, Call<SqlShop> call) {
        return new Feature(name, count, BOTH_SQL, "", (side, round, timer) -> {
            try (SqlShop shop = stage.openSql(side, ORDERS)) {
                return timer.time(() -> makeCalls(call, shop, (long) round * count, (round + 1L) * count, 1));
            }
        });
    }

    private Feature load(String name, OrderFiles files) {
        return new Feature(name, 1, ALL, LOADED, (side, _, timer) -> {
            createEmpty(side);
            try (Shop shop = stage.open(side, LOADED)) {
                return timer.time(() -> shop.load(files));
            }
        });
    }

    /** PostgreSQL reads the same rows from CSV. */
    private Feature importing(String name, OrderFiles files, String extension) {
        return new Feature(name, 1, BOTH_SQL, LOADED, (side, _, timer) -> {
            createEmpty(side);
            return timer.time(() -> {
                stage.importFile(side, LOADED, files.as(side == Side.POSTGRES ? "csv" : extension));
                return 0;
            });
        });
    }

    /** The read waits until each tablet has a leader. */
    private void createEmpty(Side side) throws Exception {
        stage.create(side, LOADED);
        stage.execute(side, "SELECT * FROM " + Stage.tableOf(side, LOADED));
    }

    private long audit(int round, Feature.Timer timer) throws Exception {
        String table = Stage.tableOf(Side.SQL, ORDERS);
        try (Connection connection = stage.connect(Side.SQL)) {
            if (round == 0) {
                Sql.execute(connection, "CALL minitable.create_sample('" + table + "', '1%')");
                Sql.awaitRow(connection, "SELECT 1 FROM minitable.samples WHERE state = 'ready'");
            }
            return timer.time(() -> {
                Sql.requireRow(
                        connection,
                        "SELECT 1 FROM minitable.audit('" + table + "') WHERE rows_checked > 0 AND mismatches = 0");
                return 0;
            });
        }
    }

    private long connect(Side side) throws Exception {
        long sum = 0;
        for (int i = 0; i < calls / 20; i++) {
            try (Shop shop = stage.open(side, ORDERS)) {
                sum += shop.get(orders.account(anyId(i)), anyId(i));
            }
        }
        return sum;
    }

    /** From a clean stop until the server says that it serves. PostgreSQL's one server stands against each role. */
    private Feature restart(String name, RoleName role) {
        return new Feature(name, 1, BOTH_SQL, ORDERS, (side, _, timer) -> {
            LocalNode node = stage.cluster().nodes(role).getLast();
            if (side == Side.POSTGRES) {
                stage.postgres().primary().shutDown();
            } else {
                ProcessHandle process = node.process().orElseThrow();
                process.destroy();
                process.onExit().join();
            }
            return timer.time(() -> {
                if (side == Side.POSTGRES) {
                    stage.postgres().primary().startAgain();
                    return 0;
                }
                return stage.cluster().start().size();
            });
        });
    }
}
