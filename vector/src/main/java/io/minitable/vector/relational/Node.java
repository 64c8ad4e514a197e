package io.minitable.vector.relational;

import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A vertex of a {@link Dataflow}. It is brought up to date once in each run that needs it, after its inputs.
 *
 * <p>Its version counts its changes, of which it remembers the last. So a reader that is one version behind learns which rows to do
 * again, and one that is further behind starts anew.
 */
abstract class Node {
    private static final long UNSEEN = -2;
    private static final int OWN_BYTES = 400;

    final Dataflow flow;
    final List<Node> inputs;

    private final long[] seenVersions;
    private long version;
    private Changes latest = Changes.ALL;
    private long refreshedIn = UNSEEN;
    private boolean isUpdating;
    private long accountedBytes;

    Node(Dataflow flow, List<? extends Node> inputs) {
        this.flow = flow;
        this.inputs = List.copyOf(inputs);
        this.seenVersions = Heap.longs(inputs.size());
        Arrays.fill(seenVersions, UNSEEN);
    }

    static List<Node> listOf(List<? extends Node> some, Node... more) {
        List<Node> all = new ArrayList<>(some);
        Collections.addAll(all, more);
        return all;
    }

    final void refresh() {
        if (refreshedIn == flow.run()) {
            return;
        } else if (isUpdating) {
            // The last update was cancelled, or met an error, part of the way.
            Arrays.fill(seenVersions, UNSEEN);
        }
        boolean isStale = inputs.isEmpty();
        for (int i = 0; i < seenVersions.length; i++) {
            inputs.get(i).refresh();
            isStale |= inputs.get(i).version != seenVersions[i];
        }
        if (isStale) {
            boolean wasInterrupted = isUpdating;
            isUpdating = true;
            Changes changes = update().or(wasInterrupted ? Changes.ALL : Changes.NONE);
            isUpdating = false;
            if (!changes.isNone()) {
                version++;
                latest = changes;
            }
            Arrays.setAll(seenVersions, i -> inputs.get(i).version);
            account();
        }
        refreshedIn = flow.run();
    }

    /** Takes in the changes of its inputs, and gives its own. A node without inputs is asked in every run. */
    abstract Changes update();

    /** During an update, how an input has changed since the one before. */
    final Changes changesOf(Node input) {
        long behind = input.version - seenVersions[inputs.indexOf(input)];
        return behind == 0 ? Changes.NONE : behind == 1 ? input.latest : Changes.ALL;
    }

    final Changes changesOf(List<? extends Node> some) {
        Changes changes = Changes.NONE;
        for (Node input : some) {
            changes = changes.or(changesOf(input));
        }
        return changes;
    }

    /** Lets go of what is not worth keeping for the next run. */
    void trim() {}

    /** Lets go of all that it can compute again. It is called only between queries. */
    void shed() {
        trim();
    }

    /** The memory that grows with its rows. */
    long sizeBytes() {
        return 0;
    }

    /** Tells the dataflow of its size now, and fails if there is no room for that. */
    final void account() {
        long before = accountedBytes;
        flow.resize(recount() - before);
    }

    final long recount() {
        accountedBytes = OWN_BYTES + sizeBytes() + (latest.isAll() ? 0 : RowSets.sizeBytes(latest.rows()));
        return accountedBytes;
    }
}
