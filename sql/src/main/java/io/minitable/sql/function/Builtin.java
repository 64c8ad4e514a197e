package io.minitable.sql.function;

import io.minitable.core.ClusterVersion;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a built-in function or operator: its signature, how it is computed, and what planners may assume of it. There
 * is one object for each, which a {@link Scalar.Call} holds.
 */
public final class Builtin {
    private static final Set<String> VOLATILE = Set.of("random", "gen_random_uuid", "clock_timestamp");

    private final String name;
    private final Overload overload;
    private final Function<List<Scalar>, SqlType> result;
    private final Body body;
    private final ClusterVersion since;
    private JavaBody.Factory java = _ -> null;
    private boolean needsGateway;

    Builtin(String name, Overload overload, Function<List<Scalar>, SqlType> result, Body body, ClusterVersion since) {
        this.name = name;
        this.overload = overload;
        this.result = result;
        this.body = body;
        this.since = since;
    }

    /** A function that a rewrite defines for final steps. Users cannot call it, and it is never sent to a shard. */
    public static Builtin ofFinalStep(
            String name, boolean strict, Function<Invocation, String> sql, JavaBody.Factory java) {
        Builtin function = withAnyArguments(name, new Emitted(strict, sql));
        function.java = java;
        function.needsGateway = true;
        Builtins.declare(function);
        return function;
    }

    /** What a call holds if it only marks a place for a later rewrite. */
    static Builtin marker(String name) {
        return withAnyArguments(name, new Marker());
    }

    private static Builtin withAnyArguments(String name, Body body) {
        return new Builtin(
                name,
                new Overload(List.of(Overload.Parameter.parse("any")), true),
                _ -> SqlType.UNKNOWN,
                body,
                ClusterVersion.FIRST);
    }

    public String name() {
        return name;
    }

    public boolean isNamed(String candidate) {
        return name.equals(candidate);
    }

    /** Whether it was made by {@link #ofFinalStep}. */
    public boolean needsGateway() {
        return needsGateway;
    }

    /** How Java computes a call of this function, or null if it does not. */
    public @Nullable JavaBody inJava(Scalar.Call call) {
        return java.of(call);
    }

    void implement(JavaBody.Factory factory) {
        java = factory;
    }

    /** Its parameters. */
    public Overload overload() {
        return overload;
    }

    /** The type of its result, given its coerced arguments. */
    public Function<List<Scalar>, SqlType> result() {
        return result;
    }

    /** Whether it is known to be NULL whenever an argument is. */
    public boolean isStrict() {
        return body instanceof Emitted emitted && emitted.strict();
    }

    /** Whether two calls with the same arguments may differ. */
    public boolean isVolatile() {
        return isVolatile(name);
    }

    /** The same for all the overloads of a name, which saves choosing one. */
    static boolean isVolatile(String name) {
        return VOLATILE.contains(name);
    }

    public Role role() {
        return Behaviour.of(name).role();
    }

    /** How the result moves with the argument at this position: {@code x * -2} decreases with {@code x}. */
    public Monotonicity monotonicity(List<Scalar> arguments, int position) {
        return Behaviour.of(name).slope().of(arguments, position);
    }

    /** Fails unless every node of a cluster of this version knows the function. */
    Builtin requireAllowed(ClusterVersion version) {
        if (!version.isAtLeast(since)) {
            throw version.refusalOf("function " + name, since);
        }
        return this;
    }

    Body body() {
        return body;
    }

    /** The overloads of a name are equal, since a call's arguments tell them apart. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Builtin function && function.name.equals(name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }

    sealed interface Body {}

    record Marker() implements Body {}

    /** Written as DuckDB SQL. A strict one is NULL whenever an argument is the constant NULL. */
    record Emitted(boolean strict, Function<Invocation, String> sql) implements Body {}

    /** Replaced during binding by other calls, which is how the session's time zone gets into the tree. */
    record Expanded(BiFunction<Typing, List<Scalar>, Scalar> expression) implements Body {}

    /**
     * An aggregate or window function.
     *
     * @param call the DuckDB call without its closing parenthesis, so that an ordering can follow
     * @param finish wraps the whole call, which has its filter and window
     */
    record Folded(FunctionKind kind, Function<Invocation, String> call, BiFunction<Invocation, String, String> finish)
            implements Body {}
}
