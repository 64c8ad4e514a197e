package io.minitable.workload.check;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What was checked and what was wrong. Any thread may add to it. */
public final class Verdict {
    private static final int EXAMPLES_A_KIND = 5;

    private final Map<Fault, Long> faults = new EnumMap<>(Fault.class);
    private final List<String> examples = new ArrayList<>();
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

    /** The ways in which a history can break a promise. */
    public enum Fault {
        MISSING_ROW,
        RESURRECTED_ROW,
        STALE_VERSION,
        FUTURE_VERSION,
        EXTRA_ROW,
        WRONG_ESTIMATE,
        WRITES_OUT_OF_ORDER,
        WRONG_WRITE_OUTCOME,
        WATERMARK_WENT_BACK,
        SAMPLES_NOT_NESTED,
        UNDERSTATED_AGE,
        UNMARKED_STALE_READ,
        WRITES_STALLED,
        NOTHING_TO_CHECK
    }

    @FormatMethod
    synchronized void report(Fault fault, String format, Object... arguments) {
        if (faults.merge(fault, 1L, Long::sum) <= EXAMPLES_A_KIND) {
            examples.add(fault + ": " + String.format(Locale.ROOT, format, arguments));
        }
    }

    void count(String what, long amount) {
        counts.computeIfAbsent(what, _ -> new LongAdder()).add(amount);
    }

    public synchronized Set<Fault> faults() {
        return Set.copyOf(faults.keySet());
    }

    public boolean passed() {
        return faults().isEmpty();
    }

    /** How many there were of something that {@link #toString} lists. */
    public long counted(String what) {
        return counts.getOrDefault(what, new LongAdder()).sum();
    }

    @Override
    public synchronized String toString() {
        StringBuilder text = new StringBuilder();
        new TreeMap<>(counts).forEach((what, count) -> text.append("%,14d  %s%n".formatted(count.sum(), what)));
        examples.forEach(example -> text.append(example).append('\n'));
        return text.append(passed() ? "PASSED" : "FAILED " + faults).toString();
    }
}
