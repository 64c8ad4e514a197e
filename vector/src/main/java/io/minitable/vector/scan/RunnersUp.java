package io.minitable.vector.scan;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;

/**
 * A minimum or maximum that outlasts removals. A group keeps its few best values and how many rows have each, so it knows its next
 * extreme when the last row of one goes. With 9, 9, 7, 4, 3, 1 added, a maximum keeps 9 twice, 7, 4 and 3, and its floor is 3.
 *
 * <p>Invariant: a group's places have exactly those of its values that reach its floor, best first. Empty places come last.
 *
 * <p>A subclass holds the values: one in each place, one floor for each group, and the <i>candidate</i> that is being added or removed.
 */
abstract class RunnersUp implements Accumulator {
    static final int PLACES = 4;

    /** A value that so many rows have needs no runner-up. */
    private static final int MANY_HOLDERS = 16;

    /** 0 in an empty place. */
    long[] holders = {};

    /** Above 0 if the candidate is better than the value in a place. */
    abstract int compareTo(int place);

    abstract boolean reachesFloor(int group);

    /** Makes the value of a row of a batch the candidate. */
    abstract void load(Arguments arguments, int row);

    /** Makes the value in a place of another state of this class the candidate. */
    abstract void load(RunnersUp other, int place);

    abstract void store(int place);

    abstract void move(int from, int to);

    abstract void setFloor(int group, int place);

    abstract void removeFloor(int group);

    @Override
    public void grow(int groupCount) {
        holders = Heap.copyOf(holders, Math.multiplyExact(PLACES, groupCount));
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            load(arguments, i);
            offer(groups[i], 1);
        }
    }

    @Override
    public final void remove(Updates rows, Arguments arguments) {
        for (int i = 0; i < rows.count(); i++) {
            load(arguments, i);
            withdraw(rows.groups()[i]);
        }
    }

    /** Whenever all places are taken the floor is the last one's value, so a candidate that reaches it has a place. */
    final void offer(int group, long rows) {
        if (!reachesFloor(group)) {
            return;
        }
        int at = group * PLACES;
        int last = at + PLACES - 1;
        int order = 1;
        while (holders[at] > 0 && (order = compareTo(at)) < 0) {
            at++;
        }
        if (order != 0) {
            for (int to = last; to > at && holders[at] > 0; to--) {
                move(to - 1, to);
                holders[to] = holders[to - 1];
            }
            holders[at] = 0;
            store(at);
        }
        holders[at] += rows;
        if (holders[at] >= MANY_HOLDERS) {
            if (holders[at] - rows < MANY_HOLDERS) {
                Arrays.fill(holders, at + 1, last + 1, 0);
                setFloor(group, at);
            }
        } else if (holders[last] > 0) {
            setFloor(group, last);
        }
    }

    /** Takes out one row that has the candidate. */
    private void withdraw(int group) {
        int last = (group + 1) * PLACES - 1;
        for (int at = reachesFloor(group) ? group * PLACES : last + 1; at <= last && holders[at] > 0; at++) {
            if (compareTo(at) == 0 && --holders[at] == 0) {
                for (int to = at; to < last; to++) {
                    move(to + 1, to);
                    holders[to] = holders[to + 1];
                }
                holders[last] = 0;
            }
        }
    }

    @Override
    public final boolean settle(int group, long remainingRows) {
        int first = group * PLACES;
        if (remainingRows == 0) {
            removeFloor(group);
            Arrays.fill(holders, first, first + PLACES, 0);
        }
        return remainingRows == 0 || holders[first] > 0;
    }

    @Override
    public final void markPartial(int group) {
        for (int at = group * PLACES; at < (group + 1) * PLACES && holders[at] > 0; at++) {
            setFloor(group, at);
        }
    }

    /** The other has lost no rows, so if it has left any out, its values raise the floor here as far. */
    @Override
    public final void merge(Accumulator other, int[] into) {
        var more = (RunnersUp) other;
        for (int group = 0; group < into.length; group++) {
            for (int at = group * PLACES; at < (group + 1) * PLACES && more.holders[at] > 0; at++) {
                load(more, at);
                offer(into[group], more.holders[at]);
            }
        }
    }
}
