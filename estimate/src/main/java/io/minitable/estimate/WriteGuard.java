package io.minitable.estimate;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refuses the writes that a session's sample or isolation level cannot stand behind. */
public final class WriteGuard {
    private WriteGuard() {}

    /**
     * Keeps a session whose rate is below 100% from changing rows that it cannot see, or by what it reads of a table. It may insert the
     * estimates of a query, but not rows, which would be a copy with most of them missing.
     *
     * @param isOwn whether the table is the user's own and has no sample, so that they see all of it and may fill it as they like
     */
    public static void check(BoundWrite write, @Nullable Rate sample, boolean isOwn) {
        if (sample == null || sample.isWhole()) {
            return;
        }
        if (readsTable(write, false)
                || (!isOwn
                        && condition(write)
                                .filter(condition -> !namesKeys(write, condition))
                                .isPresent())) {
            throw refusal();
        }
        if (!isOwn && write.action() instanceof BoundWrite.Insert insert && listsRows(insert.source())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "an INSERT can take aggregates of a table, but not its rows, while minitable.sample is set",
                    "SET minitable.sample = 'off'. TABLESAMPLE then gives a sample's rows.");
        }
    }

    private static boolean listsRows(Relation query) {
        return scansTable(Trees.rewrite(
                query,
                operator -> operator instanceof Relation.Aggregation groups
                                && !groups.aggregates().isEmpty()
                        ? new Values(groups.columns(), List.of())
                        : operator));
    }

    private static boolean scansTable(Relation query) {
        return Trees.scans(query).stream().anyMatch(scan -> scan.table() instanceof Table.Stored);
    }

    /**
     * Whether the write depends on one row at most, and changes no other. Each row's write is linearizable, so such a statement is
     * serializable. Any other may not be: {@code UPDATE … WHERE id = 1 AND (SELECT count(*) …) > 1} allows write skew.
     */
    public static boolean isOfOneRow(BoundWrite write) {
        return !readsTable(write, true)
                && (write.action() instanceof BoundWrite.Insert insert
                        ? hasOneRow(insert.source())
                        : condition(write)
                                .map(condition -> keysOf(write, condition))
                                .filter(keys -> keys.isPoints() && keys.ranges().size() <= 1)
                                .isPresent());
    }

    private static boolean hasOneRow(Relation rows) {
        return switch (rows) {
            case Values values -> values.rows().size() <= 1;
            case Project project -> hasOneRow(project.input());
            case Relation.Filter filter -> hasOneRow(filter.input());
            default -> false;
        };
    }

    /** That of an UPDATE or a DELETE. */
    private static Optional<Scalar> condition(BoundWrite write) {
        return switch (write.action()) {
            case BoundWrite.Insert _ -> Optional.empty();
            case BoundWrite.Update update -> Optional.of(update.condition());
            case BoundWrite.Delete delete -> Optional.of(delete.condition());
        };
    }

    /** Whether it reads a table other than for the row that it changes. */
    private static boolean readsTable(BoundWrite write, boolean countsInsertedRows) {
        List<Scalar> scalars =
                new ArrayList<>(write.returning().stream().map(Binding::value).toList());
        Relation source = Values.ONE_ROW;
        switch (write.action()) {
            case BoundWrite.Insert insert -> {
                source = countsInsertedRows ? insert.source() : source;
                BoundWrite.OnConflict onConflict = insert.onConflict();
                if (onConflict != null) {
                    scalars.add(onConflict.condition());
                    onConflict.assignments().forEach(assignment -> scalars.add(assignment.value()));
                }
            }
            case BoundWrite.Update update -> {
                scalars.add(update.condition());
                update.assignments().forEach(assignment -> scalars.add(assignment.value()));
            }
            case BoundWrite.Delete delete -> scalars.add(delete.condition());
        }
        Relation everything = new Project(
                source,
                scalars.stream()
                        .map(scalar -> write.variables().bind("value", scalar))
                        .toList());
        return scansTable(everything);
    }

    private static boolean namesKeys(BoundWrite write, Scalar condition) {
        if (condition instanceof Call call && call.name().equals("or")) {
            return call.arguments().stream().allMatch(alternative -> namesKeys(write, alternative));
        }
        return keysOf(write, condition).isPoints();
    }

    private static KeySelection keysOf(BoundWrite write, Scalar condition) {
        return KeySelection.of(write.table().schema(), write.target().columns(), Scalars.conjuncts(condition));
    }

    private static MinitableException refusal() {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "a write cannot read a table, or pick its rows by anything but their keys, while minitable.sample is set",
                "Give the values and the whole keys, or SET minitable.sample = 'off'.");
    }
}
