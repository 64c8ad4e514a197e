package io.minitable.query.fetch;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.estimate.ColumnTail;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tail or the limits of a column, pieced together from tablet servers' replies. Each key range is taken from the
 * newest reply that has it, so a tablet that is being split or moved is neither lost nor counted twice. Any thread may
 * use it.
 */
final class TailPieces {
    private final List<Piece> pieces = new ArrayList<>();
    private final TableSchema schema;
    private final int position;
    private final List<KeyRange> gaps;
    private final Supplier<ColumnTail> latestTail;

    private record Piece(TailsReply reply, RangeSet<Key> keys) {}

    /** Takes over the earlier one's decoded rows if they are the same. */
    TailPieces(TableSchema schema, int position, Collection<TailsReply> replies, @Nullable TailPieces earlier) {
        this.schema = schema;
        this.position = position;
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
        this.gaps = covered.complement().subRangeSet(asRange(KeyRange.ALL)).asRanges().stream()
                .map(gap -> new KeyRange(
                        gap.lowerEndpoint(), gap.hasUpperBound() ? gap.upperEndpoint() : KeyRange.ALL.end()))
                .toList();
        this.latestTail = earlier != null && earlier.keysByVersion().equals(keysByVersion())
                ? earlier.latestTail
                : Suppliers.memoize(() -> decodeAt(Long.MAX_VALUE));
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

    /** The keys that no reply has, in order. */
    List<KeyRange> gaps() {
        return gaps;
    }

    /** The first timestamp at which all its replies hold. */
    long since() {
        return pieces.stream().mapToLong(piece -> piece.reply.getSince()).max().orElse(0);
    }

    /** Whether it has all the keys, as they were at the timestamp. */
    boolean holdsAt(long timestamp) {
        return gaps.isEmpty()
                && since() <= timestamp
                && timestamp <= pieces.getLast().reply.getThrough();
    }

    ValueRange limits() {
        return pieces.stream()
                .map(piece -> ValueRange.decode(schema.columns().get(position), piece.reply.getLimits()))
                .reduce(ValueRange.EMPTY, ValueRange::union);
    }

    ColumnTail tailAt(long timestamp) {
        return rows().allMatch(row -> row.getCommitTimestamp() <= timestamp && row.getRemovedAt() <= timestamp)
                ? latestTail.get()
                : decodeAt(timestamp);
    }

    private Stream<TailRow> rows() {
        return pieces.stream().flatMap(piece -> piece.reply.getRowsList().stream());
    }

    private ColumnTail decodeAt(long timestamp) {
        List<TailRow> rows = pieces.stream()
                .flatMap(piece ->
                        piece.reply.getRowsList().stream().filter(row -> piece.keys.contains(Key.from(row.getKey()))))
                .filter(row -> TailRows.existsAt(row, timestamp))
                .toList();
        return ColumnTail.of(schema, position, TailRows.thinnedApart(rows, TailRows.MAX_BYTES));
    }
}
