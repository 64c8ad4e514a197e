package io.minitable.sql.generated;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.GenerationBinder;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.time.DateTimeException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One generated column. Any thread may use it. */
final class GeneratedColumn {
    /** Whatever their arguments, since a key is far shorter than the limits of what a function may build. */
    private static final Set<String> NEVER_FAILING = Set.of(
            "left",
            "right",
            "lower",
            "upper",
            "initcap",
            "libc initcap",
            "reverse",
            "length",
            "strpos",
            "starts_with",
            "md5",
            "ltrim",
            "rtrim",
            "btrim",
            "||",
            "date_trunc");

    private final Column column;
    private final List<ColumnType> keyTypes;
    private final Scalar expression;
    private final boolean mayRefuse;

    @SuppressWarnings("ThreadLocalUsage") // Each column has a function of its own, with buffers.
    private final ThreadLocal<KeyFunction> function;

    GeneratedColumn(TableSchema schema, int position) {
        Scalar bound = GenerationBinder.bind(schema, position);
        this.column = schema.columns().get(position);
        this.keyTypes = schema.keyTypes();
        boolean isFormer = requireNonNull(column.generation()).hasFormerMeanings();
        this.expression = isFormer ? FormerMeanings.ofPatterns(bound) : bound;
        this.mayRefuse = (column.type().precision() > 0)
                || Scalars.contains(bound, part -> mayFail(part) || (column.notNull() && mayMakeNull(part)));
        Scalar computed = isFormer ? FormerMeanings.ofCasts(expression) : expression;
        this.function = ThreadLocal.withInitial(() -> KeyFunction.of(computed));
        var _ = function.get();
    }

    Scalar expression() {
        return expression;
    }

    /** False if {@link #require} is known to pass every key. */
    boolean mayRefuse() {
        return mayRefuse;
    }

    private static boolean mayMakeNull(Scalar part) {
        return Scalars.isNull(part)
                || (part instanceof Scalar.Call call && call.name().equals("nullif"));
    }

    private static boolean mayFail(Scalar part) {
        if (part instanceof Scalar.Cast(Scalar value, SqlType type)) {
            return !Coercions.isString(type.kind())
                    && !(value.type().isInteger()
                            && type.isInteger()
                            && value.type().kind().lengthBytes() <= type.kind().lengthBytes())
                    && !(value.type().is(PgType.TIMESTAMP) || value.type().is(PgType.TIMESTAMPTZ));
        }
        if (!(part instanceof Scalar.Call call)
                || !Scalars.mayFailItself(call)
                || NEVER_FAILING.contains(call.name())) {
            return false;
        }
        return !(call.name().matches("split_part|substr|substring|/|%")
                && (call.type().isInteger() || call.type().is(PgType.TEXT))
                && call.arguments().getLast() instanceof Scalar.Constant(Number last, var _)
                && last.longValue() > 0);
    }

    /** The value for a key, or the error that refuses a row with this key. */
    @Nullable
    Object require(Key key) {
        try {
            return column.coerce(EngineValues.toSql(function.get().apply(key.values(keyTypes)), expression.type()));
        } catch (ArithmeticException | DateTimeException overflow) {
            throw (Numbers.isNumber(expression.type()) ? SqlState.NUMERIC_OUT_OF_RANGE : SqlState.DATETIME_OVERFLOW)
                    .error("generated column \"" + column.name() + "\" is out of range for the key (" + key + ")");
        } catch (JavaBody.Declined _) {
            throw new SqlState("22000")
                    .error(
                            "generated column \"" + column.name() + "\" cannot be computed from the key (" + key + ")",
                            "Its expression meets a negative length, a time that is not written as in ISO 8601, or a pattern that backtracks too much.");
        }
    }

    /** NULL for a key that {@link #require} refuses, which only the scan before the column is added can meet. */
    @Nullable
    Object valueOf(Key key) {
        try {
            return require(key);
        } catch (MinitableException _) {
            return null;
        }
    }
}
