package io.minitable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. Keyword forms such as {@code BETWEEN} or {@code EXTRACT} are operators and calls. */
public sealed interface Expression {
    enum LiteralKind {
        NULL,
        BOOLEAN,
        NUMBER,
        STRING
    }

    /** A constant. A number's text includes its sign, and a string's has its escapes resolved. */
    record Literal(LiteralKind kind, String text) implements Expression {
        public static Literal string(String text) {
            return new Literal(LiteralKind.STRING, text);
        }

        public static Literal number(long value) {
            return new Literal(LiteralKind.NUMBER, Long.toString(value));
        }
    }

    /** {@code $1} is number 1. */
    record Parameter(int number) implements Expression {}

    /** A column, after the schema and table that qualify it, if any. */
    record ColumnName(List<String> parts) implements Expression {
        public static ColumnName of(String... parts) {
            return new ColumnName(List.of(parts));
        }
    }

    /** {@code *} or {@code table.*}. */
    record Star(@Nullable String table) implements Expression {}

    /** The keyword {@code DEFAULT} in {@code VALUES} or {@code SET}. */
    record Default() implements Expression {}

    /** A symbol such as {@code +}, {@code []} or {@code [:]} for a subscript or a slice, or keywords such as {@code is null}. */
    record Operator(String name, List<Expression> operands) implements Expression {
        /** What a symbol is made of. */
        public static final String CHARACTERS = "+-*/<>=~!@#%^&|`?";

        /** {@code COLLATE} with a collation that has no letters beyond ASCII, such as "C". */
        public static final String COLLATE_ASCII = "collate ascii";

        /** {@code COLLATE pg_c_utf8}. */
        public static final String COLLATE_UNICODE = "collate unicode";

        public static final String COLLATE_DEFAULT = "collate default";

        public static Operator of(String name, Expression... operands) {
            return new Operator(name, List.of(operands));
        }

        public boolean isCollate() {
            return name.equals(COLLATE_ASCII) || name.equals(COLLATE_UNICODE) || name.equals(COLLATE_DEFAULT);
        }
    }

    /** A call of any kind of function. {@code count(*)} has the one argument {@link Star}. */
    record Call(
            Name name,
            List<Expression> arguments,
            boolean distinct,
            List<Ordering> order,
            boolean withinGroup,
            @Nullable Expression filter,
            @Nullable Window over)
            implements Expression {
        public static Call of(String name, Expression... arguments) {
            return new Call(Name.of(name), List.of(arguments), false, List.of(), false, null, null);
        }
    }

    /** {@code name => value}. */
    record NamedArgument(String name, Expression value) implements Expression {}

    record Cast(Expression value, TypeName type) implements Expression {}

    record When(Expression condition, Expression result) {}

    record Case(
            @Nullable Expression operand,
            List<When> branches,
            @Nullable Expression otherwise) implements Expression {}

    record InList(Expression value, List<Expression> candidates) implements Expression {}

    /** {@code left operator ANY (right)} or {@code ALL}, where the right is an array or a {@link Subquery}. */
    record Quantified(String operator, Expression left, boolean all, Expression right) implements Expression {}

    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY
    }

    record Subquery(SubqueryKind kind, Query query) implements Expression {}

    record ArrayOf(List<Expression> elements) implements Expression {}

    record Row(List<Expression> fields) implements Expression {}

    /** {@code (value).name}. */
    record Field(Expression value, String name) implements Expression {}

    enum GroupingKind {
        ROLLUP,
        CUBE,
        SETS
    }

    /** An item of {@code GROUP BY} that stands for several groupings. */
    record Grouping(GroupingKind kind, List<Expression> items) implements Expression {}

    /** One key of {@code ORDER BY}, with PostgreSQL's default for nulls filled in. */
    record Ordering(Expression value, boolean descending, boolean nullsFirst) {}

    /** What follows {@code OVER}; {@code base} names a window of the {@code WINDOW} clause. */
    record Window(
            @Nullable String base,
            List<Expression> partition,
            List<Ordering> order,
            @Nullable Frame<Expression> frame) {}
}
