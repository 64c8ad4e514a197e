package io.minitable.control.placement;

import io.minitable.control.placement.Layout.Holder;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells a lasting imbalance from a passing one. A move copies a whole tablet, and the bulk load or wave of splits that
 * makes the servers look uneven for a while is the worst time for that. A server with far too few or too many replicas,
 * such as a new one, need not wait.
 */
public final class Imbalances {
    private static final double PLAINLY_UNEVEN_RATIO = 1.5;

    private final Supplier<Duration> patience;
    private Map<Long, Spell> spells = Map.of();

    /** An unbroken time on one side of the mean load. */
    private record Spell(boolean heavy, long sinceNanos, boolean wasPlain) {}

    public Imbalances(Supplier<Duration> patience) {
        this.patience = patience;
    }

    /** The servers whose load is worth a move. Call it for each pass. */
    public Set<Long> lasting(Layout layout, long nowNanos) {
        List<Holder> up = comparable(layout);
        double meanLoad = meanLoad(up);
        double meanCount = up.stream()
                .mapToInt(holder -> holder.tabletIds.size())
                .average()
                .orElse(0);
        Map<Long, Spell> before = spells;
        spells = new HashMap<>();
        Set<Long> lasting = new HashSet<>();
        for (Holder holder : up) {
            // The wait of a slow server begins when its mark ends, or copies would pile onto it at that very moment.
            if (!holder.server.slow() && Math.abs(holder.load - meanLoad) > layout.tolerance() / 2) {
                boolean heavy = holder.load > meanLoad;
                double ratio = holder.tabletIds.size() / meanCount;
                Spell spell = before.get(holder.id());
                if ((heavy ? ratio : 1 / ratio) > PLAINLY_UNEVEN_RATIO) {
                    spell = new Spell(heavy, nowNanos, true);
                } else if (spell == null || spell.heavy != heavy) {
                    spell = new Spell(heavy, nowNanos, false);
                }
                spells.put(holder.id(), spell);
                if (spell.wasPlain
                        || nowNanos - spell.sinceNanos >= patience.get().toNanos()) {
                    lasting.add(holder.id());
                }
            }
        }
        return lasting;
    }

    /** A server that is light for lack of room would make all the others look heavy for good. */
    private static List<Holder> comparable(Layout layout) {
        List<Holder> up = layout.holders().stream()
                .filter(holder -> holder.server.up() && !holder.server.draining())
                .toList();
        double meanLoad = meanLoad(up);
        return up.stream()
                .filter(holder -> holder.load >= meanLoad || layout.shortage(holder) == 0)
                .toList();
    }

    private static double meanLoad(List<Holder> holders) {
        return holders.stream().mapToDouble(holder -> holder.load).average().orElse(0);
    }
}
