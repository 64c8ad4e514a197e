package io.minitable.tablet.forward;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.KeyRange;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.Delivery;
import io.minitable.protocol.DeliveryReply;
import io.minitable.protocol.Gap;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.Segment;
import io.minitable.protocol.SentAhead;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts the segments of many feeds into one message, and hands each feed its part of the answer. */
final class DeliveryDraft {
    private final List<Segment.Builder> segments = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private long bytes;

    private record Place(int segment, long bandId) {}

    private record Entry(Feed feed, Feed.Advance sent, Place place) {}

    interface Answer {
        void accept(Feed feed, Feed.Advance sent, List<Gap> gaps);
    }

    /** Bands of one tablet that cover the same time share a segment. */
    void add(Feed feed, Changes changes, Lineage lineage, ClockEra era) {
        add(feed, changes, List.of(), lineage, era);
    }

    /** The same, with further changes that the replica has been sent ahead. */
    void add(Feed feed, Changes changes, List<SentAhead> ahead, Lineage lineage, ClockEra era) {
        KeyRange keys = changes.keys();
        Feed.Advance sent = new Feed.Advance(keys, changes.from(), changes.to());
        if (entries.isEmpty()
                || !entries.getLast().sent.equals(sent)
                || segments.getLast().getShardId() != feed.id().shardId()) {
            segments.add(Segment.newBuilder()
                    .setShardId(feed.id().shardId())
                    .setKeys(Messages.of(keys))
                    .setFrom(changes.from())
                    .setTo(changes.to())
                    .setLineage(lineage)
                    .setEra(era));
        }
        BandChanges built = encode(feed, changes).addAllSentAhead(ahead).build();
        bytes += built.getSerializedSize();
        segments.getLast().addBands(built);
        entries.add(new Entry(feed, sent, new Place(segments.size() - 1, built.getBandId())));
    }

    static BandChanges.Builder encode(Feed feed, Changes changes) {
        BandChanges.Builder band = BandChanges.newBuilder().setBandId(feed.id().bandId());
        changes.changes().forEach(change -> band.addChanges(encode(feed, change)));
        return band;
    }

    static RowChange encode(Feed feed, Change change) {
        RowChange.Builder message =
                RowChange.newBuilder().setKey(change.key().toByteString()).setTimestamp(change.timestamp());
        if (change.before() != null) {
            message.setBeforeTimestamp(change.before().commitTimestamp());
        }
        if (change.after() != null) {
            message.setAfter(UnsafeByteOperations.unsafeWrap(
                    change.after().without(feed.unsampledCells()).value()));
        }
        return message.build();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Whether every feed's segment goes up to this time. */
    boolean reaches(long time) {
        return entries.stream().allMatch(entry -> entry.sent.to() >= time);
    }

    int segmentCount() {
        return segments.size();
    }

    /** The size of the changes so far. */
    long bytes() {
        return bytes;
    }

    Delivery build() {
        Delivery.Builder delivery = Delivery.newBuilder();
        segments.forEach(delivery::addSegments);
        return delivery.build();
    }

    void answered(DeliveryReply reply, Answer answer) {
        Map<Place, List<Gap>> gaps = new HashMap<>();
        for (Gap gap : reply.getGapsList()) {
            gaps.computeIfAbsent(new Place(gap.getSegment(), gap.getBandId()), _ -> new ArrayList<>())
                    .add(gap);
        }
        entries.forEach(entry -> answer.accept(entry.feed, entry.sent, gaps.getOrDefault(entry.place, List.of())));
    }
}
