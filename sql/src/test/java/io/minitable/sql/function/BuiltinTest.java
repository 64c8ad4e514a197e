package io.minitable.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import org.junit.jupiter.api.Test;

class BuiltinTest {
    private static final Scalar X = new Scalar.Variable(1, "x", SqlType.INTEGER);

    @Test
    void theCallsOfOneOverloadHaveOneObject() {
        Builtin plus = call("+", X, X).function();
        assertThat(call("+", X, Scalars.integer(1)).function()).isSameAs(plus);
        assertThat(call("-", X, X).function()).isNotSameAs(plus);
        assertThat(plus.isStrict()).isTrue();
        assertThat(plus.isVolatile()).isFalse();
        assertThat(call("random").function().isVolatile()).isTrue();
        assertThat(Builtins.of(Scalars.aggregate("max", X)).role()).isEqualTo(Role.GREATEST);
    }

    @Test
    void monotonicityMayDependOnAConstant() {
        assertThat(inFirst(call("*", X, Scalars.integer(2)))).isEqualTo(Monotonicity.INCREASING);
        assertThat(inFirst(call("*", X, Scalars.integer(-2)))).isEqualTo(Monotonicity.DECREASING);
        assertThat(inFirst(call("*", X, X))).isEqualTo(Monotonicity.NONE);
        assertThat(inFirst(call("<", X, X))).isEqualTo(Monotonicity.DECREASING);
    }

    @Test
    void nothingIsAssumedOfAnUnlistedFunction() {
        Call bits = call("&", X, X);
        assertThat(bits.function().role()).isEqualTo(Role.UNLISTED);
        assertThat(inFirst(bits)).isEqualTo(Monotonicity.NONE);
    }

    private static Monotonicity inFirst(Call call) {
        return call.function().monotonicity(call.arguments(), 0);
    }

    private static Call call(String name, Scalar... arguments) {
        return (Call) Scalars.call(name, arguments);
    }
}
