package io.minitable.query.execute;

import java.util.OptionalLong;

/** The one watermark of a {@code REPEATABLE READ} block. The block's first sample read sets it. */
public final class WatermarkPin {
    private OptionalLong watermark = OptionalLong.empty();

    OptionalLong watermark() {
        return watermark;
    }

    void set(long timestamp) {
        watermark = OptionalLong.of(timestamp);
    }
}
