package io.minitable.replication.rejoin;

import com.google.common.collect.Comparators;
import io.minitable.replication.log.LogEnd;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one incarnation of a replica has learned on its way to joining, and the rule that lets it.
 *
 * <p>Whatever an earlier incarnation promised, it promised together with some other member. So the replica joins when
 * <b>for each other member, it has that member's log, or has itself kept all that the two promised together</b>.
 *
 * @param nonce tells this incarnation from any other that has its number
 * @param incarnation its number, which is above all that the disk and the reports have named
 * @param heard for each member that has stored this incarnation and reported a sound log, the lowest end of it: any one
 *     report covers all that the member had from earlier incarnations
 */
public record Rejoin(long nonce, long incarnation, Past past, Map<Long, LogEnd> heard) {
    /** The number of an incarnation that joins unannounced. No other may take it, even on a disk that knows of none. */
    public static final long FIRST = 1;

    /**
     * What the disk says of the last incarnation that joined.
     *
     * @param incarnation its number, or 0
     * @param whole whether the disk reaches its end
     * @param fenced the members from which it would take no message until it had spent its ticket
     */
    public record Past(long incarnation, boolean whole, Set<Long> fenced, Ticket ticket) {}

    /** The state of the past incarnation's ticket. */
    public enum Ticket {
        NONE,
        NOT_WON,
        /** This process has spent it. So no fence was lifted, and no other incarnation went on from this disk. */
        WON
    }

    /** What the replica knows of the time before this process. */
    public enum Origin {
        /** It is a voter of a group that did not exist then. */
        NEW_GROUP,
        /** It is a learner by committed members that were proposed since. */
        NEW_LEARNER,
        UNKNOWN
    }

    /** What the replica's own log is known to have lost. */
    public enum Loss {
        NONE,
        ENTRIES,
        COMMITTED_ENTRIES
    }

    /** A member's answer to this incarnation, with the latest incarnation of the replica that it has stored. */
    public record Report(LogEnd end, boolean damaged, long storedIncarnation, long storedNonce) {}

    /**
     * Another member. While a change of members is open, those of both sets count.
     *
     * @param steadyVoter whether it has been a voter, and the replica a member, since the disk's past incarnation
     * @param silent whether nothing has come from it for a while
     * @param replaced whether another node answers at its address
     */
    public record Member(long id, boolean voter, boolean steadyVoter, boolean silent, boolean replaced) {}

    /**
     * The replica as it is now.
     *
     * @param wasVoter whether the disk's past incarnation ended as a voter
     */
    public record View(LogEnd end, Loss loss, Origin origin, boolean wasVoter, List<Member> others) {}

    /** An incarnation that has heard nothing yet. */
    public static Rejoin begin(long nonce, Past past) {
        return new Rejoin(nonce, Math.max(FIRST, past.incarnation()) + 1, past, Map.of());
    }

    /** Takes a report. If that names another incarnation as high as this one, this one starts over with a higher number. */
    public Rejoin hear(long memberId, Report report) {
        if (report.storedIncarnation() >= incarnation && report.storedNonce() != nonce) {
            return new Rejoin(nonce, report.storedIncarnation() + 1, past, Map.of());
        } else if (report.storedIncarnation() < incarnation || report.damaged()) {
            return this;
        }
        Map<Long, LogEnd> more = new HashMap<>(heard);
        more.merge(memberId, report.end(), Comparators::min);
        return new Rejoin(nonce, incarnation, past, Map.copyOf(more));
    }

    /** Notes that the ticket is won, and whether an arbiter had heard of more than the disk holds. */
    public Rejoin winTicket(boolean seenFurther) {
        Past won = new Past(past.incarnation(), past.whole() && !seenFurther, past.fenced(), Ticket.WON);
        return new Rejoin(nonce, incarnation, won, heard);
    }

    /** The members that keep the replica from joining. */
    public List<Long> waitingFor(View view) {
        return view.others().stream()
                .filter(member -> !hasLogOf(member, view) && !hasKeptAllWith(member, view))
                .map(Member::id)
                .toList();
    }

    /** Whether the replica lacks the log of some member. If it waits for nobody, its own past has then stood in. */
    public boolean leavesOut(View view) {
        return !view.others().stream().allMatch(member -> hasLogOf(member, view));
    }

    private boolean hasLogOf(Member member, View view) {
        LogEnd end = heard.get(member.id());
        return end != null && !end.isAfter(view.end()) && view.loss() != Loss.COMMITTED_ENTRIES;
    }

    private boolean hasKeptAllWith(Member member, View view) {
        return view.loss() == Loss.NONE
                && switch (view.origin()) {
                    case NEW_GROUP -> incarnation == FIRST || isKnownToAVoter(view);
                    case NEW_LEARNER -> isKnownToMostVoters(view);
                    case UNKNOWN -> (past.whole() || past.fenced().contains(member.id())) && isNext(member, view);
                };
    }

    /**
     * Members may have stored any number but the first, and could not vouch for the next start if it went unused. So it is kept,
     * which is safe once no old copy of the disk can take it again. Without another voter the replica could do nothing anyway.
     */
    private boolean isKnownToAVoter(View view) {
        return view.others().stream().anyMatch(member -> member.voter() && heard.containsKey(member.id()));
    }

    /** A new learner has nothing to keep, but an old copy of its disk must not pass for its latest afterwards. */
    private boolean isKnownToMostVoters(View view) {
        List<Member> voters = view.others().stream().filter(Member::voter).toList();
        return 2 * voters.stream().filter(voter -> hasLogOf(voter, view)).count() > voters.size();
    }

    /**
     * Whether no incarnation joined between the disk's and this one. Such a one would have been stored by every voter,
     * unless it had won the ticket, or had none and left out only nodes that were replaced. As a new learner it could
     * have left out one voter more.
     */
    private boolean isNext(Member missing, View view) {
        long vouchers = view.others().stream()
                .filter(member -> member.steadyVoter() && hasLogOf(member, view))
                .count();
        return incarnation == past.incarnation() + 1
                && vouchers >= (view.wasVoter() ? 1 : 2)
                && switch (past.ticket()) {
                    case NONE -> missing.replaced();
                    case NOT_WON -> false;
                    case WON -> missing.replaced() || missing.silent();
                };
    }
}
