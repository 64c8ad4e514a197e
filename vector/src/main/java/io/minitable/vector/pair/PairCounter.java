package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Counts the pairs of one thread's rows. What no {@linkplain Runs run} takes is listed, and full lists are packed into pages. Only the repeats
 * that are cheap to notice are added up meanwhile, so no row waits for a large hash table.
 */
public final class PairCounter {
    private static final int FIRST_PAIRS = 2 * PairPile.BATCH_PAIRS;
    private static final int MOST_PAIRS = 2 * PairPage.CACHED_PAIRS;
    private static final int RECENT_BITS = 13;

    /** A run may start with one value for 256 places. */
    private static final int PLACES_FOR_A_PAIR = 128;

    private static final int PLACES_FOR_A_PILED_PAIR = 4;

    private final @Nullable UnaryOperator<PairList> widener;
    private final PairList numbers = new PairList(false);
    private final PairList wideCodes = new PairList(true);
    private Runs runs = new Runs();
    private PairPile pile;
    /** By a pair's hash, the place in {@link #numbers} where it may have been listed last. */
    private final char[] recent = new char[1 << RECENT_BITS];

    private int[] missed = {};
    private int listLimit = FIRST_PAIRS;
    private long pileLimit = 8L * MOST_PAIRS;

    /** At least how many of the pile's pairs were distinct when it was last looked at. */
    private long distinctInPile;

    /** With a widener, the codes are wide. Values may then still come as numbers, for which it gives the codes. */
    public PairCounter(@Nullable UnaryOperator<PairList> widener) {
        this.widener = widener;
        this.pile = new PairPile(widener != null);
    }

    /** Counts some rows, once each or minus once. All owners are below {@code ownerCount}. */
    public void add(int[] owners, long[] values, int size, int sign, int ownerCount) {
        numbers.makeRoom(size);
        missed = missed.length < size ? Heap.ints(size) : missed;
        for (int i = 0, count = runs.addAll(owners, values, size, sign, missed); i < count; i++) {
            list(owners[missed[i]], values[missed[i]], sign);
        }
        if (numbers.size + PairPile.BATCH_PAIRS > listLimit) {
            runs.learnFrom(numbers, ownerCount);
            if (listLimit < MOST_PAIRS) {
                listLimit *= 2;
            } else if (numbers.size > MOST_PAIRS / 2) {
                spill(numbers);
            }
        }
    }

    private void list(int owner, long value, int sign) {
        int hash = (int) (((value + owner * 0x9E37_79B1L) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - RECENT_BITS));
        int place = recent[hash];
        if (numbers.codes[place] == value && numbers.owners[place] == owner && place < numbers.size) {
            numbers.counts[place] += sign;
        } else {
            recent[hash] = (char) numbers.size;
            numbers.set(numbers.size++, owner, value, value, sign);
        }
    }

    /** Likewise for rows whose wide codes are known.  */
    public void addWide(int[] owners, long[] codes, long[] secondHalves, int size, int sign) {
        PairList list = wideCodes;
        list.makeRoom(size);
        for (int i = 0; i < size; i++) {
            list.set(list.size + i, owners[i], codes[i], secondHalves[i], sign);
        }
        list.size += size;
        if (list.size + PairPile.BATCH_PAIRS > MOST_PAIRS) {
            spill(list);
        }
    }

    /** Adding up the pile whenever it has tripled bounds its memory by the distinct pairs, and not by the rows. */
    private void spill(PairList full) {
        pack(full, pile::add);
        if (pile.pairCount() > pileLimit) {
            if (pile.isRepetitive()) {
                pile = PairPile.of(widener != null, pile.summed(Workers.ALONE));
                distinctInPile = pile.pairCount();
            } else {
                distinctInPile = pile.pairCount() / 2;
            }
            pileLimit = Math.max(pileLimit, 3 * pile.pairCount());
        }
    }

    /** Empties a list into a page. */
    private void pack(PairList list, Consumer<PairPage> pages) {
        if (list.size > 0) {
            pages.accept(PairPage.of(widener == null || list.isWide ? list : widener.apply(list)));
            list.size = 0;
        }
    }

    private void packLists() {
        pack(numbers, pile::add);
        pack(wideCodes, pile::add);
    }

    /** Takes over another thread's pairs, whose owners have the numbers here that {@code into} gives. */
    public void merge(PairCounter other, int[] into) {
        other.packLists();
        pile.addAll(other.pile, into);
        runs.merge(other.runs, into);
    }

    /** Each pair once, with its count. If the workers are stopped, it can be called again. */
    public List<PairPage> summed(Workers workers) {
        packLists();
        // Once the runs have taken their share of the pile, their pairs need no adding up. That pays if they have most
        // of the pairs.
        boolean areApart =
                widener == null && runs.hasEachOnce() && pile.pairCount() < runs.sizeBytes() / PLACES_FOR_A_PILED_PAIR;
        if (areApart) {
            pile = withoutRuns();
        }
        List<PairPage> ofRuns = new ArrayList<>();
        for (RunReader reader : workers.run(runs.pieces(), RunReader::new)) {
            ofRuns.addAll(reader.pages);
            pack(reader.list, ofRuns::add);
        }
        if (!areApart) {
            ofRuns.forEach(pile::add);
            ofRuns.clear();
            runs = new Runs();
        }
        ofRuns.addAll(pile.summed(workers));
        return ofRuns;
    }

    /** The pile without the pairs that runs have places for, which it moves there. */
    private PairPile withoutRuns() {
        var rest = new PairPile(false);
        pile.forEach(batch -> {
            runs.takeFrom(batch);
            numbers.addAll(batch, 0, batch.size);
            if (numbers.size + PairPile.BATCH_PAIRS > MOST_PAIRS) {
                pack(numbers, rest::add);
            }
        });
        pack(numbers, rest::add);
        return rest;
    }

    private final class RunReader implements Consumer<Runs.Piece> {
        final PairList list = new PairList(false);
        final List<PairPage> pages = new ArrayList<>();

        @Override
        public void accept(Runs.Piece piece) {
            piece.read(list, () -> {
                if (list.size + PairPile.BATCH_PAIRS > MOST_PAIRS) {
                    pack(list, pages::add);
                }
            });
        }
    }

    /** A low guess at the distinct pairs so far, which costs nothing. It may be 0 for the first quarter of a million. */
    public long fewestPairs() {
        return distinctInPile + runs.sizeBytes() / PLACES_FOR_A_PAIR;
    }

    public long sizeBytes() {
        return numbers.sizeBytes()
                + wideCodes.sizeBytes()
                + runs.sizeBytes()
                + pile.sizeBytes()
                + (long) Character.BYTES * recent.length;
    }
}
