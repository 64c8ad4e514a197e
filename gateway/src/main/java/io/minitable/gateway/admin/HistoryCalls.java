package io.minitable.gateway.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.control.ControlClient;
import io.minitable.control.state.HistoryColumns;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.TableHistory;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptTimes;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The procedures that start, change and stop a table's history. */
record HistoryCalls(StatementContext context) {
    private static final String SUFFIX = "_history";
    private static final Duration LONGEST = Duration.ofDays(365_000);

    /** Starts a history, changes its schedule, or resumes one that was stopped. */
    Result keep(Catalog.Table source, Rate rate, Duration every, Duration keep, boolean waits) {
        Catalog catalog = context.newestCatalog();
        Duration shortest = context.services().histories().shortestPeriod();
        if (every.compareTo(shortest) < 0 || keep.compareTo(LONGEST) > 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "every must be at least %d seconds, and keep at most 1000 years".formatted(shortest.toSeconds()));
        }
        TableHistory asked = TableHistory.newBuilder()
                .setSource(source.requireNoHistory().name())
                .setRate(rate.toString())
                .setEveryMicros(TimeUnit.MICROSECONDS.convert(every))
                .setKeepMicros(TimeUnit.MICROSECONDS.convert(keep))
                .setDueAt(context.services().histories().dateMicros())
                .build();
        String name = nameFor(source);
        Optional<Catalog.Table> existing = catalog.historyOf(source.name()).or(() -> toResume(source, catalog));
        boolean resumes =
                existing.map(KeptTimes::of).filter(KeptTimes::isStopped).isPresent();
        long since = resumes ? new KeptTimes(asked).periodOf(asked.getDueAt()) : 0;
        if (existing.isPresent()) {
            schedule(existing.get(), asked);
        } else {
            context.awaitChange(controllers()
                    .createTable(CreateTable.newBuilder()
                            .setName(name)
                            .setSchema(HistoryColumns.of(source.descriptor()))
                            .setHistory(asked)
                            .build()));
        }
        if (waits) {
            long id = historyOf(source).id();
            context.services().histories().awaitTime(id, since, context.cancellation());
        }
        return Result.done("CALL");
    }

    /** The history that a table without a running one would go on with. The controllers refuse one that is another table's. */
    private static Optional<Catalog.Table> toResume(Catalog.Table source, Catalog catalog) {
        Optional<Catalog.Table> named = catalog.table(nameFor(source)).filter(Catalog.Table::isHistory);
        if (named.isEmpty()) {
            return catalog.tables().stream()
                    .filter(table ->
                            table.descriptor().getHistory().getFormerSource().equals(source.name()))
                    .max(Comparator.comparingLong(table -> KeptTimes.of(table).changedAt()));
        }
        KeptTimes kept = KeptTimes.of(named.get());
        if (kept.isStopped()
                && kept.history().getFormerSource().isEmpty()
                && catalog.tables().stream()
                                .filter(table ->
                                        !table.isHistory() && nameFor(table).equals(nameFor(source)))
                                .count()
                        > 1) {
            throw SqlState.DUPLICATE_TABLE.error(
                    "\"%s\" may be the history of another table, whose name begins alike".formatted(nameFor(source)),
                    "Rename it first, or rename that table.");
        }
        return named;
    }

    /** Names have at most 63 bytes, so a long one gives up its end. */
    private static String nameFor(Catalog.Table source) {
        String name = source.name();
        while (name.getBytes(UTF_8).length + SUFFIX.length() > 63) {
            name = name.substring(0, name.offsetByCodePoints(name.length(), -1));
        }
        return name + SUFFIX;
    }

    /** Its times stay, and no longer expire. */
    Result stop(Catalog.Table table) {
        schedule(
                table.isHistory() ? table : historyOf(table),
                TableHistory.newBuilder()
                        .setDueAt(context.services().histories().dateMicros())
                        .build());
        return Result.done("CALL");
    }

    private Catalog.Table historyOf(Catalog.Table source) {
        return context.newestCatalog()
                .historyOf(source.name())
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error(
                        "no history is being kept of table \"" + source.name() + "\"",
                        "minitable.histories lists those that are."));
    }

    private void schedule(Catalog.Table history, TableHistory asked) {
        context.awaitChange(controllers()
                .changeHistory(
                        ChangeHistory.newBuilder().setTableId(history.id()).setSchedule(asked)));
    }

    private ControlClient controllers() {
        return new Rights(context).controllers();
    }
}
