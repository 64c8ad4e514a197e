package io.minitable.sql.execute;

import io.minitable.engine.query.Requester;
import io.minitable.sql.fetch.BlockSnapshot;
import io.minitable.sql.fetch.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * What one execution takes from its session.
 *
 * @param pin the same object for all the queries of a {@code REPEATABLE READ} block; null outside one
 * @param snapshot likewise, for the source
 */
public record QueryContext(
        ReadSettings settings,
        @Nullable WatermarkPin pin,
        @Nullable BlockSnapshot snapshot,
        SeenWatermark seen,
        Requester requester,
        Cancellation cancellation) {}
