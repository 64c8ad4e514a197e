package io.minitable.query.exchange;

import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.planner.Read;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Shape;
import io.minitable.sql.rewrite.Trees;
import io.minitable.vector.scan.ShapeCache;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a gateway has measured of the sizes of recent reads. A wrong size costs time, and never an answer. Any thread may use it. */
final class Layouts {
    private static final long MAX_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** A result may grow or shrink meanwhile. */
    private static final Duration LIFE = Duration.ofMinutes(15);

    private final ShapeCache<Layout> recent = new ShapeCache<>(MAX_BYTES);

    private record Scope(
            long tableId, Sampling by, @Nullable Rate rate, List<KeyRange> keys) {}

    /**
     * The size of a read, as one bucket shows it.
     *
     * @param values about how many counted values all the shards together would send
     * @param groups at least how many groups it has
     */
    record Size(long values, int groups) {
        /** That of a read which the gateway is to merge itself. */
        static final Size SMALL = new Size(0, 0);
    }

    /** One read's place in the memory. */
    static final class Layout {
        private volatile @Nullable Size size;
        private volatile long measuredNanos;

        Size size(Supplier<Size> measurement) {
            Size known = size;
            return known != null && System.nanoTime() - measuredNanos < LIFE.toNanos() ? known : set(measurement.get());
        }

        Size set(Size measured) {
            measuredNanos = System.nanoTime();
            size = measured;
            return measured;
        }
    }

    Layout of(Read.Partial read) {
        var scope = new Scope(read.table().id(), read.table().by(), read.rate(), read.ranges());
        ShapeCache<Layout>.Entry entry = recent.claim(scope, Shape.of(withoutSides(read.fragment())), Layout::new);
        entry.weigh(2 * Trees.heapBytes(read.fragment().scalars()), 1);
        return entry.value();
    }

    /** The sides of joins are large, and change from one refresh to the next. */
    static Fragment withoutSides(Fragment fragment) {
        return fragment.mapJoins(join -> join.withSide(new Broadcast("", List.of())));
    }
}
