package io.minitable.vector.scan;

import com.google.common.base.Ticker;
import io.minitable.core.KeyRange;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.Shape;
import io.minitable.vector.block.ShardView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Kept} results of recent queries, and the indexes and codes that all share, within a bound on their memory. Any thread may use it. */
final class GroupCache {
    private final Ticker clock;
    private final long maxBytes;
    private final TimeIndexes indexes;
    private final WideCodes wideCodes;
    private final ShapeCache<Kept<?>> results;

    /** What two queries must share, beside their form, for the groups of one to serve the other. */
    private record Scope(@Nullable Leaders leaders, KeyRange keys, long lastHash, List<Long> bands) {
        Scope(@Nullable Leaders leaders, ShardView view) {
            this(
                    leaders,
                    view.scope().keys(),
                    view.scope().lastHash(),
                    view.mark().origins());
        }
    }

    GroupCache(long maxBytes, CacheBudget budget, Ticker clock) {
        this.clock = clock;
        this.indexes = new TimeIndexes(maxBytes / 4, budget, clock);
        this.wideCodes = new WideCodes(maxBytes / 8, budget, clock);
        this.maxBytes = maxBytes - maxBytes / 4 - maxBytes / 8;
        this.results = new ShapeCache<>(this.maxBytes, budget);
    }

    TimeIndexes indexes() {
        return indexes;
    }

    WideCodes wideCodes() {
        return wideCodes;
    }

    /** What a query would find, if anything. */
    @Nullable
    Kept<?> peek(Shape shape, @Nullable Leaders leaders, ShardView view) {
        ShapeCache<Kept<?>>.Entry entry = results.find(new Scope(leaders, view), shape);
        return entry == null ? null : entry.value();
    }

    /** Counts a query as a use of what is kept for its shape, if anything, so that this is there when a gateway needs all of it. */
    void noteUse(Shape shape, ShardView view) {
        ShapeCache<Kept<?>>.Entry entry = results.find(new Scope(null, view), shape);
        if (entry != null) {
            entry.noteUse();
        }
    }

    /** The results that are of the same rows as a view. */
    List<ShapeCache<Kept<?>>.Entry> entriesOf(ShardView view) {
        var wanted = new Scope(null, view);
        return results.entriesOf(scope -> scope instanceof Scope(var _, KeyRange keys, long lastHash, List<Long> bands)
                && wanted.equals(new Scope(null, keys, lastHash, bands)));
    }

    boolean hasRoomFor(Kept<?> kept) {
        return kept.sizeBytes() <= maxBytes - maxBytes / 10;
    }

    /** Finds or makes the entry for a query. */
    ShapeCache<Kept<?>>.Entry claim(Shape shape, @Nullable Leaders leaders, ShardView view) {
        return results.claim(
                new Scope(leaders, view),
                shape,
                () -> shape.fragment().aggregated()
                        ? new KeptGroups(shape, wideCodes, leaders, clock)
                        : new KeptRows(shape, clock));
    }

    long sizeBytes() {
        return indexes.sizeBytes() + wideCodes.sizeBytes() + results.sizeBytes();
    }
}
