package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.estimate.WriteGuard;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
        return new Plan(write.parameterTypes(), columns, () -> new Writes(context, write).run());
    }

    /** The statement as one mutation, if it is one. Nothing is written. */
    public static Optional<LoneWrite> asLoneWrite(
            Statement.Write statement, Parameters parameters, StatementContext context) {
        BoundWrite write = Binder.bindWrite(statement, context.namespace(), parameters);
        return write.returning().isEmpty() ? new Writes(context, write).asLoneWrite() : Optional.empty();
    }

    private Optional<LoneWrite> asLoneWrite() {
        requireAllowed();
        Optional<LoneChange> change = switch (write.action()) {
            case BoundWrite.Insert insert -> new Inserts(context, write, insert, returning::add).loneChange();
            case BoundWrite.Update update -> loneChange(update.condition(), update.assignments());
            case BoundWrite.Delete delete -> loneChange(delete.condition(), List.of());
        };
        return change.map(only -> new LoneWrite(context, context.source(write.table()), only, tagPrefix()));
    }

    private Optional<LoneChange> loneChange(Scalar condition, List<BoundWrite.Assignment> assignments) {
        KeySelection picked = keysOf(condition);
        if (!picked.isPoints() || picked.ranges().size() != 1) {
            return Optional.empty();
        }
        Key key = picked.keys().getFirst();
        RowChanges fromRows = new RowChanges(context, write, Scalars.and(picked.residual()), assignments, List.of());
        return withoutReading(picked, assignments, fromRows)
                .map(change -> LoneChange.known(change.apply(key), LoneChange.Miss.CHANGES_NO_ROW))
                .or(() -> LoneChange.guessed(fromRows, toRead(key)));
    }

    private static Change toRead(Key key) {
        return Change.of(Mutation.Kind.UPDATE, key, ByteString.EMPTY, 0);
    }

    private Result run() {
        requireAllowed();
        try {
            long rows = switch (write.action()) {
                case BoundWrite.Insert insert -> new Inserts(context, write, insert, returning::add).run();
                case BoundWrite.Update update -> change(update.condition(), update.assignments());
                case BoundWrite.Delete delete -> change(delete.condition(), List.of());
            };
            return new Result(returning, sent -> tagPrefix() + rows);
        } catch (RuntimeException failure) {
            returning.close();
            throw failure;
        }
    }

    private void requireAllowed() {
        context.session().requireMayChange(Privilege.WRITER, command());
        WriteGuard.check(write, context.session().settings().reads().sample());
    }

    private String command() {
        return write.action().getClass().getSimpleName().toUpperCase(Locale.ROOT);
    }

    /** The command tag, up to the number of rows. */
    private String tagPrefix() {
        return command() + (write.action() instanceof BoundWrite.Insert ? " 0 " : " ");
    }

    private KeySelection keysOf(Scalar condition) {
        return KeySelection.of(write.table().schema(), write.target().columns(), Scalars.conjuncts(condition));
    }

    private long change(Scalar condition, List<BoundWrite.Assignment> assignments) {
        KeySelection picked = keysOf(condition);
        // A row that was read by its key need not be tested for that key.
        Scalar untested = picked.isPoints() ? Scalars.and(picked.residual()) : condition;
        RowChanges fromRows = new RowChanges(context, write, untested, assignments, List.of());
        try (Spool changes = new Spool(context.services().spools())) {
            if (!picked.isPoints()) {
                fromRows.scan(changes::add);
                changes.interleave();
                return send(changes, fromRows);
            }
            Optional<Function<Key, Change>> blind = withoutReading(picked, assignments, fromRows);
            if (blind.isPresent()) {
                picked.keys().stream().map(blind.get()).forEach(changes::add);
                return send(changes, Sender.Revision.DROP);
            }
            try (Spool toRead = new Spool(context.services().spools())) {
                picked.keys().forEach(key -> toRead.add(toRead(key)));
                return fromRows.readAndSend(toRead, changes, returning::add);
            }
        }
    }

    /** Makes the change for one of the picked keys, if that takes nothing from its row. */
    private Optional<Function<Key, Change>> withoutReading(
            KeySelection picked, List<BoundWrite.Assignment> assignments, RowChanges fromRows) {
        Map<Integer, @Nullable Object> constants = constants(assignments);
        OptionalLong ifTimestamp = timestampCondition(picked.residual());
        return ifTimestamp.isPresent() && constants.size() == assignments.size() && !fromRows.needsImage()
                ? Optional.of(key -> fromRows.change(key, constants, ifTimestamp.getAsLong()))
                : Optional.empty();
    }

    /** Leaves out a forbidden NULL, which is an error only if there turns out to be a row. */
    private Map<Integer, @Nullable Object> constants(List<BoundWrite.Assignment> assignments) {
        Map<Integer, @Nullable Object> constants = new HashMap<>();
        for (BoundWrite.Assignment assignment : assignments) {
            if (assignment.value() instanceof Scalar.Constant constant
                    && (constant.value() != null
                            || !write.table()
                                    .schema()
                                    .columns()
                                    .get(assignment.column())
                                    .notNull())) {
                constants.put(assignment.column(), constant.value());
            }
        }
        return constants;
    }

    /** The conditions as a tablet can test them: 0 for none, or the value of {@code _commit_ts = constant}. */
    private OptionalLong timestampCondition(List<Scalar> conditions) {
        if (conditions.isEmpty()) {
            return OptionalLong.of(0);
        }
        return conditions.size() == 1
                        && conditions.getFirst() instanceof Scalar.Call call
                        && call.name().equals("=")
                        && call.arguments()
                                .getFirst()
                                .equals(write.target().columns().getLast())
                        && call.arguments().getLast() instanceof Scalar.Constant(Long timestamp, SqlType _)
                        && timestamp > 0
                ? OptionalLong.of(timestamp)
                : OptionalLong.empty();
    }

    private long send(Spool changes, Sender.Revision revision) {
        return new Sender(context, context.source(write.table()), revision, returning::add).sendAll(changes::takeBatch);
    }
}
