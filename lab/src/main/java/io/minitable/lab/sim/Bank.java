package io.minitable.lab.sim;

import io.minitable.control.ControlClient;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.lab.sim.history.ConservedSums;
import io.minitable.lab.sim.history.ConservedSums.Entry;
import io.minitable.lab.sim.history.History;
import io.minitable.lab.sim.history.Version;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Commits that keep {@link ConservedSums}. Each reads its rows, and writes them on the condition that they have not changed.
 *
 * <p>Every commit that changes the reserves also changes the mirror among the accounts. So a reload, which reads the mirror first, misses
 * if the reserves have changed since. A rival may truncate or drop them at any time, and the next commit then writes their sum off.
 */
final class Bank {
    static final String ACCOUNTS = "accounts";
    static final String RESERVES = "reserves";

    private static final int KEYS_APART = 3;

    private final History history;
    private final ConservedSums sums;
    private final RandomGenerator random;

    /** Whatever they are called now. An operator may recover one under another name. */
    private final Set<Long> tableIds = new HashSet<>();

    private long reloads;

    /** A row as a commit has read it. */
    private record Account(Catalog.Table table, Key key, Version row, Entry entry) {}

    Bank(History history, RandomGenerator random) {
        this.history = history;
        this.sums = history.sums();
        this.random = random;
    }

    /** Whether only the bank may write to it. */
    boolean owns(Catalog.Table table) {
        if (table.name().equals(ACCOUNTS) || mayDrop(table)) {
            tableIds.add(table.id());
        }
        return tableIds.contains(table.id());
    }

    static boolean mayDrop(Catalog.Table table) {
        return table.name().equals(RESERVES) || TemporaryName.is(table.name());
    }

    /** Starts a transfer among accounts, and in one case of three among reserves too. */
    void transfer(Connection connection) {
        Catalog catalog = connection.agent.catalog();
        Optional<Catalog.Table> reserves = catalog.table(RESERVES).filter(_ -> random.nextInt(3) == 0);
        catalog.table(ACCOUNTS).ifPresent(accounts -> {
            CompletableFuture<?> transfer = reserves.isEmpty()
                    ? read(connection, accounts, someKeys())
                            .thenComposeAsync(
                                    rows -> new Transfer(connection)
                                            .share(rows, 0)
                                            .commit(),
                                    connection.process)
                    : transferReserves(connection, accounts, reserves.orElseThrow());
            connection.track(transfer, (_, _) -> {});
        });
    }

    private CompletableFuture<?> transferReserves(
            Connection connection, Catalog.Table accounts, Catalog.Table reserves) {
        return Futures.all(List.of(readWithMirror(connection, accounts), read(connection, reserves, someKeys())))
                .thenComposeAsync(
                        rows -> {
                            Entry mirror = rows.getFirst().getFirst().entry();
                            if (mirror.reservesId() > reserves.id()) {
                                return Futures.done();
                            }
                            long amount = anyAmount();
                            long before = mirror.reservesId() == reserves.id() ? mirror.balance() : 0;
                            return new Transfer(connection)
                                    .share(rows.getLast(), amount)
                                    .mirror(rows.getFirst(), new Entry(before + amount, reserves.id(), 0))
                                    .commit();
                        },
                        connection.process);
    }

    /** Starts a change of the reserves' definition, and says which. Most are reloads, and the rest their rivals. */
    String changeReserves(Connection connection) {
        Catalog catalog = connection.agent.catalog();
        var control = new ControlClient(connection.process, connection.agent);
        List<Catalog.Table> droppable =
                catalog.tables().stream().filter(Bank::mayDrop).toList();
        if (!droppable.isEmpty() && (droppable.size() > 2 || random.nextInt(4) == 0)) {
            String name = Faults.any(droppable, random).name();
            boolean truncates = name.equals(RESERVES) && random.nextBoolean();
            connection.track(
                    truncates ? control.truncateTable(name) : control.dropTable(name),
                    (_, failure) -> history.count("rival erasures " + (failure == null ? "done" : "failed")));
            return (truncates ? "truncate " : "drop ") + name;
        }
        if (catalog.table(ACCOUNTS).isEmpty()) {
            return "look for the accounts";
        }
        String hidden = new TemporaryName(1, ++reloads, RESERVES).toString();
        Optional<Catalog.Table> old = catalog.table(RESERVES);
        CompletableFuture<String> made = old.isPresent()
                ? control.meaning(old.orElseThrow()).createLike(RESERVES, hidden)
                : control.createTable(hidden, Workload.SCHEMA, List.of(Key.of(Workload.KEYS / 2L)), List.of())
                        .thenCompose(_ -> control.createSample(hidden, Rate.WHOLE));
        connection.track(
                made.thenCompose(_ -> connection.agent.refreshCatalog())
                        .thenComposeAsync(
                                now -> reload(connection, control, now, old, now.requireTable(hidden)),
                                connection.process)
                        .exceptionallyCompose(failure ->
                                control.dropTable(hidden).thenCompose(_ -> CompletableFuture.failedFuture(failure))),
                (_, _) -> {});
        return "reload the reserves through " + hidden;
    }

    /** One commit fills the successor, gives it the name, and writes the accounts. */
    private CompletableFuture<Void> reload(
            Connection connection,
            ControlClient control,
            Catalog catalog,
            Optional<Catalog.Table> old,
            Catalog.Table successor) {
        BlockChange.Builder block = BlockChange.newBuilder();
        old.ifPresent(table -> block.addMeantTables(ControlClient.meant(table)).addErasedIds(table.id()));
        if (old.isPresent() && random.nextBoolean()) {
            block.addStepsBuilder().setTruncateTable(RESERVES).setSuccessorId(successor.id());
        } else {
            old.ifPresent(_ -> block.addStepsBuilder().setDropTable(RESERVES));
            block.addStepsBuilder().getRenameBuilder().setName(successor.name()).setNewName(RESERVES);
        }
        return readWithMirror(connection, catalog.requireTable(ACCOUNTS))
                .thenComposeAsync(
                        accounts -> {
                            if (accounts.getFirst().entry().reservesId() > successor.id()) {
                                return control.dropTable(successor.name()).thenRun(() -> {});
                            }
                            long sum = anyAmount();
                            List<Account> rows = someKeys().stream()
                                    .map(key -> new Account(successor, key, Version.ABSENT, Entry.of(0)))
                                    .toList();
                            long replacedId = old.map(Catalog.Table::id).orElse(0L);
                            return new Transfer(connection, true)
                                    .share(rows, sum)
                                    .mirror(accounts, new Entry(sum, successor.id(), replacedId))
                                    .commitInSteps("reload", new SlowCommit.Terms(true, control.homeOf(block.build())));
                        },
                        connection.process);
    }

    /** The writes of one commit. */
    private final class Transfer {
        private final Connection connection;
        private final boolean isInSteps;
        private final long writer;
        private final List<Connection.Recorded> writes = new ArrayList<>();

        Transfer(Connection connection) {
            this(connection, random.nextInt(3) == 0);
        }

        Transfer(Connection connection, boolean isInSteps) {
            this.connection = connection;
            this.isInSteps = isInSteps;
            this.writer = isInSteps ? history.newWriter() : connection.writer;
        }

        /** Gives the rows new balances, whose sum is higher by the amount. Some are closed. */
        Transfer share(List<Account> rows, long amount) {
            long left = amount
                    + rows.stream().mapToLong(row -> row.entry().balance()).sum();
            for (Account row : rows.subList(1, rows.size())) {
                long balance = random.nextInt(6) == 0 ? 0 : anyAmount();
                set(row, Entry.of(balance));
                left -= balance;
            }
            set(rows.getFirst(), Entry.of(left));
            return this;
        }

        /** The first row is the mirror, and the others pay for its change. */
        Transfer mirror(List<Account> rows, Entry entry) {
            set(rows.getFirst(), entry);
            return share(rows.subList(1, rows.size()), rows.getFirst().entry().balance() - entry.balance());
        }

        private void set(Account account, Entry entry) {
            Mutation.Kind kind = account.row().equals(Version.ABSENT)
                    ? Mutation.Kind.INSERT
                    : entry.equals(Entry.of(0)) ? Mutation.Kind.DELETE : Mutation.Kind.UPDATE;
            writes.add(connection.prepare(
                    writer, account.table(), account.key(), kind, account.row().timestamp()));
            sums.book(writes.getLast().attempt(), entry);
        }

        CompletableFuture<Void> commit() {
            return isInSteps
                    ? commitInSteps("transfer", SlowCommit.Terms.ALL_OR_NONE)
                    : connection.commit("transfer", writes).thenRun(() -> {});
        }

        CompletableFuture<Void> commitInSteps(String kind, SlowCommit.Terms terms) {
            return connection.commitInSteps(kind, writes, terms).thenRun(() -> {});
        }
    }

    private CompletableFuture<List<Account>> readWithMirror(Connection connection, Catalog.Table accounts) {
        return read(
                connection,
                accounts,
                Stream.concat(Stream.of(ConservedSums.MIRROR), someKeys().stream())
                        .toList());
    }

    private CompletableFuture<List<Account>> read(Connection connection, Catalog.Table table, List<Key> keys) {
        var _ = owns(table);
        return Futures.all(keys.stream()
                .map(key ->
                        connection.get(table, key).thenApply(row -> new Account(table, key, row, sums.entryOf(row))))
                .toList());
    }

    /** Mostly two or three, and never the mirror. */
    private List<Key> someKeys() {
        return Stream.generate(() -> Key.of(KEYS_APART * random.nextLong(1, Workload.KEYS / KEYS_APART + 1)))
                .distinct()
                .limit(random.nextInt(2, random.nextInt(10) == 0 ? 16 : 4))
                .toList();
    }

    private long anyAmount() {
        return random.nextLong(-1_000_000, 1_000_000);
    }
}
