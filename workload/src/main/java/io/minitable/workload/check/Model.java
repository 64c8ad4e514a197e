package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Event.Seen;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The histories of all the keys, in key order. The workload's keys are ASCII, so Java orders them as the table does. */
final class Model {
    private final KeyHistory[] histories;
    private final String[] keys;

    Model(Collection<KeyHistory> all) {
        histories = all.toArray(KeyHistory[]::new);
        Arrays.parallelSort(histories, Comparator.comparing(history -> history.key));
        keys = Arrays.stream(histories).map(history -> history.key).toArray(String[]::new);
        Arrays.stream(histories).parallel().forEach(KeyHistory::sort);
    }

    static Predicate<KeyHistory> inSample(String percent) {
        long last = Coverage.lastHash(percent);
        return history -> Long.compareUnsigned(history.hash, last) <= 0;
    }

    List<KeyHistory> all() {
        return Arrays.asList(histories);
    }

    /**
     * Pairs each key that a read covered with the row that it returned, or null. A row that it had no business to
     * return is reported here.
     */
    void match(
            Keys range,
            Predicate<KeyHistory> covered,
            List<Seen> rows,
            Verdict verdict,
            BiConsumer<KeyHistory, @Nullable Seen> judge) {
        Map<String, Seen> unmatched = new HashMap<>();
        for (Seen row : rows) {
            if (unmatched.put(row.key(), row) != null) {
                verdict.report(Fault.EXTRA_ROW, "one read returned %s twice", row.key());
            }
        }
        int end = range.to().isEmpty() ? keys.length : position(range.to());
        for (int i = position(range.from()); i < end; i++) {
            if (covered.test(histories[i])) {
                judge.accept(histories[i], unmatched.remove(keys[i]));
            }
        }
        unmatched
                .values()
                .forEach(row -> verdict.report(
                        Fault.EXTRA_ROW,
                        "%s was never written, or is outside the keys or the sample that were read",
                        row));
    }

    private int position(String key) {
        int found = Arrays.binarySearch(keys, key);
        return found >= 0 ? found : -found - 1;
    }
}
