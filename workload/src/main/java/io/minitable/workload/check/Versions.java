package io.minitable.workload.check;

import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Event.Write;
import io.minitable.workload.history.Panel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Every version that a row ever had, as columns in hash order, so that thousands of estimates over millions of rows can
 * each be worked out afresh.
 */
final class Versions {
    private static final long MICROS_AN_HOUR = 3_600_000_000L;

    private final List<Version> versions;
    private final long[] hashes;
    private final long[] from;
    private final long[] until;
    private final long[] doubtfulFrom;
    private final long[] fetchedAt;
    private final int[] bytes;
    private final Labels tld;
    private final Map<Panel.Dimension, Labels> dimensions = new HashMap<>();

    /**
     * A page, and the watermarks at which it shows. That of an unknown write has {@code from} 0.
     *
     * @param doubtfulFrom the time on the clients' clock from which an unknown write leaves it in doubt
     */
    private record Version(KeyHistory history, Page page, long from, long until, long doubtfulFrom) {}

    /** A column of text, as numbers. */
    static final class Labels {
        final List<String> names = new ArrayList<>();
        final int[] codes;
        private final Map<String, Integer> codesByName = new HashMap<>();

        private Labels(List<Version> versions, Function<Version, String> label) {
            codes = versions.stream()
                    .map(label)
                    .mapToInt(name -> codesByName.computeIfAbsent(name, _ -> {
                        names.add(name);
                        return names.size() - 1;
                    }))
                    .toArray();
        }

        /** A negative number stands for no filter. A name that no row has gets a code that no row has. */
        private int filter(@Nullable Object name) {
            return name == null ? -1 : codesByName.getOrDefault(name.toString(), names.size());
        }

        private boolean passes(int row, int filter) {
            return filter < 0 || codes[row] == filter;
        }
    }

    Versions(List<KeyHistory> histories) {
        versions = histories.parallelStream()
                .sorted(Comparator.comparing(history -> history.hash, Long::compareUnsigned))
                .flatMap(history -> versionsOf(history).stream())
                .toList();
        hashes = versions.stream().mapToLong(version -> version.history.hash).toArray();
        from = versions.stream().mapToLong(Version::from).toArray();
        until = versions.stream().mapToLong(Version::until).toArray();
        doubtfulFrom = versions.stream().mapToLong(Version::doubtfulFrom).toArray();
        fetchedAt =
                versions.stream().mapToLong(version -> version.page.fetchedAt()).toArray();
        bytes = versions.stream().mapToInt(version -> version.page.bytes()).toArray();
        tld = new Labels(versions, version -> version.history.key.substring(0, version.history.key.indexOf('.') + 1));
        Arrays.stream(Panel.Dimension.values())
                .forEach(dimension ->
                        dimensions.put(dimension, new Labels(versions, version -> label(dimension, version.page))));
    }

    private static List<Version> versionsOf(KeyHistory history) {
        long firstDoubt = history.unknown.stream().mapToLong(Write::start).min().orElse(Long.MAX_VALUE);
        List<Version> found = new ArrayList<>();
        for (int i = 0; i < history.applied.size(); i++) {
            Write write = history.applied.get(i);
            long until =
                    i + 1 < history.applied.size() ? history.applied.get(i + 1).timestamp() : Long.MAX_VALUE;
            if (write.page() != null) {
                found.add(new Version(history, write.page(), write.timestamp(), until, firstDoubt));
            }
        }
        for (Write write : history.unknown) {
            if (write.page() != null) {
                found.add(new Version(history, write.page(), 0, Long.MAX_VALUE, write.start()));
            }
        }
        return found;
    }

    private static String label(Panel.Dimension dimension, Page page) {
        return switch (dimension) {
            case LANG -> page.lang();
            case MIME -> page.mime();
            case STATUS -> Integer.toString(page.status());
            case HOST -> page.host();
            case HOUR -> Long.toString(Math.floorDiv(page.fetchedAt(), MICROS_AN_HOUR) * 3_600);
        };
    }

    Labels labels(Panel.Dimension dimension) {
        return Objects.requireNonNull(dimensions.get(dimension));
    }

    int bytes(int row) {
        return bytes[row];
    }

    /**
     * Finds the rows of the sample that pass the panel's filters at the watermark.
     *
     * @param readEnd when the read ended, since a write that started later cannot show
     * @param doubtful gets those that may or may not be there, because of a write whose outcome is unknown
     */
    void select(Panel panel, String percent, long watermark, long readEnd, IntConsumer certain, IntConsumer doubtful) {
        long lastHash = Coverage.lastHash(percent);
        Labels lang = labels(Panel.Dimension.LANG);
        Labels mime = labels(Panel.Dimension.MIME);
        Labels status = labels(Panel.Dimension.STATUS);
        int langFilter = lang.filter(panel.lang());
        int mimeFilter = mime.filter(panel.mime());
        int statusFilter = status.filter(panel.status());
        int tldFilter = tld.filter(panel.tld() == null ? null : panel.tld() + ".");
        int minBytes = panel.minBytes() == null ? 0 : panel.minBytes();
        long windowFrom = panel.fetchedFrom() == null ? Long.MIN_VALUE : panel.fetchedFrom();
        long windowTo = panel.fetchedTo() == null ? Long.MAX_VALUE : panel.fetchedTo();
        for (int row = 0; row < hashes.length && Long.compareUnsigned(hashes[row], lastHash) <= 0; row++) {
            if (lang.passes(row, langFilter)
                    && mime.passes(row, mimeFilter)
                    && status.passes(row, statusFilter)
                    && tld.passes(row, tldFilter)
                    && bytes[row] >= minBytes
                    && fetchedAt[row] >= windowFrom
                    && fetchedAt[row] < windowTo
                    && from[row] <= watermark
                    && watermark < until[row]) {
                if (doubtfulFrom[row] <= readEnd) {
                    doubtful.accept(row);
                } else if (from[row] != 0) {
                    certain.accept(row);
                }
            }
        }
    }
}
