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
        return Lineage.newBuilder()
                .addAllBranches(branches.isEmpty() ? ORIGIN : branches)
                .setLast(last)
                .build();
    }

    /** A tablet's branches once a new one has begun. */
    public static List<Branch> branch(List<Branch> branches, long id, long from) {
        List<Branch> all = new ArrayList<>(branches.isEmpty() ? ORIGIN : branches);
        all.add(Branch.newBuilder().setId(id).setFrom(from).build());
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
                : of(latest(lineage.getBranchesList(), branches), lineage.getLast());
    }

    /** A lineage that goes on from the known one, with the earlier branches that it has left out. */
    static Lineage extend(Lineage known, Lineage heard) {
        int omitted = known.getBranchesList().indexOf(heard.getBranches(0));
        if (omitted <= 0) {
            return heard;
        }
        List<Branch> all = new ArrayList<>(known.getBranchesList().subList(0, omitted));
        all.addAll(heard.getBranchesList());
        return of(all, heard.getLast());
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

    private static boolean passesThrough(Lineage way, Lineage point) {
        return end(way, tip(point)) >= point.getLast();
    }

    /** How far the lineage followed the branch, or the lowest value if it does not list it. */
    private static long end(Lineage lineage, Branch branch) {
        int next = lineage.getBranchesList().lastIndexOf(branch) + 1;
        if (next == 0) {
            return Long.MIN_VALUE;
        }
        return next == lineage.getBranchesCount()
                ? lineage.getLast()
                : lineage.getBranches(next).getFrom();
    }

    /** Where two lineages parted. If they list no branch in common, it is the likeliest time. */
    static long fork(Lineage known, Lineage heard) {
        for (Branch branch : known.getBranchesList().reversed()) {
            if (heard.getBranchesList().contains(branch)) {
                return Math.min(end(known, branch), end(heard, branch));
            }
        }
        long knownFrom = known.getBranches(0).getFrom();
        return heard.getBranchesList().stream()
                .mapToLong(Branch::getFrom)
                .filter(from -> from <= knownFrom)
                .max()
                .orElse(knownFrom);
    }
}
