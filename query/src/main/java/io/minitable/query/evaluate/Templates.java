package io.minitable.query.evaluate;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.core.MinitableException;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Turns the templates of the planner's own rewrites into trees, so that each of its formulas is written once. The calls of
 * such a tree are <em>untyped</em>: they follow the engine's rules, by the values that they meet.
 *
 * <pre>
 * Raw["coalesce({0}, 0) * +100"](n)  →  *(coalesce(n, 0), 100)
 * </pre>
 */
final class Templates {
    /** The name of a call that is the engine's {@code CAST} to the call's type. */
    static final String CAST = "engine cast";

    /** The name of the division that never truncates. */
    static final String QUOTIENT = "real_quotient";

    private static final int MAX_KEPT = 2_000;
    private static final int MAX_CHARACTERS = 2_000;
    private static final Set<String> AGGREGATES = Set.of("count", "sum", "avg", "min", "max");

    private static final LoadingCache<String, Optional<Scalar>> TREES =
            CacheBuilder.newBuilder().maximumSize(MAX_KEPT).build(CacheLoader.from(Templates::parse));

    private Templates() {}

    static Scalar expand(Scalar.Raw raw) {
        LeftToEngine.unless(raw.template().length() <= MAX_CHARACTERS);
        return Trees.replace(
                TREES.getUnchecked(raw.template()).orElseThrow(LeftToEngine::new),
                part -> part instanceof Scalar.Parameter hole ? raw.arguments().get(hole.number()) : part);
    }

    /** A hole {@code {7}} is read as the column {@code "7"}. The engine's FLOAT is not PostgreSQL's. */
    private static Optional<Scalar> parse(String written) {
        String template = written.replace("\"/\"(", QUOTIENT + "(");
        try {
            LeftToEngine.unless(!template.contains("FLOAT") && !template.contains("{{") && !template.contains("\""));
            return Optional.of(tree(Parser.parseExpression(
                    template.replace('{', '"').replace('}', '"').replace("DOUBLE", "float8"))));
        } catch (MinitableException | LeftToEngine notOrdinary) {
            return Optional.empty();
        }
    }

    private static Scalar tree(Expression expression) {
        return switch (expression) {
            case Literal literal -> constant(literal);
            case Expression.ColumnName(List<String> name)
            when Character.isDigit(name.getFirst().charAt(0)) ->
                new Scalar.Parameter(Integer.parseInt(name.getFirst()), SqlType.UNKNOWN);
            case Expression.Cast(Expression value, TypeName type) -> new Call(CAST, List.of(tree(value)), type(type));
            case Expression.Operator(String name, List<Expression> operands) -> operator(name, operands);
            case Expression.Case choice when choice.operand() == null -> choice(choice);
            case Expression.Call call when call.over() == null && call.order().isEmpty() -> call(call);
            default -> throw new LeftToEngine();
        };
    }

    private static Scalar operator(String name, List<Expression> operands) {

        return name.equals("+") && operands.size() == 1 ? tree(operands.getFirst()) : untyped(name, operands);
    }

    private static Scalar choice(Expression.Case choice) {
        List<Expression> parts = new ArrayList<>();
        choice.branches().forEach(branch -> parts.addAll(List.of(branch.condition(), branch.result())));
        parts.add(choice.otherwise() == null ? new Literal(Expression.LiteralKind.NULL, "") : choice.otherwise());
        return untyped("case", parts);
    }

    private static Scalar call(Expression.Call call) {
        Call plain = untyped(call.name().name(), call.arguments());
        if (!AGGREGATES.contains(plain.name())) {
            return plain;
        }
        return new Scalar.Aggregate(
                plain.name(),
                plain.arguments(),
                call.distinct(),
                call.filter() == null ? null : tree(call.filter()),
                List.of(),
                Scalar.Side.ESTIMATE,
                SqlType.UNKNOWN);
    }

    private static Call untyped(String name, List<Expression> arguments) {
        return new Call(name, arguments.stream().map(Templates::tree).toList(), SqlType.UNKNOWN);
    }

    private static Constant constant(Literal literal) {
        String text = literal.text();
        return switch (literal.kind()) {
            case NULL -> new Constant(null, SqlType.UNKNOWN);
            case BOOLEAN -> new Constant(Boolean.valueOf(text), SqlType.BOOLEAN);
            case STRING -> {
                LeftToEngine.unless(!text.contains("\"") && !text.contains("float8"));
                yield Constant.text(text);
            }
            case NUMBER -> {
                var number = new BigDecimal(text);
                if (text.contains("e") || text.contains("E")) {
                    yield new Constant(number.doubleValue(), SqlType.DOUBLE);
                }
                yield new Constant(number.scale() == 0 ? number.toBigInteger() : number, SqlType.of(number));
            }
        };
    }

    private static SqlType type(TypeName type) {
        List<Integer> digits = type.modifiers();
        return switch (type.array() ? "" : type.name()) {
            case "int2" -> SqlType.SMALLINT;
            case "int4" -> SqlType.INTEGER;
            case "int8" -> SqlType.BIGINT;
            case "hugeint" -> SqlType.numeric(SqlType.MAX_DIGITS, 0);
            case "float8" -> SqlType.DOUBLE;
            case "varchar" -> SqlType.TEXT;
            case "numeric" -> SqlType.numeric(digits.getFirst() - digits.getLast(), digits.getLast());
            default -> throw new LeftToEngine();
        };
    }
}
