package io.minitable.sample.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.minitable.core.KeyRange;
import io.minitable.sample.block.ShardView;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar.Variable;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link KeptGroups} of recent queries, within a bound on their memory. Any thread may use it. */
final class GroupCache {
    static final Duration IDLE_LIMIT = Duration.ofMinutes(15);

    /** The windows that one shape is kept for: the last hour, the last day, the day before it, and so on. */
    private static final int MAX_WINDOWS = 16;

    private static final int KILOBYTE = 1024;

    private final Cache<Shape, List<Entry>> entries;
    private final TimeIndexes indexes;
    private final WideCodes wideCodes;

    /** What two queries must share for the groups of one to serve the other. */
    private record Shape(
            KeyRange keys,
            long lastHash,
            List<Long> bands,
            @Nullable Variable time,
            Fragment rest) {}

    private record Entry(KeptGroups kept, long sizeBytes) {}

    /** An entry that a query has found or made. */
    final class Claim {
        private final Shape shape;
        private final KeptGroups kept;

        private Claim(Shape shape, KeptGroups kept) {
            this.shape = shape;
            this.kept = kept;
        }

        KeptGroups kept() {
            return kept;
        }

        /** Notes its size, with that of its query, and that it is the latest of its shape to be used. */
        void weigh(long queryBytes) {
            var latest = new Entry(kept, kept.sizeBytes() + queryBytes);
            entries.asMap().compute(shape, (_, known) -> withFirst(latest, known));
        }
    }

    GroupCache(long maxBytes) {
        this.indexes = new TimeIndexes(maxBytes / 4);
        this.wideCodes = new WideCodes(maxBytes / 8);
        this.entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(IDLE_LIMIT)
                .maximumWeight((maxBytes - maxBytes / 4 - maxBytes / 8) / KILOBYTE)
                .<Shape, List<Entry>>weigher((_, windows) -> Ints.saturatedCast(
                        1 + windows.stream().mapToLong(Entry::sizeBytes).sum() / KILOBYTE))
                .build();
    }

    private static List<Entry> withFirst(Entry first, @Nullable List<Entry> others) {
        Stream<Entry> rest = others == null ? Stream.of() : others.stream().filter(entry -> entry.kept != first.kept);
        return Stream.concat(Stream.of(first), rest).limit(MAX_WINDOWS).toList();
    }

    WideCodes wideCodes() {
        return wideCodes;
    }

    Claim claim(Fragment fragment, ShardView view, Window window) {
        var shape = new Shape(
                view.scope().keys(),
                view.scope().lastHash(),
                view.mark().origins(),
                window.column(),
                new Fragment(
                        window.rest(),
                        fragment.steps(),
                        fragment.outputs(),
                        true,
                        fragment.aggregates(),
                        List.of(),
                        null));
        List<Entry> windows = entries.asMap().compute(shape, (_, known) -> {
            Stream<Entry> near =
                    known == null ? Stream.of() : known.stream().filter(entry -> window.isNear(entry.kept.times()));
            return withFirst(
                    near.findFirst().orElseGet(() -> new Entry(new KeptGroups(window.times(), indexes), 0)), known);
        });
        return new Claim(shape, windows.getFirst().kept);
    }

    long sizeBytes() {
        return indexes.sizeBytes()
                + wideCodes.sizeBytes()
                + KILOBYTE
                        * entries.policy()
                                .eviction()
                                .orElseThrow()
                                .weightedSize()
                                .orElse(0);
    }
}
