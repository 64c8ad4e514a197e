package io.minitable.sql.execute;

import io.minitable.sql.fetch.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * What one execution takes from its session.
 *
 * @param pin the same object for all the queries of a {@code REPEATABLE READ} block; null outside one
 */
public record QueryContext(
        ReadSettings settings, @Nullable WatermarkPin pin, SeenWatermark seen, Cancellation cancellation) {}
