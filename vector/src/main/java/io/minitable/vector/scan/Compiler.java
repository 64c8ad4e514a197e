package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Cells;
import io.minitable.sql.compute.Bodies;
import io.minitable.sql.compute.LogicBodies;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.text.Terms;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.CommonExpressions.Form;
import io.minitable.vector.scan.CpuShares.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns scalars into one thread's expressions, over the blocks of a shard or the pages of a gateway. What has no kernel is computed by
 * its Java body. Over blocks, unless it is {@linkplain #isLocal local}, it becomes a column that is derived instead.
 */
final class Compiler {
    /** Bounds the buffers, and the depth of the stack. */
    private static final int MAX_NODES = 2000;

    /** A final step has a formula for each bound and check, and small buffers. */
    private static final int MAX_NODES_OVER_PAGES = 20_000;

    private static final int NODE_BYTES = Selection.BATCH_ROWS * Long.BYTES;

    private final ConditionCompiler conditions = new ConditionCompiler(this);
    private final NumberCompiler numbers = new NumberCompiler(this);
    private final TimeCompiler times = new TimeCompiler(this);
    private final @Nullable PageBatch page;
    private final @Nullable CommonExpressions common;
    private final Map<Scalar, LimbFields> limbs = new HashMap<>();
    private final SharedValues shared = new SharedValues();
    private final HeldObjects held = new HeldObjects();
    private final List<LongSupplier> tableBytes = new ArrayList<>();
    private int nodes;
    private int derived;

    /** How many of the parts compiled so far take a wide numeric for a {@code long}, and have no {@link Speculation} around them. */
    private int narrowings;

    /** Over blocks. */
    Compiler() {
        this.page = null;
        this.common = null;
    }

    Compiler(PageBatch page) {

        this.page = page;
        this.common = new CommonExpressions(page);
    }

    boolean isOverPages() {
        return page != null;
    }

    TimeCompiler times() {
        return times;
    }

    ConditionCompiler conditions() {
        return conditions;
    }

    /** The texts and other objects of the last batch, which its expressions still hold. */
    long heldBytes() {
        return held.sizeBytes();
    }

    /** About the memory of its expressions' buffers. */
    long sizeBytes() {
        long bytes = (long) NODE_BYTES * nodes + held.sizeBytes();
        for (LongSupplier table : tableBytes) {
            bytes += table.getAsLong();
        }
        return bytes;
    }

    /** Counts what an expression has beyond its buffers. */
    void countMemory(LongSupplier bytes) {
        tableBytes.add(bytes);
    }

    HeldObjects.Share newShare() {
        return held.new Share();
    }

    void countNode() {
        if (++nodes > (page == null ? MAX_NODES : MAX_NODES_OVER_PAGES)) {
            throw new Unsupported("size");
        }
    }

    /** Whether its values can be a vector. */
    boolean isNumber(Scalar scalar) {
        return Domain.of(scalar).isNumber();
    }

    /** A number as one {@code long} for each row. If its type is wide, that may turn out not to do. */
    Expression number(Scalar scalar) {
        if (!isNumber(scalar)) {
            throw Domain.unsupported();
        } else if (Limits.isWide(scalar.type())) {
            noteNarrowing();
        }
        Expression kernel = once(scalar, Form.NUMBER, this::compileNumber);
        return page == null ? shared.share(scalar, kernel) : kernel;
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
            if (page == null && (kernel != null || !hasLocalBody(scalar))) {
                return derivedColumn(scalar);
            }
            return tabulated(scalar, isWide ? new Speculation.Narrowed(withoutKernel(scalar)) : withoutKernel(scalar));
        }
        Expression whole = narrows
                ? new Speculation.OfExpression(Limits.OUTGROWN, kernel, later(() -> ofAnyWidth(scalar)))
                : kernel;
        return kernel instanceof FloatArithmetic.Unary function && function.isDear() ? tabulated(scalar, whole) : whole;
    }

    /** The rows of a page are groups, which seldom repeat. */
    private Expression tabulated(Scalar scalar, Expression dear) {
        Expression table = page == null ? Tabulated.of(scalar, this, dear, () -> dear) : null;
        return table == null ? dear : table;
    }

    /** A number that may have {@linkplain Vector#highs high halves}. It may also be an interval or a recipe, or over pages a value of any type. */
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
                            : new Speculation.OfExpression(Limits.OUTGROWN, narrow, later(() -> ofAnyWidth(wide)));
                });
    }

    /** An expression that takes none of its own operands for {@code long}s. */
    Expression ofAnyWidth(Scalar scalar) {
        if (scalar instanceof Call call && isChoice(call)) {
            return requireNonNull(choice(call, result -> value(as(result, call.type()))));
        }
        List<Scalar> operands = scalar.children();
        if (scalar instanceof Call call
                && Comparisons.isComparison(call.name())
                && Limits.isWide(operands.getFirst().type())
                && operands.getFirst().type().equals(operands.getLast().type())) {
            return new WideArithmetic.Comparison(
                    LogicBodies.test(call.name()), value(operands.getFirst()), value(operands.getLast()));
        }
        Expression kernel = Limits.isWide(scalar.type()) ? WideArithmetic.of(scalar, this) : null;
        return kernel == null ? withoutKernel(scalar) : kernel;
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
        boolean any = narrowings > before;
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
    Expression withoutKernel(Scalar scalar) {
        if (page == null) {
            Supplier<Expression> read = () -> {
                Expression numbers = derivedColumn(scalar);
                return Limits.isWide(scalar.type()) ? new WideValues(scalar) : numbers;
            };
            return hasLocalBody(scalar)
                    ? new Speculation.OfExpression(
                            RowFunction.DECLINED,
                            new RowFunction(scalar, requireNonNull(Bodies.of(scalar)), this),
                            read)
                    : read.get();
        }
        PageBatch rows = page;
        return once(scalar, Form.WITHOUT_KERNEL, _ -> {
            JavaBody body = Bodies.of(scalar);
            return body == null ? new PageValues(rows, scalar, newShare()) : new RowFunction(scalar, body, this);
        });
    }

    /** The numbers of a column that the source has, or derives. */
    Expression derivedColumn(Scalar scalar) {
        if (!isNumber(scalar)) {
            throw hasLocalBody(scalar) ? new Unsupported(RowFunction.DECLINED) : Domain.unsupported();
        }
        noteColumn(scalar);
        return shared.column(scalar);
    }

    /**
     * Whether it is computed in place over blocks too. That goes for numbers, times, intervals and recipes. A function of text is derived,
     * since it is then computed once for each entry of a dictionary, and kept.
     */
    static boolean isLocal(Scalar scalar) {
        return isLazy(scalar) ? areLocal(scalar.children()) : hasLocalBody(scalar);
    }

    private static boolean hasLocalBody(Scalar scalar) {
        JavaBody body = Bodies.of(scalar);
        boolean isText = !Domain.of(scalar).isNumber() && !scalar.type().is(PgType.INTERVAL);
        return body != null
                && (!isText || scalar instanceof Constant || Scalars.contains(scalar, Scalars::isOfRewrite))
                && areLocal(body.operandsOf(scalar));
    }

    private static boolean areLocal(List<Scalar> operands) {
        return operands.stream().allMatch(operand -> Domain.of(operand).isNumber() || isLocal(operand));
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
        if (PlanFunction.LIMB_FIELD.is(call)
                && page == null
                && PlanFunction.RECIPE_LIMBS.is(call.arguments().getFirst())
                && isLocal(call)
                && call.arguments().getLast() instanceof Constant(Integer position, var _)) {
            return limbs.computeIfAbsent(call.arguments().getFirst(), cut -> new LimbFields(cut, this))
                    .at(position);
        }
        if (isChoice(call)) {
            return choice(call, result -> number(as(result, call.type())));
        } else if (PlanFunction.HASH_BUCKET.is(call)) {
            return HashBucketKernels.of(call.arguments().getFirst(), this);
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
        if (Domain.of(scalar).isNumber()) {
            return number(scalar);
        }
        // A pool that has numbered a constant adopts no dictionary, so a choice that may be derived whole is tried on
        // another.
        if (unrelabelled(scalar) instanceof Call call
                && isChoice(call)
                && Trees.variables(call).size() == 1) {
            var trial = new Compiler();
            Expression _ = trial.string(call, new StringPool());
            if (trial.isBetterWhole(call, 0)) {
                noteColumn(call);
                return pool.numbersOf(call);
            }
        }
        return string(scalar, pool);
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
            case Call call
            when call.name().equals("zoned to_char") -> page == null ? Labels.ofTime(call, pool, this) : null;
            case Cast cast when cast.type().is(PgType.TEXT) -> page == null ? Labels.ofNumber(cast, pool, this) : null;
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
        return Terms.unrelabelled(scalar);
    }
}
