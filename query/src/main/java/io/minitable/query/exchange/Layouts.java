package io.minitable.query.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.core.Sampling;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.rpc.memory.CacheBudget;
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

    private static final int MAX_WAYS = 64;

    private final ShapeCache<Layout> recent = new ShapeCache<>(MAX_BYTES, CacheBudget.unlimited());

    private record Scope(
            long tableId,
            Sampling by,
            @Nullable Rate rate,
            List<KeyRange> keys,
            @Nullable Gathering gathering) {}

    /**
     * The size of a read, as one bucket shows it.
     *
     * @param values about how many counted values all the shards together would send. A group counts as several
     * @param groups at least how many groups it has
     */
    record Size(long values, int groups) {
        /** That of a read which the gateway is to merge itself. */
        static final Size SMALL = new Size(0, 0);
    }

    /** What is known of a read that a shard has found large. */
    static final class Layout {
        private final Cache<Object, Size> sizes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MAX_WAYS)
                .expireAfterWrite(LIFE)
                .build();

        /** The size for one way to partition the read. Queries that find none each measure it, since one of them may be cancelled. */
        Size size(Object way, Supplier<Size> measurement) {
            Size known = sizes.getIfPresent(way);
            Size size = known == null ? measurement.get() : known;
            if (known == null) {
                sizes.put(way, size);
            }
            return size;
        }

        /** Owners have failed in this way, and are not asked again for a while. */
        void ruleOut(Object way) {
            sizes.put(way, Size.SMALL);
        }
    }

    boolean knows(Read.Partial read) {
        return recent.find(scopeOf(read), Shape.of(withoutSides(read.fragment()))) != null;
    }

    /** From now on it {@link #knows} the read. */
    Layout of(Read.Partial read) {
        ShapeCache<Layout>.Entry entry =
                recent.claim(scopeOf(read), Shape.of(withoutSides(read.fragment())), Layout::new);
        entry.weigh(2 * Trees.heapBytes(read.fragment().scalars()), 1);
        return entry.value();
    }

    private static Scope scopeOf(Read.Partial read) {
        return new Scope(read.table().id(), read.table().by(), read.rate(), read.ranges(), read.gathering());
    }

    /** The sides of joins are large, and change from one refresh to the next. */
    static Fragment withoutSides(Fragment fragment) {
        return fragment.mapJoins(join -> join.withSide(new Broadcast("", List.of())));
    }
}
