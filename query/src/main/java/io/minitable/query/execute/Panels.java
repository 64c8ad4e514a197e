package io.minitable.query.execute;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.minitable.sql.bind.BoundQuery;
import java.util.Collection;
import java.util.concurrent.ConcurrentMap;

/**
 * A gateway's {@linkplain Panel panels}, and the only place where a query is recognized as a repeat. The least recently used are forgotten
 * once they exceed the memory that is set aside. Any thread may call.
 */
final class Panels {
    /** Costs and choices are remembered even if no memory is set aside for plans. */
    private static final long LEAST_BYTES = 4 << 20;

    private final long maxBytes;
    private final Ticker ticker;
    private final ConcurrentMap<Key, Panel> panels;

    /** Which queries share a panel. The wider scopes hold what a query that was never seen can learn from others. */
    enum Scope {
        /** Those of one {@link QueryShape}. */
        SHAPE,
        /** Those whose shapes are {@linkplain QueryShape#similarityHash similar}. They start at the same automatic rate. */
        SIMILAR,
        /** Those of one {@linkplain QueryShape#familyHash family}. They are expected to cost the same, and mostly to need the same rate. */
        FAMILY,
        /** Those that sample the same tables. A sample that is too small for nearly all of them is not tried. */
        TABLES
    }

    /** A hash is enough, since a panel compares the whole shape before it gives out anything that an answer is computed from. */
    record Key(Scope scope, int hash) {}

    Panels(long maxBytes, Ticker ticker) {
        this.maxBytes = maxBytes;
        this.ticker = ticker;
        this.panels = CacheBuilder.newBuilder()
                .maximumWeight(Math.max(maxBytes, LEAST_BYTES))
                .<Key, Panel>weigher((_, panel) -> Ints.saturatedCast(panel.bytes()))
                .build()
                .asMap();
    }

    /** Costs nothing until the query's shape or panel is asked for, which no exact query does. */
    PanelQuery recognize(BoundQuery query) {
        return new PanelQuery(this, query);
    }

    Panel of(Scope scope, int hash) {
        var key = new Key(scope, hash);
        Panel known = panels.get(key);
        return known != null ? known : panels.computeIfAbsent(key, _ -> new Panel(this, key));
    }

    /** The cache weighs an entry only when it is put. */
    void weighAgain(Key key, Panel panel) {
        panels.replace(key, panel, panel);
    }

    /** No single plan may take more. */
    long maxPlanBytes() {
        return maxBytes / 16;
    }

    Ticker ticker() {
        return ticker;
    }

    Collection<Panel> all() {
        return panels.values();
    }
}
