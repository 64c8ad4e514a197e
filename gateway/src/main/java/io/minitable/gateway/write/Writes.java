package io.minitable.gateway.write;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.estimate.WriteGuard;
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
    private final StatementContext context;
    private final BoundWrite write;
    private final Returning returning;

    private Writes(StatementContext context, BoundWrite write) {
        this.context = context;
        this.write = write;
        this.returning = new Returning(context, write);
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
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a row has no " + TableSchema.COMMIT_TIMESTAMP + " until its block is committed",
                    "Use autocommit, or read it after COMMIT.");
        }
        context.awaitEarlierWrites();
        var subqueries = new Subqueries(context, bound);
        try {
            Result result = new Writes(context, subqueries.fix()).run(picksByTables(bound));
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
            long rows = switch (write.action()) {
                case BoundWrite.Insert insert -> new Inserts(context, write, insert, returning::add).run();
                case BoundWrite.Update update -> change(update.condition(), update.assignments(), mustScan);
                case BoundWrite.Delete delete -> change(delete.condition(), List.of(), mustScan);
            };
            if (context.isInBlock()
                    && rows > 0
                    && write.action() instanceof BoundWrite.Delete
                    && !write.returning().isEmpty()) {
                context.held().noteHandedOut(context.source(write.table()).name(), rows);
            }
            return new Result(returning, sent -> tag(write, rows));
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

    private long change(Scalar condition, List<BoundWrite.Assignment> assignments, boolean mustScan) {
        KeySelection picked =
                KeySelection.of(write.table().schema(), write.target().columns(), Scalars.conjuncts(condition));
        boolean byKeys = picked.isPoints() && !mustScan;
        // A row that was read by its key need not be tested for that key.
        var rule = new RowRule(write, byKeys ? picked.residual() : List.of(condition), assignments, List.of());
        var fromRows = new RowChanges(context, context.source(write.table()), rule);
        Optional<SweptDelete> sweep = byKeys || mustScan ? Optional.empty() : SweptDelete.of(context, write, fromRows);
        try (Spool changes = Spool.of(context)) {
            if (sweep.isPresent()) {
                rule.scan(context, Spool.BATCH_ROWS, changes::add);
                return changes.count() < Spool.BATCH_ROWS
                        ? send(changes, fromRows)
                        : sweep.get().run();
            }
            if (!byKeys) {
                rule.scan(context, changes::add);
                changes.interleave();
                return send(changes, fromRows);
            }
            Optional<Function<Key, Change>> blind = rule.withoutReading(List.of());
            if (blind.isPresent()) {
                picked.keys().stream().map(blind.get()).forEach(changes::add);
                return send(changes, Sender.Revision.DROP);
            }
            try (Spool toRead = Spool.of(context)) {
                picked.keys().forEach(key -> toRead.add(Change.toRead(key)));
                return fromRows.readAndSend(toRead, changes, returning::add);
            }
        }
    }

    private long send(Spool changes, Sender.Revision revision) {
        if (changes.count() > 1) {
            RowGrowth.check(context, write.table(), changes);
        }
        return new Sender(context, context.source(write.table()), revision, returning::add).sendAll(changes);
    }
}
