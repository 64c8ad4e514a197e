package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.JavaBody;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A body that takes microseconds, with its latest results. An exact logarithm is asked for mostly at boundaries, as {@code floor(log(2,
 * n))} is at the powers of two, so a few values come again and again.
 */
final class RememberedBody implements JavaBody {
    private static final int MAX_RESULTS = 4096;

    private final JavaBody body;
    private final HeldObjects.Share held;
    private final Map<List<Object>, Object> results = new HashMap<>();

    /** The body is strict, and never gives NULL. */
    RememberedBody(JavaBody body, HeldObjects.Share held) {
        this.body = body;
        this.held = held;
    }

    @Override
    public Object apply(Arguments row) {
        if (results.size() == MAX_RESULTS) {
            results.clear();
            held.clear();
        }
        Object[] values = new Object[row.count()];
        Arrays.setAll(values, row::value);
        return results.computeIfAbsent(Arrays.asList(values), arguments -> {
            held.hold(arguments);
            return held.hold(requireNonNull(body.apply(row)));
        });
    }
}
