package io.minitable.query.execute;

import io.minitable.core.Rate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway remembers of a query that comes again and again: its plans, what it has cost, and which rate and which kind of
 * sample have answered it. A panel may be forgotten at any moment, which costs time and never changes a figure. Any thread may call.
 *
 * <p>The rows that a panel has read are kept apart, by the read ({@link io.minitable.query.gather.StandingResults}, {@link KeptSides}), since
 * different panels share them.
 */
final class Panel {
    /** Each kind of memory is kept for so many combinations of rate and settings. */
    private static final int MAX_VARIANTS = 32;

    private static final int EMPTY_BYTES = 400;
    private static final int BYTES_A_VARIANT = 250;

    /** A refusal can cost as much as an answer, so a panel does not ask for it again at once. */
    private static final Duration REFUSALS_LAST = Duration.ofMinutes(1);

    private final Panels owner;
    private final Panels.Key key;
    private final Map<Rate, PanelCost> costs = newRecentMap();
    private final Map<RateMemory.Terms, RateMemory> rates = newRecentMap();

    /** Until when, on the owner's ticker, each holds. */
    private final Map<FormVerdict, Long> verdictsUntil = newRecentMap();

    /** By {@link Preparer.Key#slot}. */
    private final Map<Integer, PlanSlot> plans = newRecentMap();

    /** @param lastPlanned only the hash of its key, so that a query that never repeats leaves no tree behind */
    private record PlanSlot(int lastPlanned, @Nullable KeptPlan kept) {}

    /** @param plan empty if the query has to be planned anew each time */
    record KeptPlan(Preparer.Key key, Optional<GenericPlan> plan) {}

    /** What {@link SampleChoice} has found by trying the query on both kinds of sample. */
    private sealed interface FormVerdict {}

    private record RefusedOnRows(ReadSettings settings) implements FormVerdict {}

    private record LeastRough(ReadSettings settings, int formHash) implements FormVerdict {}

    Panel(Panels owner, Panels.Key key) {
        this.owner = owner;
        this.key = key;
    }

    @SuppressWarnings("serial")
    private static <K, V> Map<K, V> newRecentMap() {
        return new LinkedHashMap<>(2, 1, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > MAX_VARIANTS;
            }
        };
    }

    /** No lock is held while the value is made or the owner is told, since both take the locks of the owner's cache. */
    private <K, V> V getOrAdd(Map<K, V> memory, K variant, Supplier<V> maker) {
        V value;
        synchronized (this) {
            value = memory.get(variant);
        }
        if (value == null) {
            V made = maker.get();
            synchronized (this) {
                value = memory.computeIfAbsent(variant, _ -> made);
            }
            owner.weighAgain(key, this);
        }
        return value;
    }

    private <K, V> void put(Map<K, V> memory, K variant, V value) {
        synchronized (this) {
            memory.put(variant, value);
        }
        owner.weighAgain(key, this);
    }

    /** {@code family} gives the panel whose costs stand in until this one has its own. */
    PanelCost costAt(Rate rate, Supplier<Panel> family) {
        return getOrAdd(costs, rate, () -> {
            Panel shared = family.get();
            return shared.getOrAdd(shared.costs, rate, PanelCost::new).newOfSameFamily();
        });
    }

    RateMemory rateUnder(RateMemory.Terms terms) {
        return getOrAdd(rates, terms, () -> new RateMemory(owner.ticker()));
    }

    boolean wasRefusedOnRows(ReadSettings settings) {
        return holds(new RefusedOnRows(settings));
    }

    void noteRefusedOnRows(ReadSettings settings) {
        note(new RefusedOnRows(settings));
    }

    boolean wasLeastRough(ReadSettings settings, QueryShape form) {
        return holds(new LeastRough(settings.forPlanning(), form.hashCode()));
    }

    void noteLeastRough(ReadSettings settings, QueryShape form) {
        note(new LeastRough(settings.forPlanning(), form.hashCode()));
    }

    private synchronized boolean holds(FormVerdict verdict) {
        Long until = verdictsUntil.get(verdict);
        return until != null && until - owner.ticker().read() > 0;
    }

    private void note(FormVerdict verdict) {
        put(verdictsUntil, verdict, owner.ticker().read() + REFUSALS_LAST.toNanos());
    }

    /** Null unless one was kept under an equal key. */
    @Nullable
    KeptPlan planFor(Preparer.Key wanted) {
        PlanSlot slot = slotOf(wanted);
        return slot != null && slot.kept != null && slot.kept.key.equals(wanted) ? slot.kept : null;
    }

    private @Nullable PlanSlot slotOf(Preparer.Key planKey) {
        int slot = planKey.slot();
        synchronized (this) {
            return plans.get(slot);
        }
    }

    /**
     * Notes that the query was planned. Says whether its plan is worth keeping, which is if the last one had the same key: most queries never
     * repeat, and some findings, such as the limits of a time, are new every time.
     */
    boolean notePlanned(Preparer.Key planned) {
        PlanSlot slot = slotOf(planned);
        int hash = planned.hashCode();
        if (slot != null && slot.lastPlanned == hash) {
            return planned.bytes() <= owner.maxPlanBytes();
        }
        put(plans, planned.slot(), new PlanSlot(hash, slot == null ? null : slot.kept));
        return false;
    }

    void keep(KeptPlan kept) {
        put(plans, kept.key.slot(), new PlanSlot(kept.key.hashCode(), kept));
    }

    synchronized long keptPlans() {
        return plans.values().stream().filter(slot -> slot.kept != null).count();
    }

    synchronized long bytes() {
        long bytes = EMPTY_BYTES
                + (long) BYTES_A_VARIANT * (costs.size() + rates.size() + verdictsUntil.size() + plans.size());
        for (PlanSlot slot : plans.values()) {
            bytes += slot.kept == null ? 0 : slot.kept.key.bytes();
        }
        return bytes;
    }
}
