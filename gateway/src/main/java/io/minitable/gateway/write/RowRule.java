package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.minitable.client.Row;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Arguments;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.query.execute.RowExpressions;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an UPDATE, a DELETE or an ON CONFLICT DO UPDATE does to one row. For one thread at a time. */
final class RowRule {

    private final BoundWrite write;
    private final TableSchema schema;
    private final List<Scalar> conditions;
    private final List<BoundWrite.Assignment> assignments;
    private final List<Scalar.Variable> excluded;
    private final boolean needsImage;
    private final CellSet named;

    /** The columns that a change is made from. Its computed row holds them, the timestamp, and the assigned values. */
    private final List<Integer> keptColumns;

    /** The stored row, the proposed one, and then the parameters that {@link #used} lists. */
    private final List<Scalar.Variable> inputs;

    private final Map<Scalar.Parameter, Scalar.Variable> used = new LinkedHashMap<>();
    private final Scalar condition;
    private final List<Scalar> outputs = new ArrayList<>();
    private final Supplier<Optional<RowExpressions>> compiled;
    private final boolean readsTimestamp;

    /** {@code excluded} is empty except for an INSERT. */
    RowRule(
            BoundWrite write,
            List<Scalar> conditions,
            List<BoundWrite.Assignment> assignments,
            List<Scalar.Variable> excluded) {
        this.write = write;
        this.schema = write.table().schema();
        this.conditions = conditions;
        this.assignments = assignments;
        this.excluded = excluded;
        this.named = write.namedCells();
        this.needsImage = !Returning.needsOnly(
                write, assignments.stream().map(BoundWrite.Assignment::column).toList());
        this.keptColumns =
                needsImage ? IntStream.range(0, schema.columns().size()).boxed().toList() : schema.keyColumns();
        UnaryOperator<Scalar> asInput = part -> part instanceof Scalar.Parameter parameter
                ? used.computeIfAbsent(parameter, _ -> write.variables().create("parameter", parameter.type()))
                : part;
        this.condition = Trees.replace(Scalars.and(conditions), asInput);
        keptColumns.forEach(column -> outputs.add(write.target().columns().get(column)));
        outputs.add(write.target().columns().getLast());
        assignments.forEach(assignment -> outputs.add(Trees.replace(assignment.value(), asInput)));
        this.inputs = Stream.of(write.target().columns(), excluded, used.values())
                .flatMap(Collection::stream)
                .toList();
        this.readsTimestamp = reads(write.target().columns().getLast(), computed());
        this.compiled = Suppliers.memoize(() -> RowExpressions.of(inputs, condition, outputs, write.variables()));
    }

    static RowRule of(BoundWrite write, BoundWrite.OnConflict conflict) {
        return new RowRule(write, List.of(conflict.condition()), conflict.assignments(), conflict.excluded());
    }

    /** Whether a change has to be made from the whole row, for the sake of RETURNING. */
    boolean needsImage() {
        return needsImage;
    }

    /** Whether the gateway can compute changes by itself, as long as they raise no error. */
    boolean needsNoEngine() {
        return Arguments.isSelfContained(condition)
                && outputs.stream().allMatch(Arguments::isSelfContained)
                && compiled.get().isPresent();
    }

    /** Whether the condition or a new value may depend on the row's commit timestamp. */
    boolean readsTimestamp() {
        return readsTimestamp;
    }

    /** Scans the table for the rows that meet the condition. */
    void scan(StatementContext context, Consumer<Change> sink) {
        scan(context, Expressions.select(write, write.target(), condition, outputs), sink);
    }

    /** The same, but it stops at so many rows. */
    void scan(StatementContext context, long limit, Consumer<Change> sink) {
        Relation first = new Relation.Limit(new Relation.Filter(write.target(), condition), limit, 0);
        scan(context, Expressions.select(write, first, Scalar.Constant.TRUE, outputs), sink);
    }

    private void scan(StatementContext context, BoundQuery query, Consumer<Change> sink) {
        try (Rows rows = scan(context, query)) {
            changes(rows, sink);
        }
    }

    /** Starts a query that computes the rule. The transaction's own rows may take part unless it needs their commit timestamps. */
    Rows scan(StatementContext context, BoundQuery query) {
        return readsTimestamp ? context.compute(query) : context.computeChanges(query);
    }

    private void changes(Rows computed, Consumer<Change> sink) {
        for (@Nullable Object[] row = computed.next(); row != null; row = computed.next()) {
            sink.accept(change(row));
        }
    }

    /** What {@link #changes} takes for a stored row. */
    @Nullable
    Object[] input(Row stored, ByteString proposed, List<@Nullable Object> values) {
        schema.requireUndropped(this::reads, stored.dropped());
        @Nullable Object[] target = Rows.ofScan(schema, stored.key(), stored.bytes(), stored.commitTimestamp());
        @Nullable Object[] row = Arrays.copyOf(target, inputs.size());
        int next = target.length;
        if (!excluded.isEmpty()) {
            for (Object value : GeneratedColumns.decode(schema, stored.key(), proposed)) {
                row[next++] = value;
            }
        }
        for (Scalar.Parameter parameter : used.keySet()) {
            row[next++] = values.get(parameter.number() - 1);
        }
        return row;
    }

    private boolean reads(int position) {
        return reads(
                write.target().columns().get(position),
                Stream.concat(computed(), write.returning().stream().map(Binding::value)));
    }

    /** What a change is computed by. */
    private Stream<Scalar> computed() {
        return Stream.concat(conditions.stream(), assignments.stream().map(BoundWrite.Assignment::value));
    }

    private static boolean reads(Scalar.Variable column, Stream<Scalar> scalars) {
        return scalars.anyMatch(scalar -> Scalars.contains(
                scalar,
                part -> part.equals(column)
                        || (part instanceof Scalar.Subquery subquery
                                && Trees.containsScalar(subquery.relation(), column::equals))));
    }

    /** The changes to those of the rows that meet the condition. Each applies only if its row is still the same. */
    void changes(StatementContext context, List<@Nullable Object[]> rows, Consumer<Change> sink) {
        try (Rows computed = Expressions.evaluate(context, write, compiled, inputs, rows, condition, outputs)) {
            changes(computed, sink);
        }
    }

    /** The change if the key has no row. */
    Optional<Change> ifAbsent(Change wanted) {
        return excluded.isEmpty()
                ? Optional.empty()
                : Optional.of(Change.of(Mutation.Kind.INSERT, wanted.key(), wanted.proposed(), 0)
                        .naming(named)
                        .withProposed(wanted.proposed()));
    }

    private Change change(@Nullable Object[] computed) {
        List<@Nullable Object> row =
                Arrays.asList(new @Nullable Object[schema.columns().size()]);
        int next = 0;
        for (int column : keptColumns) {
            row.set(column, computed[next++]);
        }
        long timestamp = (Long) requireNonNull(computed[next++]);
        Map<Integer, @Nullable Object> assigned = new HashMap<>();
        for (BoundWrite.Assignment assignment : assignments) {
            assigned.put(assignment.column(), computed[next++]);
        }
        Change change = change(schema.keyOf(row), assigned, timestamp);
        assigned.forEach(row::set);
        return needsImage ? change.withImage(schema.imageOf(row)) : change;
    }

    /** A timestamp of 0 sets no condition. */
    private Change change(Key key, Map<Integer, @Nullable Object> assigned, long ifTimestamp) {
        return write.action() instanceof BoundWrite.Delete
                ? Change.of(Mutation.Kind.DELETE, key, ByteString.EMPTY, ifTimestamp)
                : Change.of(Mutation.Kind.UPDATE, key, schema.encodePatch(assigned), ifTimestamp)
                        .naming(named);
    }

    /** Makes an UPDATE's or a DELETE's change for a key, if that takes nothing from its row. */
    Optional<Function<Key, Change>> withoutReading(List<@Nullable Object> values) {
        Map<Integer, @Nullable Object> constants = new HashMap<>();
        for (BoundWrite.Assignment assignment : assignments) {
            // A forbidden NULL is an error only if there turns out to be a row.
            if (!(Arguments.put(values, assignment.value()) instanceof Scalar.Constant constant)
                    || (constant.value() == null
                            && schema.columns().get(assignment.column()).notNull())) {
                return Optional.empty();
            }
            constants.put(assignment.column(), constant.value());
        }
        OptionalLong ifTimestamp = timestampCondition(Arguments.putAll(values, conditions));
        return ifTimestamp.isPresent() && !needsImage
                ? Optional.of(key -> change(key, constants, ifTimestamp.getAsLong()))
                : Optional.empty();
    }

    /** The conditions as a tablet can test them: 0 for none, or the value of {@code _commit_ts = constant}. */
    private OptionalLong timestampCondition(List<Scalar> given) {
        if (given.isEmpty()) {
            return OptionalLong.of(0);
        }
        return given.size() == 1
                        && given.getFirst() instanceof Scalar.Call call
                        && call.name().equals("=")
                        && call.arguments()
                                .getFirst()
                                .equals(write.target().columns().getLast())
                        && call.arguments().getLast() instanceof Scalar.Constant(Long timestamp, SqlType _)
                        && timestamp > 0
                ? OptionalLong.of(timestamp)
                : OptionalLong.empty();
    }
}
