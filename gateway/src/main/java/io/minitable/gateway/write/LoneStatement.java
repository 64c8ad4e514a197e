package io.minitable.gateway.write;

import io.minitable.core.CellSet;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Arguments;
import io.minitable.gateway.statement.KeyMatch;
import io.minitable.gateway.statement.Privilege;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.write.LoneWrite.Miss;
import io.minitable.protocol.Mutation;
import io.minitable.query.execute.RowExpressions;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A statement that changes at most one row, by its key, and returns none. It reads no other row, and can be run with any
 * values for its parameters. For one thread at a time.
 */
public abstract sealed class LoneStatement {
    final BoundWrite write;
    private final boolean isPlain;

    private LoneStatement(BoundWrite write, List<Scalar> written) {
        this.write = write;
        this.isPlain = written.stream().allMatch(Arguments::isPlain);
    }

    public static Optional<LoneStatement> of(BoundWrite write) {
        if (!write.returning().isEmpty() || write.changesKey()) {
            return Optional.empty();
        }
        return switch (write.action()) {
            case BoundWrite.Insert insert ->
                insert.source() instanceof Relation.Values source
                                && source.rows().size() == 1
                                && source.rows().getFirst().stream().allMatch(Arguments::isSelfContained)
                        ? Optional.of(new Insertion(write, source, insert.onConflict()))
                        : Optional.empty();
            case BoundWrite.Update update -> ByKey.of(write, update.condition(), update.assignments());
            case BoundWrite.Delete delete -> ByKey.of(write, delete.condition(), List.of());
        };
    }

    /** Whether {@link #with} only copies values, and so takes next to no time. */
    public final boolean isPlain() {
        return isPlain;
    }

    /** One execution, which has had no effect yet. Empty if it has to be run in the ordinary way. */
    public final Optional<LoneWrite> with(SessionState session, List<@Nullable Object> values) {
        if (session.privilege() == Privilege.ANALYST) {
            // The ordinary way finds out if the table is the user's own.
            return Optional.empty();
        }
        session.requireMayWrite(Privilege.WRITER, Writes.command(write));
        return execution(session, values);
    }

    abstract Optional<LoneWrite> execution(SessionState session, List<@Nullable Object> values);

    private static final class Insertion extends LoneStatement {
        private final Relation.Values source;
        private final BoundWrite.@Nullable OnConflict conflict;

        /** Null unless there is a DO UPDATE. */
        private final @Nullable RowRule rule;

        private final boolean onlyCopies;
        private final CellSet named;

        Insertion(BoundWrite write, Relation.Values source, BoundWrite.@Nullable OnConflict conflict) {
            super(write, source.rows().getFirst());
            this.source = source;
            this.named = write.namedCells();
            this.conflict = conflict;
            this.rule = conflict == null || conflict.assignments().isEmpty() ? null : RowRule.of(write, conflict);
            this.onlyCopies = conflict != null && Inserts.onlyCopies(conflict);
        }

        @Override
        Optional<LoneWrite> execution(SessionState session, List<@Nullable Object> values) {
            var given = new Relation.Values(
                    source.columns(),
                    List.of(Arguments.putAll(values, source.rows().getFirst())));
            return RowExpressions.constantRows(given, write.variables())
                    .flatMap(rows -> ofRow(session, Arrays.asList(rows.getFirst()), values));
        }

        private Optional<LoneWrite> ofRow(
                SessionState session, List<@Nullable Object> row, List<@Nullable Object> values) {
            TableSchema schema = write.table().schema();
            if (conflict == null) {
                Change plain = NewRows.of(NewRows.plainKind(session, write.table()), schema, row);
                return Optional.of(LoneWrite.known(
                        write,
                        plain.naming(named),
                        plain.write().kind() == Mutation.Kind.PUT ? Miss.IMPOSSIBLE : Miss.STOPS));
            }
            Change insertion = NewRows.insertion(schema, row);
            if (rule == null) {
                return Optional.of(LoneWrite.known(write, insertion.naming(named), Miss.CHANGES_NO_ROW));
            }
            Change merge = onlyCopies ? Inserts.merge(schema, insertion, row, conflict.assignments()) : null;
            return merge != null
                    ? Optional.of(LoneWrite.known(write, merge.naming(named), Miss.IMPOSSIBLE))
                    : LoneWrite.guessed(
                            write, insertion.withProposed(insertion.write().value()), rule, values);
        }
    }

    /** An UPDATE or a DELETE. */
    private static final class ByKey extends LoneStatement {
        private final KeyMatch match;
        private final RowRule rule;

        private ByKey(BoundWrite write, KeyMatch match, List<BoundWrite.Assignment> assignments) {
            super(write, assignments.stream().map(BoundWrite.Assignment::value).toList());
            this.match = match;
            this.rule = new RowRule(write, match.residual(), assignments, List.of());
        }

        static Optional<LoneStatement> of(BoundWrite write, Scalar condition, List<BoundWrite.Assignment> assignments) {
            return Arguments.isSelfContained(condition)
                            && assignments.stream().allMatch(each -> Arguments.isSelfContained(each.value()))
                    ? KeyMatch.of(write.table().schema(), write.target().columns(), condition)
                            .map(match -> new ByKey(write, match, assignments))
                    : Optional.empty();
        }

        @Override
        Optional<LoneWrite> execution(SessionState session, List<@Nullable Object> values) {
            return match.key(values)
                    .flatMap(key -> rule.withoutReading(values)
                            .map(change -> LoneWrite.known(write, change.apply(key), Miss.CHANGES_NO_ROW))
                            .or(() -> LoneWrite.guessed(write, Change.toRead(key), rule, values)));
        }
    }
}
