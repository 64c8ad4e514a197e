package io.minitable.sql.compute;

import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.value.Interval;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the Java body of an expression. */
public final class Bodies {
    private Bodies() {}

    public static void register(JavaBody.Registrar registrar) {
        LogicBodies.register(registrar);
        IntegerBodies.register(registrar);
        FloatBodies.register(registrar);
        NumericBodies.register(registrar);
        TimeBodies.register(registrar);
        IntervalBodies.register(registrar);
        FieldBodies.register(registrar);
        TextBodies.register(registrar);
        ArrayBodies.register(registrar);
    }

    /** The body of a call, a cast or a constant, or null if it has none. */
    public static @Nullable JavaBody of(Scalar scalar) {
        return switch (scalar) {
            case Call call -> call.function().inJava(call);
            case Cast cast -> CastBodies.of(cast.value().type(), cast.type());
            case Constant constant -> _ -> boxed(constant.value(), constant.type());
            default -> null;
        };
    }

    /** A value in the form of SQL or of DuckDB, as {@link Arguments#value} gives it. */
    public static @Nullable Object boxed(@Nullable Object value, SqlType type) {
        return value == null
                ? null
                : switch (value) {
                    case Short _, Integer _ -> ((Number) value).longValue();
                    case BigDecimal number when type.isFloatingNumeric() -> number.doubleValue();
                    case BigDecimal number -> number.setScale(type.scale(), RoundingMode.HALF_UP);
                    case Instant instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
                    case EngineInterval(int months, int days, long micros) -> new Interval(months, days, micros);
                    case PackedDoubles _ -> value;
                    case List<?> elements ->
                        elements.stream()
                                .map(element -> boxed(element, type.element()))
                                .toList();
                    default -> value;
                };
    }
}
