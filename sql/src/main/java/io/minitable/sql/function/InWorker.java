package io.minitable.sql.function;

import com.google.common.collect.ObjectArrays;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.ComputedTimes;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Families of functions that DuckDB calls in its worker, through {@link JavaFunction#PROVIDED}. Each takes and gives text, and gives NULL if an argument is NULL. */
@SuppressWarnings("ImmutableEnumChecker") // The bodies have no state.
public enum InWorker {
    READ_TIME(given -> ComputedTimes.read(given.get(0), given.get(1), given.get(2))),
    READ_NUMERIC(given -> Casts.readNumeric(
                    given.get(0),
                    new SqlType(PgType.NUMERIC, Integer.parseInt(given.get(1)), Integer.parseInt(given.get(2))))
            .toPlainString()),
    PATTERN(PosixFunctions::apply),
    JSON_PATH(JsonPathFunctions::apply),
    NETWORK(NetworkFunctions::apply),
    DIGEST(TextDigests::apply);

    private final Function<List<String>, @Nullable Object> body;

    InWorker(Function<List<String>, @Nullable Object> body) {
        this.body = body;
    }

    String sql(String... arguments) {
        return JavaFunction.PROVIDED.sql(ObjectArrays.concat(Template.text(name()), arguments));
    }

    /** The SQL of a call. The body is given its name and then its arguments as text, and gives an array or a set as a JSON array of texts. */
    String call(Invocation call) {
        Stream<String> arguments = IntStream.range(0, call.arguments().size())
                .mapToObj(
                        index -> (call.argument(index).type().is(PgType.BYTEA) ? "hex({%d})" : "CAST({%d} AS VARCHAR)")
                                .formatted(index));
        String result = sql(
                Stream.concat(Stream.of(Template.text(call.name())), arguments).toArray(String[]::new));
        boolean isList = call.type().kind().isArray()
                || ArrayFunctions.returnsSet(new Scalar.Call(call.name(), call.arguments(), call.type()));
        return call.fill(isList ? ArrayFunctions.ofStrings(result, "item") : Literals.cast(result, call.type()));
    }

    @Nullable
    String apply(List<String> arguments) {
        Object result = body.apply(arguments);
        return result == null ? null : result.toString();
    }
}
