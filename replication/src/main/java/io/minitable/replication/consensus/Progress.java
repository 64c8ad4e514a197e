package io.minitable.replication.consensus;

import io.minitable.protocol.NodeRef;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one other member, and has sent it. */
final class Progress {
    final NodeRef node;
    boolean voter;

    /** What its word counts for, if it is a voter. */
    int weight;

    /** A learner hears nothing until it is a committed member, so an append is proof of membership. */
    boolean committedMember;

    /** The session of its latest answer in this term. */
    @Nullable
    Session session;

    /** It has synced the leader's log up to here. */
    long matchedIndex;

    /** The previous index of the next append. */
    long sentIndex;

    /** More entries go once it has matched this, so at most two appends are in flight. */
    long windowIndex;

    /** Its log is not known to reach {@link #sentIndex}, so that stands still, and one append is in flight. */
    boolean probing;

    /** While it catches up in slices, the leader's last index at the latest of them. Otherwise 0. */
    long slicedAtIndex;

    boolean unanswered;

    /** It is to get an append, even without entries. */
    boolean due = true;

    long appliedIndex;
    long leaderGeneration;
    long sentTick;
    long answeredTick;
    long matchedTick;
    long reportedTick;

    Progress(NodeRef node, long sentIndex, long nowTick) {
        this.node = node;
        this.sentIndex = sentIndex;
        this.answeredTick = nowTick;
    }

    /** When it was last known to follow, or else first expected to. */
    long heardTick() {
        return session == null ? answeredTick : Math.max(answeredTick, session.heardTick);
    }

    /** When it was last known to take entries. */
    long matchedTick(long lastIndex) {
        return matchedIndex == lastIndex ? heardTick() : matchedTick;
    }

    long echo() {
        return session == null ? 0 : session.echo;
    }

    boolean takesEntries() {
        return probing ? !unanswered : matchedIndex >= windowIndex;
    }

    void sent(long throughIndex, long nowTick) {
        if (!probing && throughIndex > sentIndex) {
            windowIndex = sentIndex;
            sentIndex = throughIndex;
        }
        due = false;
        unanswered = true;
        sentTick = nowTick;
    }

    void matched(long index, long nowTick) {
        matchedIndex = Math.max(matchedIndex, index);
        matchedTick = nowTick;
        unanswered = false;
        if (matchedIndex >= sentIndex) {
            sentIndex = matchedIndex;
            probing = false;
        }
    }

    /** Goes straight to the follower's hint, unless the refusal is of an earlier attempt. It may have lost what it had matched. */
    void refused(long index, long hintIndex, long baseIndex) {
        if (index == sentIndex || (!probing && index > matchedIndex && index < sentIndex)) {
            matchedIndex = index > matchedIndex ? matchedIndex : 0;
            probeAt(Math.max(Math.max(baseIndex, matchedIndex), Math.min(hintIndex, index - 1)));
            due |= index > baseIndex;
        }
    }

    void probeAt(long index) {
        sentIndex = index;
        windowIndex = 0;
        slicedAtIndex = 0;
        probing = true;
        unanswered = false;
    }
}
