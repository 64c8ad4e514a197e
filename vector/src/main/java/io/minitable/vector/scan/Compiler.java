package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Cells;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.vector.scan.CommonExpressions.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns scalars into one thread's expressions, over the blocks of a shard or the pages of a gateway. Over blocks, what has no kernel
 * becomes a column that is derived, and so is cached. Over pages it is computed in place by its Java body.
 */
final class Compiler {
    /** Bounds the buffers, and the depth of the stack. */
    private static final int MAX_NODES = 2000;

    /** A final step has a formula for each bound and check, and small buffers. */
    private static final int MAX_NODES_OVER_PAGES = 20_000;

    private static final int NODE_BYTES = Selection.BATCH_ROWS * Long.BYTES;

    private final boolean mayGiveUp;
    private final ConditionCompiler conditions = new ConditionCompiler(this);
    private final NumberCompiler numbers = new NumberCompiler(this);
    private final TimeCompiler times = new TimeCompiler(this);
    private final @Nullable PageBatch page;
    private final @Nullable CommonExpressions common;
    private int nodes;
    private int derived;

    /** How many of the parts compiled so far take a wide numeric for a {@code long}, and have no {@link Speculation} around them. */
    private int narrowings;

    /**
     * Makes a compiler.
     *
     * @param mayGiveUp whether an expression may throw {@link Unsupported} as it runs, for a numeric that outgrows a {@code
     *     long}. If not, whatever could do so is derived
     */
    Compiler(boolean mayGiveUp) {
        this.mayGiveUp = mayGiveUp;
        this.page = null;
        this.common = null;
    }

    Compiler(PageBatch page) {
        this.mayGiveUp = true;
        this.page = page;
        this.common = new CommonExpressions(page);
    }

    boolean isOverPages() {
        return page != null;
    }

    ConditionCompiler conditions() {
        return conditions;
    }

    boolean mayGiveUp() {
        return mayGiveUp;
    }

    /** About the memory of its expressions' buffers. */
    long sizeBytes() {
        return (long) NODE_BYTES * nodes;
    }

    void countNode() {
        if (++nodes > (page == null ? MAX_NODES : MAX_NODES_OVER_PAGES)) {
            throw new Unsupported("size");
        }
    }

    /** Whether its values can be a vector. */
    boolean isNumber(Scalar scalar) {
        return Domain.of(scalar).isNumber() && (mayGiveUp || !Limits.isWide(scalar.type()));
    }

    /** A number as one {@code long} for each row. If its type is wide, that may turn out not to do. */
    Expression number(Scalar scalar) {
        if (!isNumber(scalar)) {
            throw Domain.unsupported();
        } else if (Limits.isWide(scalar.type())) {
            noteNarrowing();
        }
        return once(scalar, Form.NUMBER, this::compileNumber);
    }

    private Expression once(Scalar written, Form form, Function<Scalar, Expression> compiler) {
        countNode();
        Scalar scalar = FinalFunction.expanded(written);
        return common == null || scalar instanceof Constant || (scalar instanceof Variable && isNumber(scalar))
                ? compiler.apply(scalar)
                : common.shared(scalar, form, compiler);
    }

    private Expression compileNumber(Scalar scalar) {
        int derivedBefore = derived;
        int narrowingsBefore = narrowings;
        Expression kernel = switch (scalar) {
            case Constant constant -> constant(constant, constant.type().scale());
            case Cast cast -> isNumber(cast.value()) ? convert(cast.value(), cast.type()) : null;
            case Call call -> call(call);
            default -> null;
        };
        boolean isWide = Limits.isWide(scalar.type());
        boolean narrows = !isWide && takeNarrowings(narrowingsBefore);
        if (kernel == null || isBetterWhole(scalar, derivedBefore)) {
            return isWide && page != null ? new Speculation.Narrowed(column(scalar)) : column(scalar);
        }
        return narrows ? new Speculation.OfExpression(kernel, later(() -> ofAnyWidth(scalar))) : kernel;
    }

    /** A number that may have {@linkplain Vector#highs high halves}. Over pages, it may also be a value of any other type. */
    Expression value(Scalar scalar) {
        if (!isNumber(scalar)) {
            return once(scalar, Form.VALUE, this::ofAnyWidth);
        }
        return !Limits.isWide(scalar.type())
                ? number(scalar)
                : once(scalar, Form.VALUE, wide -> {
                    int before = narrowings;
                    Expression narrow = number(wide);
                    narrowings = before;
                    return narrow instanceof Expression.Fixed
                            ? narrow
                            : new Speculation.OfExpression(narrow, later(() -> ofAnyWidth(wide)));
                });
    }

    /** An expression that takes none of its own operands for {@code long}s. */
    Expression ofAnyWidth(Scalar scalar) {
        if (scalar instanceof Call call && isChoice(call)) {
            return requireNonNull(choice(call, result -> value(as(result, call.type()))));
        }
        return column(scalar);
    }

    private static Scalar as(Scalar result, SqlType type) {
        return result.type().equals(type)
                ? result
                : Scalars.isNull(result) ? new Constant(null, type) : new Cast(result, type);
    }

    void noteNarrowing() {
        narrowings++;
    }

    int narrowings() {
        return narrowings;
    }

    /** Whether there have been any since, in which case the caller must put a {@link Speculation} around them. */
    boolean takeNarrowings(int before) {
        boolean any = narrowings > before && page != null;
        narrowings = before;
        return any;
    }

    /** Compiles something while the rest is running. */
    <T> Supplier<T> later(Supplier<T> compilation) {
        return () -> {
            if (common != null) {
                common.seal();
            }
            return compilation.get();
        };
    }

    /** The values of a variable, or of an expression that has no kernel. */
    Expression column(Scalar scalar) {
        if (page == null) {
            noteColumn(scalar);
            return new ColumnValues(scalar);
        }
        PageBatch rows = page;
        return once(scalar, Form.WITHOUT_KERNEL, _ -> {
            JavaBody body = Bodies.of(scalar);
            return body == null ? new PageValues(rows, scalar) : new RowFunction(scalar, body, this, rows::noteObject);
        });
    }

    void noteColumn(Scalar scalar) {
        derived += scalar instanceof Variable ? 0 : 1;
    }

    /** How many derived columns it has asked for. */
    int derived() {
        return derived;
    }

    /**
     * Whether a choice or a junction over one variable has a derived part. As a whole it takes one look-up, and its guards
     * then keep that part from the values on which it would fail.
     */
    boolean isBetterWhole(Scalar scalar, int derivedBefore) {
        return derived > derivedBefore
                && scalar instanceof Call call
                && (isChoice(call)
                        || isSearch(call)
                        || call.name().equals("and")
                        || call.name().equals("or"))
                && Trees.variables(scalar).size() == 1;
    }

    /** Whether it tests for a part of a text, which takes less than finding its place. */
    private static boolean isSearch(Call call) {
        return call.name().equals(">")
                && call.arguments().getFirst() instanceof Call place
                && place.name().equals("strpos")
                && call.arguments().getLast().equals(Scalars.integer(0));
    }

    static @Nullable Expression constant(Constant constant, int scale) {
        if (constant.value() == null) {
            return new Expression.Fixed(null);
        }
        Long number = Domain.numberOf(constant, scale);
        return number == null ? null : new Expression.Fixed(number);
    }

    /** A number as another type, or null if there is no kernel for that. */
    @Nullable
    Expression convert(Scalar value, SqlType type) {
        if (value.type().equals(type)) {
            return number(value);
        }
        return TimeCompiler.isTime(type) ? times.convert(value, type) : numbers.convert(value, type);
    }

    private @Nullable Expression call(Call call) {
        if (ConditionCompiler.isCondition(call)) {
            return new Choice(
                    List.of(conditions.of(call, true), conditions.of(call, false)),
                    List.of(new Expression.Fixed(1L), new Expression.Fixed(0L), new Expression.Fixed(null)));
        }
        if (isChoice(call)) {
            return choice(
                    call,
                    result -> page != null
                            ? number(as(result, call.type()))
                            : isNumber(result) ? convert(result, call.type()) : null);
        }
        Expression time = times.call(call);
        return time != null || !call.arguments().stream().allMatch(this::isNumber) ? time : numbers.call(call);
    }

    /** Whether it is a choice, or logic. Those have no Java bodies, since they decide which rows their operands see. */
    static boolean isLazy(Scalar scalar) {
        return scalar instanceof Call call && (isChoice(call) || ConditionCompiler.isLogic(call));
    }

    private static boolean isChoice(Call call) {
        return call.name().equals("case")
                || call.name().equals("coalesce")
                || call.name().equals("nullif");
    }

    private @Nullable Expression choice(Call call, Function<Scalar, @Nullable Expression> compiler) {
        List<Scalar> parts = call.arguments();
        if (call.name().equals("nullif")) {
            parts = List.of(new Call("=", parts, SqlType.BOOLEAN), new Constant(null, call.type()), parts.getFirst());
        }
        boolean coalesce = call.name().equals("coalesce");
        List<Condition> tests = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            if (!coalesce && i % 2 == 0 && i + 1 < parts.size()) {
                tests.add(conditions.of(parts.get(i), true));
                continue;
            }
            Expression result = compiler.apply(parts.get(i));
            if (result == null) {
                return null;
            }
            results.add(result);
        }
        return coalesce ? results.stream().reduce(Choice.Otherwise::new).orElseThrow() : new Choice(tests, results);
    }

    /** A key of groups. Strings are numbered by the pool. */
    Expression key(Scalar scalar, StringPool pool) {
        return Domain.of(scalar).isNumber() ? number(scalar) : string(scalar, pool);
    }

    private Expression string(Scalar scalar, StringPool pool) {
        countNode();
        if (Domain.of(scalar) != Domain.BYTES && Domain.of(scalar) != Domain.OPAQUE) {
            throw Domain.unsupported();
        }
        int before = derived;
        Expression kernel = switch (unrelabelled(scalar)) {
            case Constant(Object value, var _) when value == null -> new Expression.Fixed(null);
            case Constant(Object value, var type)
            when Domain.of(type) == Domain.BYTES -> new Expression.Fixed(pool.numberOf(Cells.encode(value)));
            case Call call
            when isChoice(call) && Domain.of(call) == Domain.BYTES -> choice(call, result -> string(result, pool));
            default -> null;
        };
        if (kernel != null && !isBetterWhole(scalar, before)) {
            return kernel;
        }
        noteColumn(unrelabelled(scalar));
        return pool.numbersOf(unrelabelled(scalar));
    }

    /** Without the casts between kinds of text, which change nothing. */
    static Scalar unrelabelled(Scalar scalar) {
        return scalar instanceof Cast cast
                        && isText(cast.type())
                        && isText(cast.value().type())
                ? unrelabelled(cast.value())
                : scalar;
    }

    private static boolean isText(SqlType type) {
        return type.is(PgType.TEXT) || type.is(PgType.VARCHAR);
    }
}
