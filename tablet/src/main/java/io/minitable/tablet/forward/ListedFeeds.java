package io.minitable.tablet.forward;

import io.minitable.core.KeyRange;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.Branch;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.IdleSegments;
import io.minitable.protocol.ListedStep;
import io.minitable.protocol.Segment;
import io.minitable.rpc.history.Lineages;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The feeds to one peer that are in step with it. They <em>rest</em>: the peer keeps their keys, bands, branch and era in a list, and
 * one pair of times moves all whose tablets have had no entry. Each of the others takes a <em>step</em> of a few bytes, with its changes
 * if it has any. A feed for which the list no longer holds, as after a split, goes on by itself until the list is made anew.
 */
final class ListedFeeds {
    private static final long RELIST_NANOS = Duration.ofSeconds(1).toNanos();

    private final ForwardContext context;
    private final Peer peer;
    private final List<Member> members = new ArrayList<>();

    /** The positions whose feeds go on by themselves. */
    private final BitSet woken = new BitSet();

    /** Empty once the peer has taken it. */
    private List<Segment> list = List.of();

    private long id;
    private long listedNanos;
    private long draftedBytes;

    /** The end of the last message's pair of times. */
    private long commonFrontier;

    /** The feeds of one segment. */
    private static final class Member {
        final LocalTablet tablet;
        final KeyRange keys;
        final Branch branch;
        final ClockEra era;
        final List<Feed> feeds = new ArrayList<>(1);

        /** The peer has acknowledged the first, and the message in flight goes up to the second. */
        long frontier;

        long sentFrontier;

        /** The tablet's, when the last message was made. The first one always reads the changes. */
        long appliedIndex = -1;

        Member(Feed.Source source, long frontier) {
            this.tablet = source.tablet();
            this.keys = source.keys();
            this.branch = Lineages.tip(tablet.lineage());
            this.era = tablet.era();
            this.frontier = frontier;
        }
    }

    ListedFeeds(ForwardContext context, Peer peer) {
        this.context = context;
        this.peer = peer;
        this.listedNanos = context.environment().loop().nanoTime();
    }

    /** Wakes the feeds that must go on by themselves, and says how far the rest have come. No message may be in flight. */
    Optional<IdleSegments> draft() {
        relistIfDue();
        draftedBytes = 0;
        IdleSegments.Builder message =
                IdleSegments.newBuilder().setId(id).setFrom(commonFrontier).setTo(commonestTime());
        boolean moves = false;
        for (int position = nextResting(-1); position < members.size(); position = nextResting(position)) {
            Member member = members.get(position);
            boolean hadEntry = member.tablet.appliedIndex() != member.appliedIndex;
            member.appliedIndex = member.tablet.appliedIndex();
            member.sentFrontier = member.tablet.settledAfter(member.frontier, Set.of());
            if (hadEntry || member.frontier != message.getFrom() || member.sentFrontier != message.getTo()) {
                ListedStep.Builder step = ListedStep.newBuilder()
                        .setPosition(position)
                        .setFromOffset(member.frontier - message.getFrom())
                        .setToOffset(member.sentFrontier - message.getTo())
                        .setIdleMicros(member.sentFrontier - member.tablet.lastEntry());
                if (hadEntry && !addChanges(member, step)) {
                    wake(position);
                    continue;
                }
                message.addSteps(step);
            }
            moves |= hadEntry || member.sentFrontier != member.frontier;
        }
        woken.stream().forEach(message::addExcept);
        return moves ? Optional.of(message.addAllList(list).build()) : Optional.empty();
    }

    private int nextResting(int position) {
        return woken.nextClearBit(position + 1);
    }

    /** The time of most members, if most have the same. As a rule it is the tick's. */
    private long commonestTime() {
        long time = commonFrontier;
        int lead = 0;
        for (int position = nextResting(-1); position < members.size(); position = nextResting(position)) {
            long settled = members.get(position).tablet.settled();
            time = lead == 0 ? settled : time;
            lead += settled == time ? 1 : -1;
        }
        return time;
    }

    /** Says whether the list still holds for the member, and all its changes are in memory and fit the message. */
    private boolean addChanges(Member member, ListedStep.Builder step) {
        LocalTablet tablet = member.tablet;
        if (!tablet.era().equals(member.era) || !Lineages.tip(tablet.lineage()).equals(member.branch)) {
            return false;
        }
        for (Feed feed : member.feeds) {
            Feed.Source source = sourceOf(member, feed).orElse(null);
            if (source == null || !mayRestAt(member.frontier, source) || draftedBytes >= context.messageBytes()) {
                return false;
            }
            Changes changes = tablet.changes(
                    member.keys, feed.hashes(), member.frontier, member.sentFrontier, context.messageBytes());
            if (!changes.reach(member.keys, member.sentFrontier)) {
                return false;
            }
            if (!changes.changes().isEmpty()) {
                BandChanges band = DeliveryDraft.encode(feed, changes).build();
                draftedBytes += band.getSerializedSize();
                step.addBands(band);
            }
        }
        return true;
    }

    /** The size of the changes in the last draft. */
    long draftedBytes() {
        return draftedBytes;
    }

    void taken(IdleSegments sent) {
        if (sent.getId() == id) {
            members.forEach(member -> member.frontier = member.sentFrontier);
            commonFrontier = sent.getTo();
            list = List.of();
        }
    }

    /** Wakes the feeds that the peer no longer has, and those whose tablet is no longer the one that was listed. */
    void wakeUnplanned() {
        for (int position = nextResting(-1); position < members.size(); position = nextResting(position)) {
            Member member = members.get(position);
            if (!member.feeds.stream()
                    .allMatch(feed -> peer.has(feed) && sourceOf(member, feed).isPresent())) {
                wake(position);
            }
        }
    }

    private Optional<Feed.Source> sourceOf(Member member, Feed feed) {
        return feed.source(context.tablets())
                .filter(source ->
                        source.tablet().equals(member.tablet) && source.keys().equals(member.keys));
    }

    /** Has every feed go on by itself. */
    void wakeAll() {
        for (int position = nextResting(-1); position < members.size(); position = nextResting(position)) {
            wake(position);
        }
        members.clear();
        woken.clear();
        id = 0;
    }

    private void wake(int position) {
        woken.set(position);
        Member member = members.get(position);
        for (Feed feed : member.feeds) {
            feed.wakeAt(member.keys, member.frontier);
            peer.wake(feed);
        }
    }

    private void relistIfDue() {
        long nowNanos = context.environment().loop().nanoTime();
        if (nowNanos - listedNanos <= RELIST_NANOS) {
            return;
        }
        listedNanos = nowNanos;
        if (woken.cardinality() > members.size() / 4
                || peer.feeds().stream().anyMatch(feed -> inStep(feed).isPresent())) {
            wakeAll();
            DeliveryDraft draft = new DeliveryDraft();
            List.copyOf(peer.feeds()).forEach(feed -> inStep(feed).ifPresent(source -> rest(feed, source, draft)));
            list = draft.build().getSegmentsList();
            id = context.environment().random().nextLong() | 1;
        }
    }

    /** The feed's source, if the peer has one frontier for all its keys, and memory reaches back to that. */
    private Optional<Feed.Source> inStep(Feed feed) {
        return feed.source(context.tablets()).filter(source -> mayRestAt(feed.onlyFrontier(source), source));
    }

    /** A feed that has a large commit to send ahead goes on by itself. */
    private static boolean mayRestAt(long frontier, Feed.Source source) {
        return source.recentFrom() <= frontier
                && frontier <= source.tablet().last()
                && source.tablet().largeCommits().isEmpty();
    }

    private void rest(Feed feed, Feed.Source source, DeliveryDraft draft) {
        LocalTablet tablet = source.tablet();
        long frontier = feed.onlyFrontier(source);
        draft.add(feed, Changes.none(source.keys(), frontier), Lineages.abridge(tablet.lineage(), 1), tablet.era());
        if (draft.segmentCount() > members.size()) {
            members.add(new Member(source, frontier));
        }
        members.getLast().feeds.add(feed);
        peer.rest(feed);
    }
}
