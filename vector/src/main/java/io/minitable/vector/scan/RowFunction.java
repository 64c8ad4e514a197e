package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.compute.BoxedArguments;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.ValueOrder;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Boxing;
import io.minitable.vector.page.Halves;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a function's {@link JavaBody} to one row after another. It is how anything without a kernel is computed in place. */
final class RowFunction implements Expression, Arguments {
    static final String DECLINED = "a rare value";

    /** From so many rows on, it looks for an earlier row with the same argument. */
    private static final int MIN_REPEATING_ROWS = 64;

    private final JavaBody body;
    private final boolean isStrict;
    private final SqlType type;
    private final Domain domain;
    private final Limits limits;
    private final SqlType[] types;
    private final Domain[] domains;
    private final Expression[] operands;
    private final @Nullable Vector[] vectors;

    /** For each operand, what is kept of a row's position: nothing for a constant, which is held once. */
    private final int[] positionMasks;

    private final int varyingCount;
    private final HeldObjects.Share held;
    private final Vector out = new Vector();
    private int lastVarying;
    private int position;

    /** By the hash of an argument, a row that had it, or else any row. */
    private short[] earlier = {};

    RowFunction(Scalar call, JavaBody body, Compiler compiler) {
        List<Scalar> scalars = body.operandsOf(call);
        this.body = Recipe.isCostly(call) ? new RememberedBody(body, compiler.newShare()) : body;
        this.held = compiler.newShare();
        this.isStrict = !(call instanceof Call called) || called.function().isStrict();
        this.type = call.type();
        this.domain = Domain.of(type);
        this.limits = Limits.of(type);
        this.types = new SqlType[scalars.size()];
        this.domains = new Domain[types.length];
        this.operands = new Expression[types.length];
        this.vectors = new Vector[types.length];
        this.positionMasks = Heap.ints(types.length);
        int varying = 0;
        for (int i = 0; i < types.length; i++) {
            types[i] = scalars.get(i).type();
            domains[i] = Domain.of(types[i]);
            operands[i] = compiler.value(scalars.get(i));
            if (!(scalars.get(i) instanceof Constant)) {
                positionMasks[i] = -1;
                lastVarying = i;
                varying++;
            }
        }
        this.varyingCount = varying;
    }

    @Override
    public Vector evaluate(Selection batch) {
        batch.frame().checkpoint();
        held.clear();
        out.reset(batch.count()).fill(0).unbounded();
        if (!domain.isNumber()) {
            out.box();
        }
        for (int i = 0; i < operands.length; i++) {
            if (positionMasks[i] != 0 || vectors[i] == null || vector(i).hasNulls) {
                vectors[i] = operands[i].evaluate(batch);
            }
            if (isStrict) {
                out.addNulls(vector(i));
            }
        }
        boolean mayRepeat = varyingCount == 1
                && out.count >= MIN_REPEATING_ROWS
                && !vector(lastVarying).isWide
                && (out.isBoxed || vector(lastVarying).isBoxed);
        try {
            for (position = 0; position < out.count; position++) {
                if (!out.isNull(position)) {
                    int same = varyingCount == 0 ? 0 : mayRepeat ? firstAlike(vector(lastVarying)) : position;
                    if (same < position) {
                        out.set(position, out, same);
                    } else {
                        store(body.apply(this));
                    }
                }
            }
        } catch (ArithmeticException | DateTimeException overflow) {
            throw limits.outOfRange();
        } catch (JavaBody.Declined _) {
            throw new Unsupported(DECLINED);
        }
        return out;
    }

    /** An earlier row with the argument of this one, or else this one. Rows that share an object mostly share a number too. */
    @SuppressWarnings("ReferenceEquality")
    private int firstAlike(Vector argument) {
        if (argument.isNull(position)) {
            return position;
        }
        earlier = earlier.length == 0 ? new short[Selection.BATCH_ROWS] : earlier;
        long key = argument.values[position];
        int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> 48) % Selection.BATCH_ROWS;
        int row = earlier[slot];
        if (row < position
                && !argument.isNull(row)
                && (argument.isBoxed
                        ? argument.objects[row] == argument.objects[position]
                        : argument.values[row] == key)) {
            return row;
        }
        earlier[slot] = (short) position;
        return position;
    }

    private void store(@Nullable Object result) {
        if (result == null) {
            out.setNull(position);
        } else if (domain == Domain.FLOAT) {
            out.values[position] = Double.doubleToRawLongBits(((Number) result).doubleValue());
        } else if (domain != Domain.INTEGER) {
            out.objects[position] = held.hold(result);
            out.values[position] = position;
        } else if (result instanceof BigDecimal || type.scale() > 0) {
            storeDecimal(ValueOrder.exact((Number) result).setScale(type.scale(), RoundingMode.HALF_UP));
        } else {
            out.values[position] =
                    limits.checked(result instanceof Long whole ? whole : BoxedArguments.wholeOf(result));
        }
    }

    private void storeDecimal(BigDecimal number) {
        if (number.precision() <= Limits.LONG_DIGITS || type.isInteger()) {
            out.values[position] =
                    limits.checked(number.scaleByPowerOfTen(type.scale()).longValueExact());
        } else if (number.precision() > type.precision()) {
            throw limits.outOfRange();
        } else {
            BigInteger units = number.unscaledValue();
            out.values[position] = units.longValue();
            if (units.bitLength() >= Long.SIZE) {
                out.widen().highs[position] = Halves.highOf(units);
            }
        }
    }

    private Vector vector(int index) {
        return requireNonNull(vectors[index]);
    }

    @Override
    public int count() {
        return operands.length;
    }

    @Override
    public boolean isNull(int index) {
        return vector(index).isNull(position & positionMasks[index]);
    }

    @Override
    public long whole(int index) {
        return vector(index).values[position & positionMasks[index]];
    }

    @Override
    public double real(int index) {
        if (domains[index] == Domain.FLOAT) {
            return Double.longBitsToDouble(whole(index));
        }
        return vector(index).high(position & positionMasks[index]) == 0
                ? FloatArithmetic.FromInteger.nearest(whole(index), types[index].scale())
                : decimal(index).doubleValue();
    }

    @Override
    public BigDecimal decimal(int index) {
        return vector(index).decimal(position & positionMasks[index], types[index].scale());
    }

    @Override
    public Object value(int index) {
        if (!domains[index].isNumber()) {
            return requireNonNull(vector(index).objects[position & positionMasks[index]]);
        }
        return types[index].isFixedNumeric() ? decimal(index) : Boxing.valueOf(whole(index), types[index]);
    }
}
