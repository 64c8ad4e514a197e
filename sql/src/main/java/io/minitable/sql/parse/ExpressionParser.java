package io.minitable.sql.parse;

import io.minitable.core.Collation;
import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.InList;
import io.minitable.sql.syntax.Expression.Literal;
import io.minitable.sql.syntax.Expression.LiteralKind;
import io.minitable.sql.syntax.Expression.Operator;
import io.minitable.sql.syntax.Expression.Ordering;
import io.minitable.sql.syntax.Expression.Quantified;
import io.minitable.sql.syntax.Expression.Subquery;
import io.minitable.sql.syntax.Expression.SubqueryKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Parses operators by precedence climbing, with the levels of PostgreSQL's grammar. */
final class ExpressionParser {
    /** From the loosest to the tightest. */
    enum Level {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PATTERN,
        OTHER,
        SUM,
        PRODUCT,
        POWER,
        ZONE,
        COLLATE,
        SIGN
    }

    private static final Set<String> PATTERN_WORDS = Keywords.words("between in like ilike similar");
    private static final Set<String> ASCII_COLLATIONS = Keywords.words("C POSIX ucs_basic");
    private static final Set<String> DEFAULT_COLLATIONS = Keywords.words("default C.utf8 C.UTF-8");

    private final Tokens tokens;
    private final OperandParser operands;

    ExpressionParser(Tokens tokens, QueryParser queries) {
        this.tokens = tokens;
        this.operands = new OperandParser(tokens, this, queries);
    }

    Expression expression() {
        return above(Level.NONE);
    }

    List<Expression> list() {
        return tokens.list(this::expression);
    }

    /** An expression whose operators all bind tighter than {@code floor}. */
    Expression above(Level floor) {
        return tokens.nested(() -> {
            Expression left = prefixed();
            for (Level level = nextLevel(); level.compareTo(floor) > 0; level = nextLevel()) {
                left = infix(left, level);
                if (level == Level.COMPARISON && nextLevel() == level) {
                    throw tokens.unexpected();
                }
            }
            return left;
        });
    }

    List<Ordering> optionalOrderBy() {
        return tokens.accept("order", "by") ? tokens.list(this::ordering) : List.of();
    }

    private Ordering ordering() {
        Expression value = expression();
        tokens.refuse("ORDER BY", "using");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst =
                tokens.accept("nulls") ? tokens.expectAny("first", "last").equals("first") : descending;
        return new Ordering(value, descending, nullsFirst);
    }

    private Expression prefixed() {
        if (tokens.accept("not")) {
            return Operator.of("not", above(Level.NOT));
        }
        if (tokens.atAny("-", "+")) {
            String sign = tokens.next().text();
            Expression operand = above(Level.SIGN);
            if (sign.equals("-")
                    && operand instanceof Literal(LiteralKind kind, String digits)
                    && kind == LiteralKind.NUMBER) {
                return new Literal(kind, digits.startsWith("-") ? digits.substring(1) : "-" + digits);
            }
            return Operator.of(sign, operand);
        }
        if (tokens.at(Kind.OPERATOR) && nextLevel() == Level.OTHER) {
            return Operator.of(tokens.next().text(), above(Level.OTHER));
        }
        return operands.operand();
    }

    private Level nextLevel() {
        Token token = tokens.peek();
        if (token.kind() == Kind.OPERATOR) {
            return switch (token.text()) {
                case "=", "<>", "<", ">", "<=", ">=" -> Level.COMPARISON;
                case "+", "-" -> Level.SUM;
                case "*", "/", "%" -> Level.PRODUCT;
                case "^" -> Level.POWER;
                default -> Level.OTHER;
            };
        }
        return switch (token.kind() == Kind.WORD ? token.text() : "") {
            case "or" -> Level.OR;
            case "and" -> Level.AND;
            case "is", "isnull", "notnull" -> Level.IS;
            case "not" -> PATTERN_WORDS.contains(tokens.peek(1).text()) ? Level.PATTERN : Level.NONE;
            case "operator" -> tokens.peek(1).is("(") ? Level.OTHER : Level.NONE;
            case "overlaps" -> Level.OTHER;
            case "at" -> tokens.peek(1).is("time") ? Level.ZONE : Level.NONE;
            case "collate" -> Level.COLLATE;
            case String word -> PATTERN_WORDS.contains(word) ? Level.PATTERN : Level.NONE;
        };
    }

    private Expression infix(Expression left, Level level) {
        return switch (level) {
            case OR, AND -> junction(left, level);
            case IS -> test(left);
            case PATTERN -> pattern(left);
            case ZONE -> {
                tokens.expect("at", "time", "zone");
                yield Call.of("timezone", above(level), left);
            }
            case COLLATE -> collate(left);
            default -> binary(symbol(), left, level);
        };
    }

    /** A chain of any length is one node, so that generated filters do not count as nesting. */
    private Expression junction(Expression first, Level level) {
        String word = tokens.peek().text();
        List<Expression> terms = new ArrayList<>(List.of(first));
        while (tokens.accept(word)) {
            terms.add(above(level));
        }
        return new Operator(word, terms);
    }

    private String symbol() {
        if (!tokens.accept("operator")) {
            return tokens.next().text();
        }
        return tokens.parenthesized(() -> {
            tokens.accept("pg_catalog", ".");
            return tokens.expect(Kind.OPERATOR);
        });
    }

    private Expression binary(String symbol, Expression left, Level level) {
        if (tokens.atAny("any", "some", "all")) {
            boolean all = tokens.next().is("all");
            return new Quantified(symbol, left, all, operands.parenthesized());
        }
        return Operator.of(symbol, left, above(level));
    }

    private Expression test(Expression value) {
        String word = tokens.next().text();
        if (!word.equals("is")) {
            return nullTest(word.equals("notnull"), value);
        }
        boolean negated = tokens.accept("not");
        if (tokens.accept("distinct", "from")) {
            return negateIf(negated, Operator.of("is distinct from", value, above(Level.IS)));
        }
        tokens.refuse("IS", "normalized", "document");
        String test = tokens.expectAny("null", "true", "false", "unknown", "json");
        if (test.equals("json")) {
            tokens.refuse("IS JSON", "value", "scalar", "array", "object", "with", "without");
        }
        return test.equals("null") ? nullTest(negated, value) : negateIf(negated, Operator.of("is " + test, value));
    }

    /** A row is NULL if all its fields are, and not NULL if none is. */
    private static Expression nullTest(boolean negated, Expression value) {
        UnaryOperator<Expression> test = field -> negateIf(negated, Operator.of("is null", field));
        return value instanceof Expression.Row row && !row.fields().isEmpty()
                ? new Operator("and", row.fields().stream().map(test).toList())
                : test.apply(value);
    }

    private Expression pattern(Expression value) {
        boolean negated = tokens.accept("not");
        return switch (tokens.expect(Kind.WORD)) {
            case "between" -> negateIf(negated, between(value));
            case "in" -> negateIf(negated, in(value));
            case "similar" -> {
                tokens.expect("to");
                yield negateIf(negated, Operator.of("~", value, escaped("similar_to_escape", above(Level.PATTERN))));
            }
            case String word -> like((negated ? "!" : "") + (word.equals("like") ? "~~" : "~~*"), value);
        };
    }

    private Expression like(String symbol, Expression value) {
        Expression match = binary(symbol, value, Level.PATTERN);
        return tokens.at("escape") && match instanceof Operator operator
                ? Operator.of(
                        symbol,
                        value,
                        escaped("like_escape", operator.operands().getLast()))
                : match;
    }

    private Expression escaped(String function, Expression pattern) {
        return Call.of(function, pattern, tokens.accept("escape") ? above(Level.PATTERN) : Literal.string("\\"));
    }

    private Expression between(Expression value) {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Expression low = above(Level.PATTERN);
        tokens.expect("and");
        Expression high = above(Level.PATTERN);
        return symmetric
                ? Operator.of("or", within(value, low, high), within(value, high, low))
                : within(value, low, high);
    }

    private static Expression within(Expression value, Expression low, Expression high) {
        return Operator.of("and", Operator.of(">=", value, low), Operator.of("<=", value, high));
    }

    private Expression in(Expression value) {
        List<Expression> candidates = operands.parenthesizedList();
        return candidates.size() == 1
                        && candidates.getFirst() instanceof Subquery query
                        && query.kind() == SubqueryKind.SCALAR
                ? new Quantified("=", value, false, query)
                : new InList(value, candidates);
    }

    private Expression collate(Expression value) {
        tokens.expect("collate");
        return Operator.of(
                switch (collation()) {
                    case C -> Operator.COLLATE_ASCII;
                    case PG_C_UTF8 -> Operator.COLLATE_UNICODE;
                    case DEFAULT -> Operator.COLLATE_DEFAULT;
                },
                value);
    }

    /** The name after {@code COLLATE}. */
    Collation collation() {
        String name = tokens.dottedAfter(tokens.label()).getLast();
        if (ASCII_COLLATIONS.contains(name)) {
            return Collation.C;
        } else if (name.equals(Collation.PG_C_UTF8.sqlName())) {
            return Collation.PG_C_UTF8;
        } else if (!DEFAULT_COLLATIONS.contains(name)) {
            throw Errors.unsupported("collation \"" + name + "\"", "Text always sorts by code point.");
        }
        return Collation.DEFAULT;
    }

    private static Expression negateIf(boolean negated, Expression condition) {
        return negated ? Operator.of("not", condition) : condition;
    }
}
