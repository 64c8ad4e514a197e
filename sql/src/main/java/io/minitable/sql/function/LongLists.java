package io.minitable.sql.function;

import io.minitable.core.Micros;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a long list of constants as one text, and tests against it with a join. DuckDB takes some 50 µs and 10 kB to
 * plan each part of an expression, and counts none of that memory.
 *
 * <pre>
 * (a, b) IN ((1, 5), (2, 6), …)  →  (a, b) = ANY (SELECT unnest('[1, 2, …]'::INTEGER[]), unnest('[5, 6, …]'::BIGINT[]))
 * </pre>
 */
public final class LongLists {
    /** A shorter list is quick enough as it is, and can be used wherever a subquery cannot. */
    private static final int MIN_VALUES = 1_000;

    /** As {@link #MIN_VALUES}, for rows, each of which is several comparisons. */
    private static final int MIN_ROWS = 200;

    /** An array with this many is written as one text. */
    static final int MIN_ELEMENTS = MIN_ROWS;

    /** Its arguments are the fields of a row, and then for each field an array with its value in every candidate. */
    static final String IN_ROWS = "in rows";

    private LongLists() {}

    /** The test of a row against candidates, if they are many and all constant. */
    public static Optional<Scalar> rowIn(Typing typing, List<Scalar> row, List<List<Scalar>> candidates) {
        if (candidates.size() < MIN_ROWS || candidates.stream().anyMatch(each -> each.size() != row.size())) {
            return Optional.empty();
        }
        List<Scalar> fields = new ArrayList<>();
        List<Scalar> arrays = new ArrayList<>();
        for (int index = 0; index < row.size(); index++) {
            List<Scalar> column = new ArrayList<>(List.of(row.get(index)));
            for (List<Scalar> candidate : candidates) {
                column.add(candidate.get(index));
            }
            if (Typing.kinds(column).contains(PgType.BPCHAR)) {
                column = withoutPadding(typing, column);
            }
            if (column.isEmpty()) {
                return Optional.empty();
            }
            SqlType type = Comparisons.type(typing, "=", column);
            // Rows are compared pair by pair, so a literal beside a real is one, whatever the other candidates are.
            SqlType literal =
                    row.get(index).type().is(PgType.FLOAT4) ? row.get(index).type() : type;
            Optional<Constant> array = arrayOf(
                    column.stream()
                            .skip(1)
                            .map(each -> typing.convert(
                                    each.type().is(PgType.UNKNOWN) ? typing.convert(each, literal) : each, type))
                            .toList(),
                    type);
            if (array.isEmpty()) {
                return Optional.empty();
            }
            fields.add(typing.convert(column.getFirst(), type));
            arrays.add(array.get());
        }
        fields.addAll(arrays);
        return Optional.of(new Scalar.Call(IN_ROWS, fields, SqlType.BOOLEAN));
    }

    /** A field and its candidates as each pair compares them, or nothing if the pairs disagree about the field's spaces. */
    private static List<Scalar> withoutPadding(Typing typing, List<Scalar> column) {
        List<List<Scalar>> pairs = column.stream()
                .skip(1)
                .map(candidate -> Comparisons.unify(typing, "=", List.of(column.getFirst(), candidate)))
                .toList();
        List<Scalar> fields = pairs.stream().map(List::getFirst).distinct().toList();
        return fields.size() > 1
                ? List.of()
                : Stream.concat(fields.stream(), pairs.stream().map(List::getLast))
                        .toList();
    }

    /** The SQL of an {@code in}, if its candidates are many and all constant. */
    static Optional<String> valueIn(Invocation call) {
        List<Scalar> candidates = call.arguments().subList(1, call.arguments().size());
        Scalar value = call.argument(0);
        return candidates.size() < MIN_VALUES
                ? Optional.empty()
                : arrayOf(candidates, value.type())
                        .map(array -> inRows(List.of(call.printer().apply(value), Literals.of(array))));
    }

    static String inRows(List<String> arguments) {
        int width = arguments.size() / 2;
        return "((" + String.join(", ", arguments.subList(0, width)) + ") = ANY (SELECT unnest("
                + String.join("), unnest(", arguments.subList(width, arguments.size())) + ")))";
    }

    private static Optional<Constant> arrayOf(List<Scalar> values, SqlType type) {
        if (!canPack(type)
                || !values.stream().allMatch(each -> each instanceof Constant && fitsIn(each.type(), type))) {
            return Optional.empty();
        }
        List<@Nullable Object> elements = new ArrayList<>();
        values.forEach(each -> elements.add(((Constant) each).value()));
        return Optional.of(new Constant(elements, type.array()));
    }

    private static boolean fitsIn(SqlType type, SqlType wider) {
        return (type.isFixedNumeric() && wider.isFixedNumeric())
                ? (type.scale() <= wider.scale() && type.wholeDigits() <= wider.wholeDigits())
                : Literals.type(type).equals(Literals.type(wider));
    }

    static boolean canPack(SqlType element) {
        return switch (element.kind()) {
            case BOOL, INT2, INT4, INT8, FLOAT4, FLOAT8, TEXT, VARCHAR, UUID, BYTEA, DATE, TIMESTAMP, TIMESTAMPTZ ->
                true;
            case NUMERIC -> element.isFixedNumeric();
            default -> false;
        };
    }

    /** The SQL of a constant array whose elements it {@link #canPack}. */
    static String packed(List<?> elements, SqlType type) {
        return switch (type.kind().element()) {
            case DATE -> counted(elements, date -> ((LocalDate) date).toEpochDay(), "DATE '1970-01-01' + n::INTEGER");
            case TIMESTAMP ->
                counted(
                        elements,
                        time -> Micros.of(((LocalDateTime) time).toInstant(ZoneOffset.UTC)),
                        "make_timestamp(n)");
            case TIMESTAMPTZ -> counted(elements, time -> Micros.of((Instant) time), "make_timestamp(n)");
            default -> Sql.list(Literals.type(type), elements);
        };
    }

    private static String counted(List<?> elements, ToLongFunction<Object> number, String restored) {
        List<@Nullable Long> numbers = new ArrayList<>();
        elements.forEach(each -> numbers.add(each == null ? null : number.applyAsLong(each)));
        return "list_transform(" + Sql.list("BIGINT[]", numbers) + ", lambda n: " + restored + ")";
    }
}
