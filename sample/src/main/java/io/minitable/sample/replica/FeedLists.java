package io.minitable.sample.replica;

import io.minitable.protocol.BandChanges;
import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.ListedStep;
import io.minitable.protocol.Segment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.history.Track;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The lists of segments that tablet servers have sent, for as long as they go on using them. A message stands for one segment at each
 * position. The first is applied like any other, and so is one with changes. After that, an empty one only moves a {@link Track}.
 */
final class FeedLists {
    private static final Duration LIFETIME = Duration.ofSeconds(2);

    private final Replicas replicas;
    private final Predicate<Segment> applyWholly;
    private Map<Long, FeedList> recent = new HashMap<>();
    private Map<Long, FeedList> older = new HashMap<>();

    private record FeedList(List<Position> positions, List<Long> shardIds) {}

    private final class Position {
        final Segment listed;
        long frontier;
        long lastEntry;

        @Nullable
        Track track;

        @Nullable
        OpenReplica replica;

        int generation;

        Position(Segment listed) {
            this.listed = listed;
            this.frontier = listed.getTo();
        }

        /** A step that does not go on from the last is late or repeated, and {@code lastEntry} is not of its time. */
        boolean step(long from, long to, long newLastEntry, List<BandChanges> changes) {
            if (from != frontier) {
                return false;
            }
            frontier = to;
            lastEntry = Math.max(lastEntry, newLastEntry);
            return (changes.isEmpty()
                            && lastEntry <= to
                            && track != null
                            && replica != null
                            && replica.generation() == generation
                            && track.advance(to, lastEntry))
                    || apply(expand(from, changes));
        }

        private Segment expand(long from, List<BandChanges> changes) {
            Segment.Builder segment = listed.toBuilder().setFrom(from).setTo(frontier);
            // While a commit holds the frontier back, the tablet has entries above it.
            long last = Math.max(frontier, lastEntry);
            segment.getLineageBuilder().setLast(last).setIdleMicros(last - lastEntry);
            for (BandChanges band : changes) {
                for (int i = 0; i < segment.getBandsCount(); i++) {
                    if (segment.getBands(i).getBandId() == band.getBandId()) {
                        segment.setBands(i, band);
                    }
                }
            }
            return segment.build();
        }

        private boolean apply(Segment segment) {
            ShardReplica shard = replicas.find(segment.getShardId());
            replica = applyWholly.test(segment) && shard != null ? shard.open() : null;
            // The keys of a tablet that has just merged have several lineages.
            if (replica != null && segment.getLineage().getInheritedCount() == 0) {
                generation = replica.generation();
                track = new Track(frontier, lastEntry);
                replica.follow(segment, track);
            }
            return replica != null;
        }
    }

    FeedLists(Loop loop, Replicas replicas, Predicate<Segment> applyWholly) {
        this.replicas = replicas;
        this.applyWholly = applyWholly;
        loop.every(LIFETIME, () -> {
            older = recent;
            recent = new HashMap<>();
        });
    }

    /** Applies the segments that a message stands for. Says whether the list is known, and they all connected. */
    boolean apply(IdleSegments message) {
        FeedList list =
                recent.computeIfAbsent(message.getId(), id -> older.containsKey(id) ? older.get(id) : listIn(message));
        if (list == null) {
            return false;
        }
        boolean tookAll = true;
        for (int index = 0, excepted = 0, stepped = 0; index < list.positions.size(); index++) {
            Position position = list.positions.get(index);
            if (excepted < message.getExceptCount() && message.getExcept(excepted) == index) {
                excepted++;
            } else if (stepped < message.getStepsCount()
                    && message.getSteps(stepped).getPosition() == index) {
                ListedStep step = message.getSteps(stepped++);
                long to = message.getTo() + step.getToOffset();
                tookAll &= position.step(
                        message.getFrom() + step.getFromOffset(), to, to - step.getIdleMicros(), step.getBandsList());
            } else {
                tookAll &= position.step(message.getFrom(), message.getTo(), position.lastEntry, List.of());
            }
        }
        return tookAll;
    }

    private @Nullable FeedList listIn(IdleSegments message) {
        List<Segment> segments = message.getListList();
        return segments.isEmpty()
                ? null
                : new FeedList(
                        segments.stream().map(Position::new).toList(),
                        segments.stream().map(Segment::getShardId).distinct().toList());
    }

    /** The shards of a list that was just applied. */
    List<Long> shardIds(long listId) {
        FeedList list = recent.get(listId);
        return list == null ? List.of() : list.shardIds;
    }

    /** Its length. */
    int size(long listId) {
        FeedList list = recent.get(listId);
        return list == null ? 0 : list.positions.size();
    }
}
