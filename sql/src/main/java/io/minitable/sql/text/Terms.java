package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles one expression into terms, whose number and memory it bounds. */
public final class Terms {
    /** Bounds the depth of the stack, and the work between two looks for a cancel. */
    private static final int MAX_TERMS = 256;

    private static final int MAX_BYTES = 4 << 20;

    /** Gives the terms that read rows. It is asked about each part first, so it may take over more than variables. */
    @FunctionalInterface
    public interface Leaves {
        @Nullable
        Term of(Scalar part, Terms terms);
    }

    private final Leaves leaves;
    private int count;
    private int sizeBytes;

    private Terms(Leaves leaves) {
        this.leaves = leaves;
    }

    /** The term of an expression, or null if only DuckDB computes some part of it. */
    public static @Nullable Term compile(Scalar expression, Leaves leaves) {
        try {
            return new Terms(leaves).of(expression);
        } catch (Declined lacksKernel) {
            return null;
        }
    }

    /** The term of a part. Declining it declines the whole expression. */
    public Term of(Scalar part) {
        Declined.unless(++count <= MAX_TERMS);
        Term leaf = leaves.of(part, this);
        return leaf != null
                ? leaf
                : switch (part) {
                    case Constant(Object value, SqlType type) -> constant(value, type);
                    case Cast cast ->
                        CastTerms.of(this, of(cast.value()), cast.value().type(), cast.type());
                    case Call call when !call.arguments().isEmpty() -> call(call);
                    default -> throw new Declined();
                };
    }

    Term argument(Call call, int position) {
        return of(call.arguments().get(position));
    }

    Term[] arguments(Call call) {
        return call.arguments().stream().map(this::of).toArray(Term[]::new);
    }

    private Term call(Call call) {
        SqlType first = call.arguments().getFirst().type();
        PatternTest test = PatternTest.of(call);
        if (test != null) {
            charge(test.matcher().automaton().sizeBytes());
            Term text = of(test.text());
            return strict(out -> out.set(test.matcher().matches(text.bytes, text.start, text.end)), text);
        }
        Term logic = LogicTerms.of(this, call);
        Term ofAnyType = logic != null ? logic : ArrayTerms.of(this, call);
        if (ofAnyType != null) {
            return ofAnyType;
        } else if (isJson(first)) {
            return JsonTerms.of(this, call);
        }
        Declined.unless(isText(first) || first.is(PgType.BPCHAR));
        return RegexTerms.isExtraction(call) ? RegexTerms.of(this, call) : StringTerms.of(this, call);
    }

    /** A term that is NULL if one of these operands is. The body evaluates any others itself. */
    public Term strict(Applied.Body body, Term... operands) {
        return new Applied(
                this,
                body,
                Arrays.stream(operands)
                        .filter(operand -> !(operand instanceof Fixed fixed && fixed.isPresent))
                        .toArray(Term[]::new));
    }

    /** That of the buffers and the compiled patterns. */
    int sizeBytes() {
        return sizeBytes;
    }

    void charge(int moreBytes) {
        Declined.unless(moreBytes <= MAX_BYTES - sizeBytes);
        sizeBytes += moreBytes;
    }

    Term constant(@Nullable Object value, SqlType type) {
        var fixed = new Fixed(value != null);
        switch (value) {
            case null -> {}
            case String text
            when isHeldAsText(type) -> {
                byte[] encoded = text.getBytes(UTF_8);
                fixed.set(encoded, 0, encoded.length);
            }
            case Boolean truth -> fixed.set(truth);
            case Number whole when type.isInteger() -> fixed.set(whole.longValue());
            case List<?> elements when ArrayTerms.holds(type) -> fixed.set(ArrayTerms.constant(this, elements));
            default -> throw new Declined();
        }
        return fixed;
    }

    /** Whether values of the type are equal and ordered as their bytes are. */
    static boolean isText(SqlType type) {
        return type.is(PgType.TEXT) || type.is(PgType.VARCHAR);
    }

    static boolean isJson(SqlType type) {
        return type.is(PgType.JSON) || type.is(PgType.JSONB);
    }

    public static boolean isHeldAsText(SqlType type) {
        return isText(type) || isJson(type) || type.is(PgType.BPCHAR);
    }

    public static boolean isWhole(SqlType type) {
        return type.isInteger() || type.is(PgType.BOOL);
    }

    /** Whether it takes a part out of a text or of JSON by constants, in a way that cannot fail. */
    public static boolean takesPart(Call call) {
        boolean cuts = JsonTerms.isPath(call)
                || (call.name().equals("split_part")
                        && !call.arguments().getLast().equals(Scalars.integer(0)))
                || (call.name().equals("substring") && RegexTerms.isExtraction(call));
        return cuts && call.arguments().stream().skip(1).allMatch(Constant.class::isInstance);
    }

    /** The text whose characters an expression counts, if that is all it does. */
    public static @Nullable Scalar measuredBy(Scalar expression) {
        return expression instanceof Call call && StringTerms.LENGTHS.contains(call.name())
                ? unrelabelled(call.arguments().getFirst())
                : null;
    }

    /** Without the casts between kinds of text, which change nothing. */
    public static Scalar unrelabelled(Scalar scalar) {
        return scalar instanceof Cast(Scalar value, SqlType type) && isText(type) && isText(value.type())
                ? unrelabelled(value)
                : scalar;
    }

    private static final class Fixed extends Term {
        private final boolean isPresent;

        Fixed(boolean isPresent) {
            this.isPresent = isPresent;
        }

        @Override
        public boolean evaluate() {
            return isPresent;
        }
    }
}
