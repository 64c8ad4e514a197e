package io.minitable.gateway.write;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.estimate.WriteGuard;
import io.minitable.gateway.statement.LocksLostException;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Plans INSERT, UPDATE and DELETE, and picks the cheapest way that is right. */
public final class Writes {
    /** A DELETE that is alone in its transaction is one commit up to so many rows. Beyond that, it is swept. */
    private static final int MAX_COMMITTED_DELETES = 1_000_000;

    /** Each run keeps its locks. If new rows have overtaken so many, the next keeps the table's new writers out. */
    private static final int RUNS_BEFORE_BAR = 4;

    private final StatementContext context;
    private final BoundWrite write;
    private final Returning returning;
    private final Delivery delivery;

    private Writes(StatementContext context, BoundWrite write, boolean mustHold) {
        this.context = context;
        this.write = write;
        this.returning = new Returning(context, write);
        this.delivery = new Delivery(
                context, write.table(), write.returning().isEmpty() ? null : returning, mustHold || write.changesKey());
    }

    public static Plan plan(Statement.Write statement, Parameters parameters, StatementContext context) {
        BoundWrite write = Binder.bindWrite(statement, context.namespace(), parameters);
        List<Table.Field> columns =
                write.returning().isEmpty() ? null : Plan.fields(Binding.variables(write.returning()));
        return new Plan(write.parameterTypes(), columns, () -> {
            if (statement instanceof Statement.Insert written && write.action() instanceof BoundWrite.Insert insert) {
                // Values meet columns by their positions, which a star or a missing list of columns takes from a table.
                context.repeatOnlyIn(later -> (!written.columns().isEmpty() || keepsPositions(write.table(), later))
                        && Trees.scans(insert.source()).stream().allMatch(scan -> keepsPositions(scan.table(), later)));
            }
            return run(context, write);
        });
    }

    private static boolean keepsPositions(Table table, Catalog later) {
        return !(table instanceof Table.Stored stored)
                || later.table(stored.id()).stream()
                        .allMatch(now ->
                                Collections.indexOfSubList(namesOf(now.schema()), namesOf(stored.schema())) == 0);
    }

    private static List<String> namesOf(TableSchema schema) {
        return schema.visibleColumns().stream()
                .map(position -> schema.columns().get(position).name())
                .toList();
    }

    private static Result run(StatementContext context, BoundWrite bound) {
        Catalog.Table table =
                context.definitionOf(bound.table().id(), bound.table().name());
        boolean isOwn = context.session().owns(table);
        context.session().requireMayWrite(isOwn ? Privilege.ANALYST : Privilege.WRITER, command(bound));
        WriteGuard.check(
                bound,
                context.session().settings().reads().sample(),
                isOwn && table.samples().isEmpty());
        context.session().transaction().requireIsolationKept(command(bound), () -> WriteGuard.isOfOneRow(bound));
        if (context.isInBlock() && Returning.needsTimestamp(bound)) {
            throw StatementContext.noTimestampYet();
        }
        if (bound.changesKey() && Returning.needsTimestamp(bound)) {
            throw Errors.unsupported("RETURNING _commit_ts from an UPDATE of a key", "Read it afterwards.");
        }
        context.awaitEarlierWrites();
        return runUntilNotOvertaken(context, bound, table);
    }

    private static Result runUntilNotOvertaken(StatementContext context, BoundWrite bound, Catalog.Table table) {
        boolean isAlone = !context.session().transaction().holdsNextWrite();

        try {
            for (int run = 1; ; run++) {
                try {
                    return runOnce(context, bound, run > 1);
                } catch (Overtaken overtaken) {
                    context.services().meters().rowsRetried().increment();
                    if (run >= RUNS_BEFORE_BAR && overtaken.rows > 1) {
                        context.held().locks().barNewWriters(context, table);
                    }
                } catch (LocksLostException lost) {
                    if (!isAlone) {
                        throw lost;
                    }
                    context.session().transaction().discardHeld();
                }
                Sender.giveWay(run);
            }
        } finally {
            context.held().locks().liftBar();
        }
    }

    private static Result runOnce(StatementContext context, BoundWrite bound, boolean mustHold) {
        var subqueries = new Subqueries(context, bound);
        try {
            Result result = new Writes(context, subqueries.fix(), mustHold).run(picksByTables(bound));
            return new Result(
                    Rows.of(result.rows(), () -> {
                        subqueries.close();
                        result.rows().close();
                    }),
                    result.tag());
        } catch (RuntimeException failure) {
            subqueries.close();
            throw failure;
        }
    }

    /** Whether subqueries of tables decide about an UPDATE's or a DELETE's rows, which must then be no newer than they. */
    private static boolean picksByTables(BoundWrite write) {
        return switch (write.action()) {
            case BoundWrite.Insert _ -> false;
            case BoundWrite.Update update ->
                Subqueries.readsTable(update.condition())
                        || update.assignments().stream().anyMatch(each -> Subqueries.readsTable(each.value()));
            case BoundWrite.Delete delete -> Subqueries.readsTable(delete.condition());
        };
    }

    private Result run(boolean mustScan) {
        try {
            switch (write.action()) {
                case BoundWrite.Insert insert -> new Inserts(context, write, insert, delivery).run();
                case BoundWrite.Update update
                when write.changesKey() -> KeyUpdate.hold(context, write, update, delivery);
                case BoundWrite.Update update -> change(update.condition(), update.assignments(), mustScan);
                case BoundWrite.Delete delete -> change(delete.condition(), List.of(), mustScan);
            }
            String tag = tag(write, delivery.rowCount());
            return new Result(returning, _ -> tag);
        } catch (RuntimeException failure) {
            returning.close();
            throw failure;
        }
    }

    static String command(BoundWrite write) {
        return switch (write.action()) {
            case BoundWrite.Insert _ -> "INSERT";
            case BoundWrite.Update _ -> "UPDATE";
            case BoundWrite.Delete _ -> "DELETE";
        };
    }

    static String tag(BoundWrite write, long rows) {
        return command(write) + (write.action() instanceof BoundWrite.Insert ? " 0 " : " ") + rows;
    }

    private void change(Scalar condition, List<BoundWrite.Assignment> assignments, boolean mustScan) {
        KeySelection picked =
                KeySelection.of(write.table().schema(), write.target().columns(), Scalars.conjuncts(condition));
        boolean byKeys = picked.isPoints() && !mustScan;
        // A row that was read by its key need not be tested for that key.
        var rule = new RowRule(write, byKeys ? picked.residual() : List.of(condition), assignments, List.of());
        var fromRows = new RowChanges(context, delivery, rule);
        if (byKeys) {
            changeByKeys(picked.keys(), rule, fromRows);
            return;
        }
        Optional<SweptDelete> sweep =
                mustScan || delivery.isHeld() ? Optional.empty() : SweptDelete.of(context, write, fromRows);
        try (Spool changes = Spool.of(context)) {
            if (sweep.isEmpty()) {
                rule.scan(context, changes::add);
                changes.interleave();
                write(changes, fromRows);
                return;
            }
            if (tryDelete(rule, changes, fromRows)) {
                return;
            }
        }
        delivery.goRowByRow();
        delivery.addSent(sweep.get().run());
    }

    /** False, with nothing written, if the rows are to be swept: they are too many, or only a sweep finds room on the tablets' disks. */
    private boolean tryDelete(RowRule rule, Spool changes, RowChanges fromRows) {
        long limit = context.session().transaction().commitsAtomically() ? MAX_COMMITTED_DELETES : Spool.BATCH_ROWS;
        rule.scan(context, limit, changes::add);
        if (changes.count() == limit) {
            return false;
        }
        try {
            changes.interleave();
            write(changes, fromRows);
            return true;
        } catch (MinitableException failure) {
            if (failure.is(SqlState.DISK_FULL) && changes.count() >= Spool.BATCH_ROWS) {
                return false;
            }
            throw failure;
        }
    }

    private void changeByKeys(List<Key> keys, RowRule rule, RowChanges fromRows) {
        if (rule.readsTimestamp()) {
            context.requireCommitted(write.table().id(), keys);
        }
        Optional<Function<Key, Change>> blind = rule.withoutReading(List.of());
        try (Spool changes = Spool.of(context);
                Spool toRead = Spool.of(context)) {
            if (blind.isPresent()) {
                keys.stream().map(blind.get()).forEach(changes::add);
                write(changes, Sender.Revision.DROP);
            } else {
                keys.forEach(key -> toRead.add(Change.toRead(key)));
                if (context.session().transaction().isRepeatable()) {
                    delivery.lock(toRead::reader);
                }
                fromRows.readAndWrite(toRead, changes);
                if (delivery.rowCount() < keys.size()) {
                    context.held().locks().noteRead();
                }
            }
        }
    }

    private void write(Spool changes, Sender.Revision revision) {
        if (changes.count() > 1) {
            RowGrowth.check(context, write.table(), changes);
        }
        delivery.write(changes, revision);
    }
}
