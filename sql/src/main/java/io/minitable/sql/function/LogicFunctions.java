package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.sql.function.Builtin.Emitted;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.stream.IntStream;

/** Conditions, comparisons and choices. Their operands are given one type by {@link Comparisons} or by the binder. */
final class LogicFunctions {
    /** DuckDB's time to plan a filter grows with the square of its terms, and a few thousand overflow its stack. */
    private static final int MAX_OPTIMIZED_TERMS = 256;

    private LogicFunctions() {}

    static void register(Registry registry) {
        registry.defineLenient("and,or(bool...) bool", LogicFunctions::junction);
        registry.define("not(bool) bool", LogicFunctions::negation);
        registry.defineLenient("is null,is unknown(any) bool", call -> call.fill("({0} IS NULL)"));
        registry.defineLenient("is true,is false(bool) bool", call -> call.fill("({0} " + call.name() + ")"));
        registry.defineLenient("=,<>,<,<=,>,>=,is distinct from(any, any) bool", LogicFunctions::comparison);
        registry.defineLenient(
                "in(any, any...) bool", call -> LongLists.valueIn(call).orElseGet(() -> in(call)));
        registry.defineLenient(LongLists.IN_ROWS + "(any...) bool", call -> LongLists.inRows(call.sql()));
        registry.add("case(any...) $1", null, new Emitted(false, LogicFunctions::choice));
        registry.defineLenient("coalesce(element...) $0", Registry::sameCall);
        registry.defineLenient("greatest,least(element...) $0", LogicFunctions::extreme);
        registry.defineLenient(
                "nullif(any, any) $0",
                call -> CompareKeys.fill(call, "CASE WHEN key({0}) = key({1}) THEN NULL ELSE {0} END"));
        registry.defineLenient(
                "num_nulls,num_nonnulls(any...) int4",
                call -> call.sql().stream()
                        .map(each -> "CAST(" + each + (call.name().equals("num_nulls") ? " IS NULL" : " IS NOT NULL")
                                + " AS INTEGER)")
                        .collect(joining(" + ")));
        // Only count(DISTINCT (a, b)) makes a row into a value, and for that any text that tells rows apart will do.
        registry.defineLenient("row key(any...) text", LogicFunctions::rowKey);
    }

    /** Fields that are equal get the same text: 0 and -0, or a day and 24 hours. */
    private static String rowKey(Invocation call) {
        List<String> fields = comparable(call);
        return IntStream.range(0, fields.size())
                .mapToObj(index -> Template.fill(
                        switch (call.argument(index).type().kind()) {
                            case FLOAT4, FLOAT8 -> "CASE WHEN {0} = 0 THEN abs({0}) ELSE {0} END";
                            case INTERVAL -> "epoch_us({0})";

                            default -> "{0}";
                        },
                        fields.get(index)))
                .collect(joining(", ", "CAST(row(", ") AS VARCHAR)"));
    }

    /** DuckDB joins by a hash table only on the plain spelling of {@code IS NOT DISTINCT FROM}. */
    private static String negation(Invocation call) {
        return call.argument(0) instanceof Scalar.Call test && test.name().equals("is distinct from")
                ? comparison(new Invocation("is not distinct from", test.arguments(), test.type(), call.printer()))
                : call.fill("(NOT {0})");
    }

    private static String junction(Invocation call) {
        String sql = "(" + call.join(" " + call.name() + " ") + ")";
        return terms(call.arguments()) > MAX_OPTIMIZED_TERMS ? Template.opaque(sql) : sql;
    }

    private static int terms(List<Scalar> conditions) {
        return conditions.stream()
                .mapToInt(each -> each instanceof Scalar.Call call
                                && List.of("and", "or", "not").contains(call.name())
                        ? terms(call.arguments())
                        : 1)
                .sum();
    }

    private static String in(Invocation call) {
        List<String> operands = comparable(call);
        if (Scalars.isVolatile(call.argument(0))) {
            // DuckDB would compute it again for each candidate.
            return Template.fill(
                    IntStream.range(1, operands.size())
                            .mapToObj(index -> "{" + index + "}")
                            .collect(joining(", ", "invoke(lambda tested: tested IN (", "), {0})")),
                    operands);
        }
        return "(" + operands.getFirst() + " IN (" + String.join(", ", operands.subList(1, operands.size())) + "))";
    }

    private static List<String> comparable(Invocation call) {
        return call.arguments().stream()
                .map(operand -> {
                    String sql = call.printer()
                            .apply(CompareKeys.areNeeded(operand.type()) ? CompareKeys.of(operand) : operand);
                    if (mayOverflow(operand)
                            && call.arguments().stream()
                                    .anyMatch(other -> Trees.variables(other).isEmpty())) {
                        return Template.opaque(sql);
                    }
                    return operand.type().isFloatingNumeric()
                                    && !(operand instanceof Constant)
                                    && !(operand instanceof Scalar.Cast)
                            ? Casts.settled(sql)
                            : sql;
                })
                .toList();
    }

    /** DuckDB moves arithmetic and casts to the constant side of a comparison, where they overflow for no row. */
    private static boolean mayOverflow(Scalar operand) {
        return switch (operand) {
            case Scalar.Call call ->
                call.type().isInteger() && List.of("+", "-", "*", "/").contains(call.name());
            case Scalar.Cast(Scalar value, SqlType type) ->
                (type.isInteger()
                                && value.type().isInteger()
                                && type.kind().lengthBytes()
                                        < value.type().kind().lengthBytes())
                        || mayOverflow(value);
            default -> false;
        };
    }

    private static String choice(Invocation call) {
        List<String> parts = call.sql();
        StringBuilder sql = new StringBuilder("CASE");
        for (int index = 0; index + 1 < parts.size(); index += 2) {
            sql.append(" WHEN ").append(parts.get(index)).append(" THEN ").append(parts.get(index + 1));
        }
        sql.append(" ELSE ").append(parts.getLast()).append(" END");
        boolean neverNull = IntStream.range(0, parts.size())
                .filter(index -> index % 2 == 1 || index == parts.size() - 1)
                .allMatch(index -> call.argument(index) instanceof Constant result && result.value() != null);
        return neverNull ? sql.toString() : Template.opaque(sql.toString());
    }

    /** Settling is slow, and can only matter for values that are nearly equal. */
    private static String comparison(Invocation call) {
        String plain = "({0} " + call.name() + " {1})";
        if (call.argument(0).type().kind().isArray() && call.name().matches("[<>]=?")) {
            // DuckDB would merge two bounds into a BETWEEN, which it cannot compute for lists.
            return Template.fill(
                    "invoke(lambda one, other: one " + call.name() + " other, {0}, {1})", comparable(call));
        } else if (call.name().equals("=")
                && CompareKeys.hasUnlikeEquals(call.argument(0).type())
                && call.arguments().stream().noneMatch(Constant.class::isInstance)) {
            // Above a join of two columns, DuckDB would read one in place of the other.
            return Template.fill("(" + Template.opaque("{0}") + " = {1})", comparable(call));
        } else if (!call.argument(0).type().isFloatingNumeric()) {
            return Template.fill(plain, comparable(call));
        }
        return call.fill("CASE WHEN abs({0} - {1}) > 1e-12 * abs({1}) OR {0} = {1} THEN " + plain + " ELSE "
                + Casts.settled("{0}") + " " + call.name() + " " + Casts.settled("{1}") + " END");
    }

    /** DuckDB's {@code greatest} puts any month above any number of days, where its {@code max} compares lengths. */
    private static String extreme(Invocation call) {
        if (call.type().is(PgType.JSONB)) {
            throw Errors.unsupported(call.name() + " of jsonb");
        } else if (CompareKeys.areNeeded(call.type())) {
            return Template.fill(
                    "list_reduce({0}, lambda best, other: CASE WHEN best IS NULL OR "
                            + CompareKeys.sql("other", call.type())
                            + (call.name().equals("least") ? " < " : " > ") + CompareKeys.sql("best", call.type())
                            + " THEN other ELSE best END)",
                    "[" + call.join(", ") + "]");
        }
        return call.type().is(PgType.INTERVAL)
                ? "list_aggr([" + call.join(", ") + "], '" + (call.name().equals("least") ? "min" : "max") + "')"
                : Registry.sameCall(call);
    }
}
