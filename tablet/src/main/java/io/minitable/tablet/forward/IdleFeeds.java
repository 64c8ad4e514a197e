package io.minitable.tablet.forward;

import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.Segment;
import io.minitable.rpc.history.Lineages;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.LocalTablet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The feeds to one peer whose tablets have had no entry for a while. They <em>rest</em>: the peer keeps their segments in
 * a list, and one pair of times moves them all. A feed whose tablet has an entry, or falls behind, goes on by itself again.
 */
final class IdleFeeds {
    /** A tablet is idle after this long, and the list is made anew no more often. */
    private static final long IDLE_MICROS = Micros.PER_SECOND;

    private final ForwardContext context;
    private final Peer peer;
    private final List<Member> members = new ArrayList<>();
    private final List<Integer> except = new ArrayList<>();

    /** Empty once the peer has taken it. */
    private List<Segment> list = List.of();

    private int wakened;
    private long id;
    private long listedNanos;

    /** The peer's frontier for all that rest. */
    private long frontier;

    /** The feeds of one segment, with the index at which their tablet stood. */
    private static final class Member {
        final LocalTablet tablet;
        final long appliedIndex;
        final KeyRange keys;
        final List<Feed> feeds = new ArrayList<>(1);
        boolean rests = true;

        Member(Feed.Source source) {
            this.tablet = source.tablet();
            this.appliedIndex = tablet.appliedIndex();
            this.keys = source.keys();
        }
    }

    IdleFeeds(ForwardContext context, Peer peer) {
        this.context = context;
        this.peer = peer;
        this.listedNanos = context.environment().loop().nanoTime();
    }

    /** Wakes the feeds that must go on by themselves, and says how far the rest have come. No message may be in flight. */
    Optional<IdleSegments> draft() {
        long nowNanos = context.environment().loop().nanoTime();
        if (nowNanos - listedNanos > 1000 * IDLE_MICROS) {
            listedNanos = nowNanos;
            if (wakened > members.size() / 4 || peer.feeds().stream().anyMatch(this::mayJoin)) {
                relist();
            }
        }
        long to = frontier;
        long lowest = Long.MAX_VALUE;
        for (Member member : members) {
            if (member.rests && member.tablet.appliedIndex() != member.appliedIndex) {
                wake(member);
            } else if (member.rests) {
                to = Math.max(to, member.tablet.last());
                lowest = Math.min(lowest, member.tablet.last());
            }
        }
        for (int i = 0; lowest < to && i < members.size(); i++) {
            if (members.get(i).rests && members.get(i).tablet.last() < to) {
                wake(members.get(i));
            }
        }
        return to == frontier ? Optional.empty() : Optional.of(message(to));
    }

    private IdleSegments message(long to) {
        if (except.size() != wakened) {
            except.clear();
            for (int position = 0; position < members.size(); position++) {
                if (!members.get(position).rests) {
                    except.add(position);
                }
            }
        }
        return IdleSegments.newBuilder()
                .setId(id)
                .addAllList(list)
                .setFrom(frontier)
                .setTo(to)
                .addAllExcept(except)
                .build();
    }

    void taken(IdleSegments sent) {
        if (sent.getId() == id) {
            frontier = sent.getTo();
            list = List.of();
        }
    }

    /** Has every feed go on by itself. */
    void wakeAll() {
        members.stream().filter(member -> member.rests).forEach(this::wake);
        members.clear();
        except.clear();
        wakened = 0;
        id = 0;
    }

    private void wake(Member member) {
        member.rests = false;
        wakened++;
        for (Feed feed : member.feeds) {
            feed.wakeAt(member.keys, frontier);
            peer.wake(feed);
        }
    }

    private boolean mayJoin(Feed feed) {
        return restingFrontier(feed) != Feed.NOTHING;
    }

    private long restingFrontier(Feed feed) {
        return feed.source(context.tablets())
                .map(source -> {
                    long known = feed.onlyFrontier(source);
                    return known > source.tablet().lastEntry() + IDLE_MICROS ? known : Feed.NOTHING;
                })
                .orElse(Feed.NOTHING);
    }

    /** Lists the idle feeds that are furthest on. */
    private void relist() {
        wakeAll();
        List<Feed> feeds = List.copyOf(peer.feeds());
        long[] frontiers = feeds.stream().mapToLong(this::restingFrontier).toArray();
        frontier = Arrays.stream(frontiers).max().orElse(Feed.NOTHING);
        DeliveryDraft draft = new DeliveryDraft();
        for (int i = 0; i < frontiers.length && frontier != Feed.NOTHING; i++) {
            if (frontiers[i] == frontier) {
                rest(feeds.get(i), draft);
            }
        }
        list = draft.build().getSegmentsList();
        id = context.environment().random().nextLong() | 1;
    }

    private void rest(Feed feed, DeliveryDraft draft) {
        Feed.Source source = feed.source(context.tablets()).orElseThrow();
        LocalTablet tablet = source.tablet();
        Changes none = new Changes(frontier, frontier, List.of());
        draft.add(feed, source.keys(), none, Lineages.abridge(tablet.lineage(), 1), tablet.era());
        if (draft.segmentCount() > members.size()) {
            members.add(new Member(source));
        }
        members.getLast().feeds.add(feed);
        peer.rest(feed);
    }
}
