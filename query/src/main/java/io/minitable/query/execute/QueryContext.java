package io.minitable.query.execute;

import io.minitable.core.Rate;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Trace;
import io.minitable.scheduling.Requester;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What one execution takes from its session.
 *
 * @param pin the same object for all the queries of a {@code REPEATABLE READ} block; null outside one
 * @param snapshot likewise, for the source
 * @param namesCheck as in {@link io.minitable.query.fetch.SourceReader.Options}
 */
public record QueryContext(
        ReadSettings settings,
        @Nullable WatermarkPin pin,
        @Nullable BlockSnapshot snapshot,
        SeenWatermark seen,
        Requester requester,
        Cancellation cancellation,
        Trace trace,
        Runnable namesCheck) {
    public QueryContext(
            ReadSettings settings,
            @Nullable WatermarkPin pin,
            @Nullable BlockSnapshot snapshot,
            SeenWatermark seen,
            Requester requester,
            Cancellation cancellation) {
        this(settings, pin, snapshot, seen, requester, cancellation, Trace.NONE, () -> {});
    }

    /** The watermark that {@code read_at} or the block's first read has fixed. */
    OptionalLong fixedWatermark() {
        return settings.readAt().isPresent() || pin == null ? settings.readAt() : pin.watermark();
    }

    /** With a fixed rate, or none. */
    QueryContext at(@Nullable Rate rate) {
        return new QueryContext(
                settings.withSample(rate), pin, snapshot, seen, requester, cancellation, trace, namesCheck);
    }

    public QueryContext with(ReadSettings other) {
        return new QueryContext(other, pin, snapshot, seen, requester, cancellation, trace, namesCheck);
    }

    QueryContext trying(Rate rate) {
        return new QueryContext(settings.trying(rate), pin, snapshot, seen, requester, cancellation, trace, namesCheck);
    }

    /** For a query that must not be the one to fix its block's watermark. */
    QueryContext withoutOpenPin() {
        return pin == null || pin.watermark().isPresent()
                ? this
                : new QueryContext(settings, null, snapshot, seen, requester, cancellation, trace, namesCheck);
    }

    /** Makes this the watermark of the block, if there is one. */
    void pinAt(long watermark) {
        if (pin != null && settings.readAt().isEmpty()) {
            pin.set(watermark);
        }
    }

    QueryContext cancelledBy(Cancellation other) {
        return new QueryContext(settings, pin, snapshot, seen, requester, other, trace, namesCheck);
    }

    QueryContext readingFrom(BlockSnapshot source) {
        return new QueryContext(settings, pin, source, seen, requester, cancellation, trace, namesCheck);
    }

    /** For a look at the source as it is now, which must not begin a block's snapshot. */
    QueryContext withoutSnapshot() {
        return new QueryContext(ReadSettings.DEFAULTS, null, null, seen, requester, cancellation);
    }

    public QueryContext tracedBy(Trace listener) {
        return new QueryContext(settings, pin, snapshot, seen, requester, cancellation, listener, namesCheck);
    }

    public QueryContext checkedBy(Runnable check) {
        return new QueryContext(settings, pin, snapshot, seen, requester, cancellation, trace, check);
    }
}
