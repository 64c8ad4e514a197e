package io.minitable.gateway.admin;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import io.minitable.control.ControlClient;
import io.minitable.control.backup.Jobs;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** CALL. */
public final class Procedures {
    private static final String SCHEMA = "minitable";
    private static final Argument TABLE = new Argument("table_name", PgType.TEXT);
    private static final Argument RATE = new Argument("rate", PgType.TEXT);
    private static final Argument BY = new Argument("by", PgType.TEXT);
    private static final Argument KEY = new Argument("key", PgType.TEXT);
    private static final Argument TABLET = new Argument("tablet_id", PgType.INT8);
    private static final Argument NODE = new Argument("node", PgType.TEXT);
    private static final Argument ZONE_OR_NODE = new Argument("zone_or_node", PgType.TEXT);
    private static final Argument DURATION = new Argument("duration", PgType.INTERVAL);
    private static final Argument GIVE_UP_ZONE = new Argument("give_up_zone", PgType.BOOL);
    private static final Argument FROM_NODE = new Argument("from_node", PgType.TEXT);
    private static final Argument TO_NODE = new Argument("to_node", PgType.TEXT);
    private static final Argument VERSION = new Argument("version", PgType.TEXT);
    private static final Argument WAIT = new Argument("wait", PgType.BOOL);
    private static final Argument ACCEPT_LOSS = new Argument("accept_data_loss", PgType.BOOL);

    private static final Argument ACCEPT_EMPTY = new Argument("accept_empty", PgType.BOOL);
    private static final Argument LOCATION = new Argument("location", PgType.TEXT);
    private static final Argument INCREMENTAL_FROM = new Argument("incremental_from", PgType.TEXT);
    private static final Argument NEW_NAME = new Argument("new_name", PgType.TEXT);
    private static final Argument EVERY = new Argument("every", PgType.INTERVAL);
    private static final Argument KEEP = new Argument("keep", PgType.INTERVAL);
    private static final Argument FULL_EVERY = new Argument("full_every", PgType.INTERVAL);
    private static final Argument STARTING = new Argument("starting", PgType.TIMESTAMPTZ);
    private static final Argument TABLE_ID = new Argument("table_id", PgType.INT8);

    private static final Map<String, Procedure> PROCEDURES = new TreeMap<>(Map.ofEntries(
            entry(
                    "backup",
                    new Procedure(
                            List.of(LOCATION, INCREMENTAL_FROM, WAIT),
                            1,
                            BackupCalls.COLUMNS,
                            call -> call.backups().backUp(call.optional(1, String.class), call.waits(2)))),
            entry(
                    "restore",
                    new Procedure(
                            List.of(LOCATION, TABLE, NEW_NAME, WAIT),
                            1,
                            BackupCalls.COLUMNS,
                            call -> call.backups()
                                    .restore(
                                            call.optional(1, String.class),
                                            call.optional(2, String.class),
                                            call.waits(3)))),
            entry(
                    "verify_backup",
                    new Procedure(
                            List.of(LOCATION, WAIT),
                            1,
                            BackupCalls.COLUMNS,
                            call -> call.backups().verify(call.waits(1)))),
            entry(
                    "drop_backup",
                    new Procedure(
                            List.of(LOCATION), 1, null, call -> call.backups().drop())),
            entry(
                    "cancel_backup",
                    new Procedure(
                            List.of(LOCATION), 1, null, call -> call.backups().cancel())),
            entry(
                    "schedule_backup",
                    new Procedure(
                            List.of(LOCATION, EVERY, KEEP, FULL_EVERY, STARTING), 2, null, Procedures::scheduleBackup)),
            entry(
                    "unschedule_backup",
                    new Procedure(
                            List.of(LOCATION), 1, null, call -> call.backups().unschedule())),
            entry("create_sample", change(List.of(TABLE, RATE, WAIT, BY), Procedures::createSample)),
            entry("drop_sample", change(List.of(TABLE, RATE, BY), Procedures::dropSample)),
            entry(
                    "keep_history",
                    new Procedure(List.of(TABLE, RATE, EVERY, KEEP, WAIT), 4, null, Procedures::keepHistory)),
            entry(
                    "stop_history",
                    new Procedure(List.of(TABLE), 1, null, call -> new HistoryCalls(call.context).stop(call.table()))),
            entry(
                    "split_tablet",
                    change(
                            List.of(TABLE, KEY),
                            call -> call.controllers.splitTablet(call.table().name(), call.key()))),
            entry(
                    "merge_tablet",
                    change(
                            List.of(TABLE, KEY),
                            call -> call.controllers.mergeTablet(call.table().id(), call.key()))),
            entry("merge_shard", change(List.of(TABLE, KEY), Procedures::mergeShard)),
            entry("split_shard", change(List.of(TABLE, KEY), Procedures::splitShard)),
            entry(
                    "move_tablet",
                    change(
                            List.of(TABLET, FROM_NODE, TO_NODE),
                            call -> call.controllers.moveTablet(call.id(), call.text(1), call.text(2)))),
            entry(
                    "drain_node",
                    change(
                            List.of(NODE, GIVE_UP_ZONE),
                            call -> call.controllers.drainNode(call.text(0), call.flag(1)))),
            entry("begin_maintenance", change(List.of(ZONE_OR_NODE, DURATION), Procedures::beginMaintenance)),
            entry(
                    "end_maintenance",
                    change(
                            List.of(ZONE_OR_NODE),
                            call -> call.controllers.setMaintenance(call.text(0), Duration.ZERO))),
            entry(
                    "finish_upgrade",
                    change(
                            List.of(VERSION),
                            call -> call.controllers.finishUpgrade(ClusterVersion.parse(call.text(0))))),
            entry("accept_date", change(List.of(), call -> call.controllers.acceptDate())),
            entry("undrain_node", change(List.of(NODE), call -> call.controllers.undrainNode(call.text(0)))),
            entry("force_tablet", change(List.of(TABLET, ACCEPT_LOSS, ACCEPT_EMPTY), Procedures::forceTablet)),
            entry(
                    "recover_table",
                    change(
                            List.of(TABLE_ID, TABLE),
                            call -> call.controllers.recoverTable(
                                    call.id(), StatementContext.userTable(Parser.parseName(call.text(1)))))),
            entry("discard_table", change(List.of(TABLE_ID, ACCEPT_LOSS), Procedures::discardTable))));

    private record Argument(String name, PgType type) {}

    /** @param columns null if it returns no row */
    private record Procedure(
            List<Argument> arguments,
            int required,
            @Nullable List<Table.Field> columns,
            Function<Procedures, Result> body) {
        /** The last argument is repeated for the further columns of a key. */
        List<Argument> argumentsFor(int count) {
            List<Argument> all = new ArrayList<>(arguments);
            while (all.size() < count && all.getLast().equals(KEY)) {
                all.add(KEY);
            }

            return all;
        }
    }

    private final StatementContext context;
    private final ControlClient controllers;

    /** By position. An argument that was left out has none. */
    private final Map<Integer, Object> values = new TreeMap<>();

    private Procedures(StatementContext context, Set<Integer> positions, List<@Nullable Object> given) {
        this.context = context;
        this.controllers = context.services().controllers().commands();
        for (int position : positions) {
            Object value = given.get(values.size());
            if (value == null) {
                throw new SqlState("22004").error("a procedure's arguments cannot be NULL");
            }
            values.put(position, value);
        }
    }

    /** A procedure that the controllers carry out. Its flags and {@code by} come last, and may be left out. */
    private static Procedure change(List<Argument> arguments, Function<Procedures, CompletableFuture<String>> body) {
        int required = (int) arguments.stream()
                .filter(each -> each.type() != PgType.BOOL && !each.equals(BY))
                .count();
        return new Procedure(arguments, required, null, call -> {
            call.context.awaitChange(body.apply(call));
            return Result.done("CALL");
        });
    }

    public static Plan plan(Statement.Call call, Parameters parameters, StatementContext context) {
        Procedure procedure = SCHEMA.equals(call.procedure().schema())
                ? PROCEDURES.get(call.procedure().name())
                : null;
        if (procedure == null) {
            throw SqlState.UNDEFINED_FUNCTION.error(
                    "procedure " + call.procedure() + " does not exist",
                    "The schema minitable has " + String.join(", ", PROCEDURES.keySet()) + ".");
        }
        List<Argument> arguments = procedure.argumentsFor(call.arguments().size());
        NavigableMap<Integer, Expression> given = byPosition(call, arguments, procedure.required());
        BoundQuery bound = context.bindValues(
                List.copyOf(given.values()),
                given.keySet().stream()
                        .map(position -> arguments.get(position).type())
                        .toList(),
                parameters);
        return new Plan(bound.parameterTypes(), procedure.columns(), () -> {
            context.session().requireMayChange(Privilege.ADMIN, "CALL");
            return procedure.body().apply(new Procedures(context, given.keySet(), context.values(bound)));
        });
    }

    private static NavigableMap<Integer, Expression> byPosition(
            Statement.Call call, List<Argument> arguments, int required) {
        List<String> names = arguments.stream().map(Argument::name).toList();
        NavigableMap<Integer, Expression> byPosition = new TreeMap<>();
        for (Expression given : call.arguments()) {
            if (given instanceof Expression.NamedArgument named) {
                byPosition.put(names.indexOf(named.name()), named.value());
            } else {
                byPosition.put(byPosition.size(), given);
            }
        }
        if (call.arguments().size() != byPosition.subMap(0, names.size()).size()
                || !IntStream.range(0, required).allMatch(byPosition::containsKey)) {
            throw SqlState.UNDEFINED_FUNCTION.error(
                    "procedure " + call.procedure() + " takes the arguments " + String.join(", ", names));
        }
        return byPosition;
    }

    private BackupCalls backups() {
        return new BackupCalls(context, text(0));
    }

    private Result scheduleBackup() {
        return backups()
                .schedule(
                        duration(1).orElseThrow(),
                        duration(2, Jobs::mostDaysIn),
                        duration(3),
                        optional(4, Instant.class));
    }

    private Result keepHistory() {
        return new HistoryCalls(context)
                .keep(
                        table(),
                        Rate.parse(text(1)),
                        duration(2).orElseThrow(),
                        duration(3, Jobs::mostDaysIn).orElseThrow(),
                        waits(4));
    }

    private CompletableFuture<String> createSample() {
        Catalog.Table table = table();
        var sample = new Sample(Sampling.of(table.schema(), List.of(columnNames(3))), Rate.parse(text(1)));
        CompletableFuture<String> created = controllers.createSample(table.name(), sample.rate(), columnNames(3));
        if (!flag(2)) {
            return created;
        }
        context.awaitChange(created);
        context.services().controllers().awaitSample(table, sample, context.cancellation());
        return CompletableFuture.completedFuture("");
    }

    private CompletableFuture<String> dropSample() {
        return controllers.dropSample(table().name(), Rate.parse(text(1)), columnNames(2));
    }

    private CompletableFuture<String> beginMaintenance() {
        return controllers.setMaintenance(text(0), duration(1).orElseThrow());
    }

    private CompletableFuture<String> splitShard() {
        return context.services().controllers().samples().splitShard(table().name(), key());
    }

    private CompletableFuture<String> mergeShard() {
        return context.services().controllers().samples().mergeShard(table(), key());
    }

    private CompletableFuture<String> forceTablet() {
        if (!flag(1)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "forcing a tablet may lose acknowledged writes, and rebuilds the table's samples",
                    "If its other replicas are gone for good, pass accept_data_loss => true.");
        }
        return controllers.forceTablet(id(), flag(2));
    }

    private CompletableFuture<String> discardTable() {
        if (!flag(1)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "discarding a forgotten table deletes its rows",
                    "If nobody needs them, pass accept_data_loss => true.");
        }
        return controllers.discardTable(id());
    }

    private String text(int index) {
        return (String) requireNonNull(values.get(index));
    }

    private <T> Optional<T> optional(int index, Class<T> type) {
        return Optional.ofNullable(values.get(index)).map(type::cast);
    }

    private boolean waits(int index) {
        return optional(index, Boolean.class).orElse(true);
    }

    private Optional<Duration> duration(int index) {
        return duration(index, months -> 30L * months);
    }

    private Optional<Duration> duration(int index, IntToLongFunction daysInMonths) {
        Optional<Duration> length = optional(index, Interval.class)
                .map(interval -> Duration.ofDays(daysInMonths.applyAsLong(interval.months()) + interval.days())
                        .plus(interval.micros(), ChronoUnit.MICROS));
        if (length.isPresent() && !length.get().isPositive()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "the duration must be above zero", "Pass one such as '2 hours'.");
        }
        return length;
    }

    private boolean flag(int index) {
        return (Boolean) values.getOrDefault(index, false);
    }

    private String[] columnNames(int index) {
        if (!values.containsKey(index)) {
            return new String[0];
        }
        try {
            return Parser.parseColumnNames(text(index)).toArray(String[]::new);
        } catch (MinitableException _) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "invalid list of columns \"" + text(index) + "\"",
                    "Write their names with commas between them, as in by => 'tenant, day'. To sample by an expression, add a generated column.");
        }
    }

    private long id() {
        return (Long) requireNonNull(values.get(0));
    }

    private Catalog.Table table() {
        return StatementContext.tableNamedBy(context.newestCatalog(), text(0));
    }

    /** The arguments after the table are the key's leading columns. */
    private Key key() {
        TableSchema schema = table().schema();
        List<Object> leading = new ArrayList<>();
        for (int i = 1; i < values.size(); i++) {
            PgType type =
                    i <= schema.keyTypes().size() ? PgType.of(schema.keyTypes().get(i - 1)) : PgType.TEXT;
            leading.add(
                    TextValues.parse(type, text(i), context.session().settings().zone()));
        }
        return schema.keyPrefix(leading);
    }
}
