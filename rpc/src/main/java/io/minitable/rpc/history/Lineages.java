package io.minitable.rpc.history;

import io.minitable.protocol.Branch;
import io.minitable.protocol.Lineage;
import java.util.ArrayList;
import java.util.List;

/** Makes and compares lineages. */
public final class Lineages {
    /** How many branches a tablet lists. A witness that has missed more cannot be checked against it. */
    public static final int MAX_BRANCHES = 64;

    private static final List<Branch> ORIGIN = List.of(Branch.getDefaultInstance());

    /** How a lineage that is heard stands to one that is known. */
    enum Relation {
        /** It is the known one, or goes on from it. */
        LATER,
        /** The known one goes on from it. */
        EARLIER,
        /** It ends before the known one's first branch, so nothing can be said. */
        TOO_EARLY,
        /** Its first branch begins after the known one's end, so nothing can be said. */
        TOO_LATE,
        FORKED
    }

    private Lineages() {}

    /** With no branches, the lineage is still on the one that every tablet starts on. */
    public static Lineage of(List<Branch> branches, long last) {
        return of(branches, last, 0);
    }

    /** A lineage whose last entry lies some time back. */
    public static Lineage of(List<Branch> branches, long last, long idleMicros) {
        return Lineage.newBuilder()
                .addAllBranches(branches.isEmpty() ? ORIGIN : branches)
                .setLast(last)
                .setIdleMicros(idleMicros)
                .build();
    }

    /** The same lineage at a later time, with no entry in between. */
    public static Lineage idleUntil(Lineage lineage, long last) {
        return lineage.toBuilder()
                .setLast(last)
                .setIdleMicros(last - lastEntry(lineage))
                .build();
    }

    /** A tablet's branches once a new one has begun, right after an entry. */
    public static List<Branch> branch(List<Branch> branches, long id, long from) {
        return branch(branches, id, from, 0);
    }

    /** The same, some time after the last entry. */
    public static List<Branch> branch(List<Branch> branches, long id, long from, long idleMicros) {
        return branch(
                branches,
                Branch.newBuilder()
                        .setId(id)
                        .setFrom(from)
                        .setIdleMicros(idleMicros)
                        .build());
    }

    public static List<Branch> branch(List<Branch> branches, Branch next) {
        List<Branch> all = new ArrayList<>(branches.isEmpty() ? ORIGIN : branches);
        all.add(next);
        return latest(all, MAX_BRANCHES);
    }

    /** The branch that the lineage is on. */
    public static Branch tip(Lineage lineage) {
        return lineage.getBranches(lineage.getBranchesCount() - 1);
    }

    /** The lineage with only its latest branches, which all its keys must share. */
    public static Lineage abridge(Lineage lineage, int branches) {
        return lineage.getBranchesCount() <= branches
                ? lineage
                : of(latest(lineage.getBranchesList(), branches), lineage.getLast(), lineage.getIdleMicros());
    }

    /** A plain lineage without its last branches, if no row has changed in them. Nothing is lost if they are. */
    public static Lineage withoutUnwritten(Lineage lineage, long unchangedSince) {
        List<Branch> all = lineage.getBranchesList();
        int written = Math.max(1, (int)
                all.stream().filter(branch -> branch.getFrom() < unchangedSince).count());
        return written == all.size() ? lineage : of(all.subList(0, written), entryBefore(all.get(written)));
    }

    /** A lineage that goes on from the known one, with the earlier branches that it has left out. */
    static Lineage extend(Lineage known, Lineage heard) {
        int omitted = known.getBranchesList().indexOf(heard.getBranches(0));
        if (omitted <= 0) {
            return heard;
        }
        List<Branch> all = new ArrayList<>(known.getBranchesList().subList(0, omitted));
        all.addAll(heard.getBranchesList());
        return of(all, heard.getLast(), heard.getIdleMicros());
    }

    private static List<Branch> latest(List<Branch> branches, int count) {
        return branches.subList(Math.max(0, branches.size() - count), branches.size());
    }

    static Relation compare(Lineage known, Lineage heard) {
        if (passesThrough(heard, known)) {
            return Relation.LATER;
        }
        if (passesThrough(known, heard)) {
            return Relation.EARLIER;
        }
        if (known.getBranchesList().stream().noneMatch(heard.getBranchesList()::contains)) {
            if (heard.getLast() <= known.getBranches(0).getFrom()) {
                return Relation.TOO_EARLY;
            }
            if (known.getLast() <= heard.getBranches(0).getFrom()) {
                return Relation.TOO_LATE;
            }
        }
        return Relation.FORKED;
    }

    /** Closed time is no proof of the entries before it, since a node's floor goes on rising while a replica lags. */
    private static boolean passesThrough(Lineage way, Lineage point) {
        if (!way.getBranchesList().contains(tip(point))) {
            return false;
        }
        Lineage end = end(way, tip(point));
        return end.getLast() >= point.getLast() && lastEntry(end) >= lastEntry(point);
    }

    /** The times at which the lineage left a branch that it lists. */
    private static Lineage end(Lineage lineage, Branch branch) {
        int next = lineage.getBranchesList().lastIndexOf(branch) + 1;
        if (next == lineage.getBranchesCount()) {
            return lineage;
        }
        Branch following = lineage.getBranches(next);
        return of(List.of(branch), following.getFrom(), following.getIdleMicros());
    }

    static long lastEntry(Lineage lineage) {
        return lineage.getLast() - lineage.getIdleMicros();
    }

    private static long entryBefore(Branch branch) {
        return branch.getFrom() - branch.getIdleMicros();
    }

    /**
     * A time up to which the present lineage has every write of the lost one. It is before their fork if a commit's part was held then:
     * the lost history may have put that into place at an earlier timestamp, and the present one may never learn its outcome.
     */
    static long completeUntil(Lineage lost, Lineage present) {
        List<Branch> way = present.getBranchesList();
        for (int next = way.size(); next > 0; next--) {
            if (lost.getBranchesList().contains(way.get(next - 1))) {
                long fork = fork(lost, present);
                return next == way.size()
                        ? fork
                        : beforeHolds(fork, way.get(next).getHeldFrom());
            }
        }
        // The fork is before all that the lost one lists. Only the branch on which every tablet starts is certainly
        // before it too.
        return way.size() > 1 && ORIGIN.contains(way.getFirst())
                ? beforeHolds(entryBefore(way.get(1)), way.get(1).getHeldFrom())
                : 0;
    }

    /** The time, or an earlier one that is below the holds. {@code heldFrom} is as in a {@link Branch}. */
    public static long beforeHolds(long time, long heldFrom) {
        return heldFrom == 0 ? time : Math.min(time, heldFrom - 1);
    }

    /** Where two lineages parted that list a branch in common. */
    static long fork(Lineage known, Lineage heard) {
        for (Branch branch : known.getBranchesList().reversed()) {
            if (heard.getBranchesList().contains(branch)) {
                return Math.min(lastEntry(end(known, branch)), lastEntry(end(heard, branch)));
            }
        }
        throw new IllegalArgumentException("the lineages list no branch in common");
    }
}
