package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pages in which a pair may occur many times. Any number of threads may read it while none adds to it. */
public final class PairPile {
    static final int BATCH_PAIRS = 1024;
    /** So that a page fits in a message, even if one value has millions of owners. */
    private static final int MAX_PAGE_PAIRS = 8 * PairPage.CACHED_PAIRS;

    private final boolean isWide;
    private final List<Entry> entries = new ArrayList<>();
    private long pairCount;
    private long sizeBytes;

    private record Entry(PairPage page, IntUnaryOperator owners) {}

    /** The partitions from {@code first} up to, but not including, {@code end}. */
    record Span(int first, int end) {
        static final Span ALL = new Span(0, PairPage.PARTITIONS);

        /** Equal spans, whose shares of so many pairs each fit in the cache if they can. */
        static List<Span> covering(long pairCount) {
            int count = Math.clamp(Long.highestOneBit(2 * pairCount / PairPage.CACHED_PAIRS), 1, PairPage.PARTITIONS);
            int length = PairPage.PARTITIONS / count;
            return IntStream.range(0, count)
                    .mapToObj(i -> new Span(i * length, (i + 1) * length))
                    .toList();
        }
    }

    public PairPile(boolean isWide) {
        this.isWide = isWide;
    }

    public static PairPile of(boolean isWide, List<PairPage> pages) {
        var pile = new PairPile(isWide);
        pages.forEach(pile::add);
        return pile;
    }

    void add(PairPage page) {
        add(page, IntUnaryOperator.identity());
    }

    /** Adds a page whose owners have other numbers here. */
    public void add(PairPage page, IntUnaryOperator owners) {
        entries.add(new Entry(page, owners));
        pairCount += page.size();
        sizeBytes += page.sizeBytes();
    }

    void addAll(PairPile other, int[] owners) {
        other.entries.forEach(entry -> add(entry.page, owner -> owners[entry.owners.applyAsInt(owner)]));
    }

    public void clear() {
        entries.clear();
        pairCount = 0;
        sizeBytes = 0;
    }

    Stream<PairPage> pages() {
        return entries.stream().map(Entry::page);
    }

    public long pairCount() {
        return pairCount;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Gives all the pairs, a batch at a time and in the order of their pages. */
    public void forEach(Consumer<PairList> reader) {
        new Part(Span.ALL).forEach(new PairList(isWide), reader);
    }

    /** The pairs of a span. */
    final class Part {
        private final int[] starts = Heap.ints(entries.size());
        private final int[] ends = Heap.ints(entries.size());
        private long size;

        Part(Span span) {
            for (int i = 0; i < starts.length; i++) {
                starts[i] = entries.get(i).page.startOf(span.first);
                ends[i] = entries.get(i).page.startOf(span.end);
                size += ends[i] - starts[i];
            }
        }

        long size() {
            return size;
        }

        /** Fills a list again and again, with up to {@link #BATCH_PAIRS}. */
        void forEach(PairList batch, Consumer<PairList> reader) {
            batch.size = 0;
            for (int i = 0; i < starts.length; i++) {
                for (int from = starts[i]; from < ends[i]; ) {
                    int first = batch.size;
                    int to = Math.min(ends[i], from + BATCH_PAIRS - first);
                    Entry entry = entries.get(i);
                    entry.page.read(from, to, batch);
                    for (int pair = first; pair < batch.size; pair++) {
                        batch.owners[pair] = entry.owners.applyAsInt(batch.owners[pair]);
                    }
                    if (batch.size == BATCH_PAIRS) {
                        reader.accept(batch);
                        batch.size = 0;
                    }
                    from = to;
                }
            }
            if (batch.size > 0) {
                reader.accept(batch);
            }
        }
    }

    /** Pages that have each pair once, with the sum of its counts, unless that is 0. */
    public List<PairPage> summed(Workers workers) {
        return workers.run(Span.covering(pairCount), Summer::new).stream()
                .flatMap(summer -> summer.pages.stream())
                .toList();
    }

    /** Whether, to judge by one span, {@link #summed} would leave half of the pairs at most. */
    boolean isRepetitive() {
        var first = new Part(Span.covering(pairCount).getFirst());
        return 2L * new Summer().sum(first).size <= first.size;
    }

    private final class Summer implements Consumer<Span> {
        final List<PairPage> pages = new ArrayList<>();
        private final PairTable table = new PairTable(isWide, 0, PairTable.RANDOM_SEEDS);
        private final PairList list = new PairList(isWide);
        private final long[] unread = Heap.longs((int) Math.min(BATCH_PAIRS, pairCount));

        PairList sum(Part part) {
            table.clear(part.size);
            part.forEach(list, batch -> table.add(batch, unread));
            return table.list(list);
        }

        @Override
        public void accept(Span span) {
            PairList sums = sum(new Part(span));
            PairPage all = span.end - span.first == 1 ? PairPage.of(sums, span.first) : PairPage.of(sums);
            if (all.size() > MAX_PAGE_PAIRS) {
                for (int from = 0; from < all.size(); from += MAX_PAGE_PAIRS) {
                    list.size = 0;
                    all.read(from, Math.min(all.size(), from + MAX_PAGE_PAIRS), list);
                    pages.add(PairPage.of(list));
                }
            } else if (all.size() > 0) {
                pages.add(all);
            }
        }
    }
}
