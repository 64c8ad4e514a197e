package io.minitable.vector.block;

import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The rows of a shard at one timestamp. It stays true, through changes, folds, snapshots and compactions, until it is
 * closed, and holds none of those back. Any thread may read it. A block that fails its checksum throws 57P03.
 */
public final class ShardView implements AutoCloseable {
    private final TableSchema schema;
    private final Scope scope;
    private final List<BandBlocks> bands;
    private final Runnable release;

    /** The blocks show every change up to this timestamp, which is no earlier than the scope's. */
    private final long completeUntil;

    /** The rows of {@code keys} with an unsigned {@link Block#HASH} up to {@code lastHash}, as of {@code at}. */
    public record Scope(KeyRange keys, long lastHash, long at) {}

    /** Names the rows of a view without holding any, so it may be kept beside what was computed from them. */
    public record Mark(Scope scope, List<Long> origins, List<Long> versions) {}

    /** What turns one view's rows into another's. An update is in both lists. */
    public record Changes(List<Slice> added, List<Slice> removed) {}

    public ShardView(TableSchema schema, Scope scope, List<BandBlocks> bands, Runnable release) {
        this(schema, scope, bands, release, scope.at);
    }

    private ShardView(TableSchema schema, Scope scope, List<BandBlocks> bands, Runnable release, long completeUntil) {
        this.completeUntil = completeUntil;
        this.schema = schema;
        this.scope = scope;
        this.bands = bands;
        this.release = release;
    }

    /** The rows at an earlier timestamp, unless those are no longer retained. Closing either view closes both. */
    public Optional<ShardView> rewoundTo(long at) {
        return at == scope.at || hasHistoryOf(at)
                ? Optional.of(
                        new ShardView(schema, new Scope(scope.keys, scope.lastHash, at), bands, release, completeUntil))
                : Optional.empty();
    }

    /** Whether it can tell the rows at another timestamp. */
    public boolean hasHistoryOf(long at) {
        return at <= completeUntil && bands.stream().allMatch(band -> band.historyFrom() <= at);
    }

    public TableSchema schema() {
        return schema;
    }

    public Scope scope() {
        return scope;
    }

    /** The visible rows, each once, in no order of blocks. */
    public List<Slice> slices() {
        return slices(scope.keys);
    }

    /** The visible rows that have these keys. Blocks are in order of key, so this skips most others unread. */
    public List<Slice> slices(KeyRange keys) {
        return scope.keys
                .intersection(keys)
                .map(wanted -> committedBetween(Long.MIN_VALUE, scope.at, scope.at, wanted))
                .orElse(List.of());
    }

    public Mark mark() {
        return new Mark(
                scope,
                bands.stream().map(BandBlocks::origin).toList(),
                bands.stream().map(BandBlocks::version).toList());
    }

    /**
     * The changes from the rows of another view, which may be earlier or later, to these. It is empty if that view had
     * other keys, hashes or bands, or if this one does not have every change in between.
     */
    public Optional<Changes> changesSince(Mark other) {
        long from = Math.min(other.scope.at, scope.at);
        long to = Math.max(other.scope.at, scope.at);
        if (!other.scope.keys.equals(scope.keys)
                || other.scope.lastHash != scope.lastHash
                || !other.origins.equals(mark().origins)) {
            return Optional.empty();
        }
        for (int i = 0; i < bands.size(); i++) {
            BandBlocks band = bands.get(i);
            if (band.historyFrom() > from || (to > scope.at && band.version() < other.versions.get(i))) {
                return Optional.empty();
            }
        }
        return Optional.of(changesSince(other.scope.at));
    }

    /** The changes from the rows at a timestamp that it {@linkplain #hasHistoryOf has the history of}, earlier or later, to these. */
    public Changes changesSince(long at) {
        long from = Math.min(at, scope.at);
        long to = Math.max(at, scope.at);
        List<Slice> born = from == to ? List.of() : committedBetween(from, to, to, scope.keys);
        List<Slice> died = diedBetween(from, to);
        return to == scope.at ? new Changes(born, died) : new Changes(died, born);
    }

    /** The visible rows that are in none of those changes. */
    public List<Slice> unchangedSince(long at) {
        return committedBetween(Long.MIN_VALUE, Math.min(at, scope.at), Math.max(at, scope.at), scope.keys);
    }

    /** The rows that were committed after {@code from} and up to {@code to}, and are not dead at {@code alive}. */
    private List<Slice> committedBetween(long from, long to, long alive, KeyRange keys) {
        List<Slice> slices = new ArrayList<>();
        for (BandBlocks band : bands) {
            for (BandBlocks.Entry entry : band.entries()) {
                Block block = entry.block();
                if (block.lastCommit() > from && block.firstCommit() <= to && block.mayHold(keys)) {
                    Visibility visibility = entry.visibility();
                    Supplier<long[]> rows = () -> inScope(visibility.notDeadAt(alive), band, block, keys, from, to);
                    slices.add(new Slice(block, visibility.keptCount(), rows));
                }
            }
        }
        return slices;
    }

    /** The rows that were visible at {@code from}, and are not at {@code to}. */
    private List<Slice> diedBetween(long from, long to) {
        List<Slice> slices = new ArrayList<>();
        for (BandBlocks band : bands) {
            for (BandBlocks.Entry entry : band.entries()) {
                Block block = entry.block();
                Visibility visibility = entry.visibility();
                if (block.firstCommit() <= from && block.mayHold(scope.keys) && visibility.diesBetween(from, to)) {
                    Supplier<long[]> rows = () ->
                            inScope(visibility.diedBetween(from, to), band, block, scope.keys, Long.MIN_VALUE, from);
                    slices.add(new Slice(block, visibility.deathCount(), rows));
                }
            }
        }
        return slices;
    }

    List<BandBlocks> bands() {
        return bands;
    }

    /** A new bitmap of a block's rows that are in scope and visible at a timestamp. */
    long[] rowsAt(long at, BandBlocks band, BandBlocks.Entry entry) {
        return inScope(entry.visibility().notDeadAt(at), band, entry.block(), scope.keys, Long.MIN_VALUE, at);
    }

    /** Whether it has only some of a band's hashes. */
    boolean cutsHashesOf(BandBlocks band) {
        return Long.compareUnsigned(scope.lastHash, band.hashes().last()) < 0;
    }

    /** Leaves the rows that have these keys, a hash in scope, and a commit after {@code from} and up to {@code to}. */
    private long[] inScope(long[] rows, BandBlocks band, Block block, KeyRange keys, long from, long to) {
        block.keepKeys(rows, keys);
        block.keepCommits(rows, from, to);
        if (cutsHashesOf(band)) {
            keep(rows, block.hashes(), hash -> Long.compareUnsigned(hash, scope.lastHash) <= 0);
        }
        return rows;
    }

    private static void keep(long[] rows, IntegerColumn column, LongPredicate wanted) {
        long[] numbers = new long[Long.SIZE];
        for (int index = 0; index < rows.length; index++) {
            if (rows[index] != 0) {
                int count = Long.SIZE - Long.numberOfLeadingZeros(rows[index]);
                column.read(index * Long.SIZE, count, numbers);
                long passed = 0;
                for (int i = 0; i < count; i++) {
                    passed |= (wanted.test(numbers[i]) ? 1L : 0L) << i;
                }
                rows[index] &= passed;
            }
        }
    }

    /** Its blocks and dictionaries must not be read afterwards. */
    @Override
    public void close() {
        release.run();
    }
}
