package io.minitable.query.fetch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.estimate.ColumnTail;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsReply;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tail or the limits of a column, pieced together from tablet servers' replies. Each key range is taken from the
 * newest reply that has it, so a tablet that is being split or moved is neither lost nor counted twice. Any thread may
 * use it.
 */
final class TailPieces {
    private static final int MAX_VERSIONS = 2;

    /** Newest first. */
    private final List<Piece> pieces;

    private final TableSchema schema;
    private final int position;
    private final List<KeyRange> gaps;
    private final Supplier<Versions> versions;

    /** The tail that was last made of these pieces or of earlier ones. */
    private final AtomicReference<@Nullable ColumnTail> lastMade;

    /**
     * The rows change only at a few timestamps, and nearly every query wants them as they are after the last or the one before.
     *
     * @param changes those at which a row came or went
     * @param recent by the last of those that they have
     */
    private record Versions(NavigableSet<Long> changes, Map<Long, ColumnTail> recent) {}

    /** @param share the keys that no newer reply has, or empty if no other reply has any of its keys */
    private record Piece(TailsReply reply, Optional<RangeSet<Key>> share) {
        boolean has(TailRow row) {
            return share.isEmpty() || share.get().contains(Key.from(row.getKey()));
        }
    }

    /** A key range of the reply at a position. */
    private record Claim(KeyRange keys, int reply) {}

    /** Takes over the earlier one's decoded rows if they are the same. */
    TailPieces(TableSchema schema, int position, Collection<TailsReply> replies, @Nullable TailPieces earlier) {
        this.schema = schema;
        this.position = position;
        List<TailsReply> newestFirst = replies.stream()
                .filter(reply -> reply.getRangesCount() > 0)
                .sorted(Comparator.comparingLong(TailsReply::getThrough).reversed())
                .toList();
        Optional<List<Piece>> alike = Optional.ofNullable(earlier).flatMap(known -> known.cutAlike(newestFirst));
        List<KeyRange> missing = new ArrayList<>();
        this.pieces = alike.orElseGet(() -> cut(newestFirst, findContested(newestFirst, missing)));
        this.gaps = List.copyOf(missing);
        this.lastMade = earlier == null ? new AtomicReference<>() : earlier.lastMade;
        this.versions = earlier != null && earlier.keysByVersion().equals(keysByVersion())
                ? earlier.versions
                : Suppliers.memoize(this::findVersions);
    }

    /** Walks over all ranges in order. Gives the positions of the replies that overlap another, and adds the keys that none has to {@code gaps}. */
    private static BitSet findContested(List<TailsReply> replies, List<KeyRange> gaps) {
        List<Claim> claims = new ArrayList<>();
        for (int i = 0; i < replies.size(); i++) {
            for (KeySpan span : replies.get(i).getRangesList()) {
                claims.add(new Claim(Messages.range(span), i));
            }
        }
        claims.sort(Comparator.comparing(claim -> claim.keys.start()));
        BitSet contested = new BitSet();
        Claim furthest = null;
        for (Claim claim : claims) {
            Key reached = furthest == null ? KeyRange.ALL.start() : furthest.keys.end();
            if (furthest != null && furthest.keys.overlaps(claim.keys)) {
                contested.set(furthest.reply);
                contested.set(claim.reply);
            } else if (!reached.equals(claim.keys.start())) {
                gaps.add(new KeyRange(reached, claim.keys.start()));
            }
            if (furthest == null || claim.keys.after(furthest.keys).isPresent()) {
                furthest = claim;
            }
        }
        (furthest == null ? Optional.of(KeyRange.ALL) : KeyRange.ALL.after(furthest.keys)).ifPresent(gaps::add);
        return contested;
    }

    /** Gives each reply the keys that no newer one has covered. */
    private static List<Piece> cut(List<TailsReply> newestFirst, BitSet contested) {
        List<Piece> pieces = new ArrayList<>();
        RangeSet<Key> covered = TreeRangeSet.create();
        for (int i = 0; i < newestFirst.size(); i++) {
            TailsReply reply = newestFirst.get(i);
            if (!contested.get(i)) {
                pieces.add(new Piece(reply, Optional.empty()));
                continue;
            }
            RangeSet<Key> keys = TreeRangeSet.create();
            for (KeySpan span : reply.getRangesList()) {
                Range<Key> range = asRange(Messages.range(span));
                keys.addAll(covered.complement().subRangeSet(range));
            }
            if (!keys.isEmpty()) {
                pieces.add(new Piece(reply, Optional.of(keys)));
                covered.addAll(keys);
            }
        }
        return pieces;
    }

    /** Empty unless these pieces had all the keys without an overlap, and the replies have the same ranges. That spares sorting 20,000 tablets. */
    private Optional<List<Piece>> cutAlike(List<TailsReply> replies) {
        Map<ByteString, Piece> unmatched = new HashMap<>();
        pieces.forEach(piece -> unmatched.put(piece.reply.getRanges(0).getStart(), piece));
        List<Piece> alike = new ArrayList<>();
        for (TailsReply reply : replies) {
            Piece known = unmatched.remove(reply.getRanges(0).getStart());
            if (known == null
                    || known.share.isPresent()
                    || !known.reply.getRangesList().equals(reply.getRangesList())) {
                return Optional.empty();
            }
            alike.add(new Piece(reply, Optional.empty()));
        }
        return Optional.of(alike).filter(_ -> gaps.isEmpty() && alike.size() == pieces.size());
    }

    private static Range<Key> asRange(KeyRange keys) {
        return keys.hasEnd() ? Range.closedOpen(keys.start(), keys.end()) : Range.atLeast(keys.start());
    }

    /** A reply's version stands for its ranges and rows. */
    private Map<Long, Optional<RangeSet<Key>>> keysByVersion() {
        Map<Long, Optional<RangeSet<Key>>> keys = new HashMap<>();
        pieces.forEach(piece -> keys.put(piece.reply.getVersion(), piece.share));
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

    /** For a timestamp at which it {@linkplain #holdsAt holds}. */
    ColumnTail tailAt(long timestamp) {
        Versions known = versions.get();
        return known.recent.computeIfAbsent(requireNonNull(known.changes.floor(timestamp)), _ -> decodeAt(timestamp));
    }

    private Versions findVersions() {
        long since = since();
        NavigableSet<Long> changes = new TreeSet<>(List.of(Long.MIN_VALUE));
        for (Piece piece : pieces) {
            for (TailRow row : piece.reply.getRowsList()) {
                if (Math.max(row.getCommitTimestamp(), row.getRemovedAt()) > since) {
                    changes.addAll(List.of(row.getCommitTimestamp(), row.getRemovedAt()));
                }
            }
        }
        return new Versions(
                changes,
                CacheBuilder.newBuilder()
                        .concurrencyLevel(1)
                        .maximumSize(MAX_VERSIONS)
                        .<Long, ColumnTail>build()
                        .asMap());
    }

    private ColumnTail decodeAt(long timestamp) {
        List<TailRow> rows = pieces.stream()
                .flatMap(piece -> piece.reply.getRowsList().stream().filter(piece::has))
                .filter(row -> TailRows.existsAt(row, timestamp))
                .toList();
        ColumnTail tail =
                ColumnTail.of(schema, position, TailRows.thinnedApart(rows, TailRows.MAX_BYTES), lastMade.get());
        lastMade.set(tail);
        return tail;
    }
}
