package io.minitable.sql.fetch;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.sql.estimate.ColumnTail;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tail of a column, pieced together from tablet servers' replies. Each key range is taken from the
 * newest reply that has it, so a tablet that is being split or moved is neither lost nor counted twice. Any thread may
 * use it.
 */
final class TailPieces {
    private final List<Piece> pieces = new ArrayList<>();
    private final boolean isWhole;
    private final Supplier<ColumnTail> tail;

    private record Piece(TailsReply reply, RangeSet<Key> keys) {}

    /** Takes over the earlier one's decoded rows if they are the same. */
    TailPieces(TableSchema schema, Collection<TailsReply> replies, @Nullable TailPieces earlier) {
        RangeSet<Key> covered = TreeRangeSet.create();
        for (TailsReply reply : replies.stream()
                .sorted(Comparator.comparingLong(TailsReply::getThrough).reversed())
                .toList()) {
            RangeSet<Key> keys = TreeRangeSet.create();
            reply.getRangesList().forEach(span -> keys.add(asRange(Messages.range(span))));
            for (Range<Key> range : List.copyOf(keys.asRanges())) {
                keys.removeAll(covered.subRangeSet(range));
            }
            if (!keys.isEmpty()) {
                pieces.add(new Piece(reply, keys));
                covered.addAll(keys);
            }
        }
        this.isWhole = covered.encloses(asRange(KeyRange.ALL));
        this.tail = earlier != null && earlier.keysByVersion().equals(keysByVersion())
                ? earlier.tail
                : Suppliers.memoize(() -> decode(schema));
    }

    private static Range<Key> asRange(KeyRange keys) {
        return keys.hasEnd() ? Range.closedOpen(keys.start(), keys.end()) : Range.atLeast(keys.start());
    }

    private Map<Long, RangeSet<Key>> keysByVersion() {
        Map<Long, RangeSet<Key>> keys = new LinkedHashMap<>();
        pieces.forEach(piece -> keys.put(piece.reply.getVersion(), piece.keys));
        return keys;
    }

    /** The replies that it has a use for. */
    List<TailsReply> replies() {
        return pieces.stream().map(Piece::reply).toList();
    }

    /** Whether it has all the keys, with every write up to the timestamp. */
    boolean isWholeThrough(long timestamp) {
        return isWhole && pieces.getLast().reply.getThrough() >= timestamp;
    }

    /** Whether none of the outliers that the table had at the timestamp has gone since. */
    boolean hasOutliersOf(long timestamp) {
        return pieces.stream().allMatch(piece -> piece.reply.getHasOutliersSince() <= timestamp);
    }

    ColumnTail tail() {
        return tail.get();
    }

    private ColumnTail decode(TableSchema schema) {
        List<TailRow> rows = pieces.stream()
                .flatMap(piece ->
                        piece.reply.getRowsList().stream().filter(row -> piece.keys.contains(Key.from(row.getKey()))))
                .toList();
        return ColumnTail.of(schema, TailRows.thinned(rows, TailRows.MAX_BYTES));
    }
}
