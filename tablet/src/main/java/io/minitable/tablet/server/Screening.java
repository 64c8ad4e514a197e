package io.minitable.tablet.server;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.Mutation.Refusal;
import io.minitable.protocol.WriteRequest;
import io.minitable.sql.bind.Defaults;
import io.minitable.sql.bind.WrittenDefault;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.state.Mutations;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a request ready for the log. Its mutations may be those of many callers, so each is judged by itself. One that is refused
 * stays in the request without its value, so that the tablet remembers that, and no late copy can apply it.
 */
final class Screening {
    private final AddedColumns added;
    private int spareBytes;

    private Screening(AddedColumns added, int spareBytes) {

        this.added = added;
        this.spareBytes = spareBytes;
    }

    /** Refuses the writes of those who opened the table before the catalog's version that renamed it, if one has. */
    static WriteRequest forOldNames(WriteRequest request, long renamedVersion) {
        Predicate<Mutation> isOld = mutation -> mutation.getColumnsMark().getAlteredVersion() < renamedVersion;
        return renamedVersion == 0 || request.getMutationsList().stream().noneMatch(isOld)
                ? request
                : each(
                        request,
                        mutation -> isOld.test(mutation)
                                ? refused(
                                        mutation.toBuilder().clearColumnsMark().build(), Refusal.RENAMED_TABLE)
                                : mutation);
    }

    /** A write for columns that a rollback has changed is as one for a dropped column. This also takes the marks off, which no log needs. */
    static WriteRequest forForgottenColumns(WriteRequest request, Predicate<ColumnsMark> isContradicted) {
        return request.getMutationsList().stream().noneMatch(Mutation::hasColumnsMark)
                ? request
                : each(request, mutation -> {
                    Mutation unmarked = mutation.toBuilder().clearColumnsMark().build();
                    return isContradicted.test(mutation.getColumnsMark())
                            ? refused(unmarked, Refusal.DROPPED_COLUMN)
                            : unmarked;
                });
    }

    static WriteRequest forFullDisk(WriteRequest request) {
        return each(
                request, mutation -> Mutations.storesValue(mutation) ? refused(mutation, Refusal.DISK_FULL) : mutation);
    }

    /** Refuses what is meant for a dropped column. It would be acknowledged and never be read, even if a new column has that name. */
    static WriteRequest forDroppedColumns(WriteRequest request, TableSchema schema) {
        return request.getMutationsList().stream().noneMatch(mutation -> isForDroppedColumn(mutation, schema))
                ? request
                : each(
                        request,
                        mutation -> isForDroppedColumn(mutation, schema)
                                ? refused(mutation, Refusal.DROPPED_COLUMN)
                                : mutation);
    }

    private static boolean isForDroppedColumn(Mutation mutation, TableSchema schema) {
        return mutation.hasNamedCells()
                ? schema.hasDroppedAnyOf(new CellSet(mutation.getNamedCells()))
                : mutation.getKind() != Mutation.Kind.RESTORE && schema.fillsDroppedColumn(mutation.getValue());
    }

    /**
     * A gateway's write counts as made before the alterations that it does not know of, unless one has dropped a column to which it gives
     * a default. The column that has taken its place must then get its own. This tells whether {@link #forColumns} has to see to that.
     */
    static boolean hasDefaultForDroppedColumn(WriteRequest request, TableSchema schema) {
        return request.getMutationsList().stream().anyMatch(mutation -> schema.fillsDroppedColumn(mutation.getValue()));
    }

    /** Refuses those of such writes that it cannot mend: they have a cell for that column, or may change a row, or the default depends on the session. */
    static WriteRequest forReplacedDefaults(WriteRequest request, TableSchema schema) {
        return !request.getFollowsCatalog() || schema.columns().stream().noneMatch(Column::dropped)
                ? request
                : each(
                        request,
                        mutation ->
                                missesDefault(mutation, schema) ? refused(mutation, Refusal.DROPPED_COLUMN) : mutation);
    }

    private static boolean missesDefault(Mutation mutation, TableSchema schema) {
        if (!mutation.hasNamedCells() || !(isWholeRow(mutation) || mutation.getKind() == Mutation.Kind.UPSERT)) {
            return false;
        }
        var named = new CellSet(mutation.getNamedCells());
        var cells = new RowValue.Cursor(mutation.getValue().toByteArray());
        boolean hasLostDefault = false;
        for (int cell = 0; cell < schema.cellCount(); cell++) {
            boolean isKnown = cells.hasNext();
            cells.next();
            Column column = schema.columns().get(schema.valueColumns().get(cell));
            if (column.dropped()) {
                hasLostDefault |= isKnown && (cells.isAbsent() ? column.defaultValue() != null : !cells.isNull());
            } else if (hasLostDefault
                    && column.defaultSql() != null
                    && !named.contains(cell)
                    && ((isKnown || !isWholeRow(mutation))
                            ? hasFormerDefault(column, cells.isAbsent() ? column.defaultValue() : cells.value(column))
                            : !WrittenDefault.isConstant(column, column.defaultSql()))) {
                return true;
            }
        }
        return false;
    }

    /** A default that is computed, such as {@code current_date}, may well give the value that it had when its column was added. */
    private static boolean hasFormerDefault(Column column, @Nullable Object value) {
        String sql = Objects.requireNonNull(column.defaultSql());
        return Objects.deepEquals(value, column.defaultValue())
                && !sql.equals(Defaults.literal(column, value))
                && (value == null || WrittenDefault.isConstant(column, sql));
    }

    /** Refuses the rows whose keys give a generated column no value, or another one than the row has. */
    static WriteRequest forGeneratedColumns(WriteRequest request, TableSchema schema) {
        if (schema.generatedColumns().isEmpty()) {
            return request;
        }
        GeneratedColumns generated = GeneratedColumns.of(schema);
        WriteRequest fitting = forKeys(request, generated);
        return request.getFollowsCatalog()
                ? fitting
                : each(
                        fitting,
                        mutation -> agreesWithKey(mutation, schema, generated)
                                ? mutation
                                : refused(mutation, Refusal.GENERATED_VALUE));
    }

    /** Refuses the rows whose keys give one of these columns no value. */
    static WriteRequest forKeys(WriteRequest request, GeneratedColumns generated) {
        return each(request, mutation -> {
            try {
                if (isWholeRow(mutation) || mutation.getKind() == Mutation.Kind.UPSERT) {
                    generated.require(Key.from(mutation.getKey()));
                }
                return mutation;
            } catch (MinitableException failure) {
                return refused(
                        mutation,
                        failure.is(SqlState.NOT_NULL_VIOLATION) ? Refusal.GENERATED_NULL : Refusal.GENERATION_FAILS);
            }
        });
    }

    /** A row that a program has read may be written back as it is. */
    private static boolean agreesWithKey(Mutation mutation, TableSchema schema, GeneratedColumns generated) {
        var cells = new RowValue.Cursor(mutation.getValue().toByteArray());
        for (int position : schema.valueColumns()) {
            cells.next();
            Column column = schema.columns().get(position);
            Object given = column.isGenerated() ? cells.value(column) : null;
            if (given != null && !Objects.deepEquals(given, generated.valueAt(position, Key.from(mutation.getKey())))) {
                return false;
            }
        }
        return true;
    }

    /** Whether {@link #forColumns} would leave the request as it is. */
    static boolean fits(WriteRequest request, TableSchema schema) {
        for (Mutation mutation : request.getMutationsList()) {
            if (isWholeRow(mutation) && RowValue.cellCount(mutation.getValue()) < schema.cellCount()) {
                return false;
            }
        }
        return true;
    }

    private static boolean isWholeRow(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.PUT || mutation.getKind() == Mutation.Kind.INSERT;
    }

    /** For a sender that may know the table by its earlier columns. If the defaults are large, it is to send the last writes again. */
    static WriteRequest forColumns(WriteRequest request, AddedColumns added) {
        // Half of the room is left for the longer headers.
        int spareBytes = (WriteService.MAX_REQUEST_BYTES - request.getSerializedSize()) / 2;
        var screening = new Screening(added, spareBytes);
        WriteRequest.Builder fitted = request.toBuilder().clearMutations();
        for (Mutation mutation : request.getMutationsList()) {
            Mutation fit = screening.fit(mutation);
            if (fit.getRefusal() == Refusal.NO_DEFAULT && screening.spareBytes < spareBytes) {
                break;
            }
            fitted.addMutations(fit);
        }
        return fitted.build();
    }

    private Mutation fit(Mutation mutation) {
        if (!isWholeRow(mutation)) {
            return mutation;
        }
        try {
            ByteString row = added.fill(mutation.getValue()).orElse(null);
            if (row == null || row.size() - mutation.getValue().size() > spareBytes) {
                return refused(mutation, Refusal.NO_DEFAULT);
            }
            int addedBytes = row.size() - mutation.getValue().size();
            spareBytes -= addedBytes;
            return addedBytes == 0
                    ? mutation
                    : mutation.toBuilder().setValue(row).build();
        } catch (MinitableException _) {
            return refused(mutation, Refusal.NO_DEFAULT);
        }
    }

    private static WriteRequest each(WriteRequest request, UnaryOperator<Mutation> change) {
        WriteRequest.Builder changed = request.toBuilder().clearMutations();
        request.getMutationsList().forEach(mutation -> changed.addMutations(change.apply(mutation)));
        return changed.build();
    }

    private static Mutation refused(Mutation mutation, Refusal refusal) {
        return mutation.toBuilder()
                .setKind(Mutation.Kind.CHECK)
                .clearValue()
                .setRefusal(refusal)
                .build();
    }
}
