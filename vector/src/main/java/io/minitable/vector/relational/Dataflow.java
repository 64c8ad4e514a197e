package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.minitable.sql.tree.Relation;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Unsupported;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The graph of some queries over the same reads, with what it has computed for them. It is used in <i>runs</i>, by one thread at a time.
 * The reads stay the same during a run. From one run to the next they keep their names and types, and their pages' number and lineages.
 *
 * <p>It may be used again after an SQL error or a cancellation, but after no other exception.
 */
public final class Dataflow {
    private static final int MAX_NODES = 20_000;

    /** A query that none of so many runs has asked is forgotten, with the nodes that only it has. */
    private static final int MAX_IDLE_RUNS = 8;

    /** What an operator's own arrays take for each row while it works. */
    private static final int SCRATCH_BYTES_A_ROW = 40;

    private static final int ROWS_BETWEEN_PAUSES = 16_384;
    private static final int FREE_ROWS = 100_000;
    private static final int ROWS_FOR_AN_INPUT_ROW = 8;

    private final Map<Identity, Node> nodes = new HashMap<>();
    private final IdentityHashMap<Relation, Output> outputs = new IdentityHashMap<>();
    private final IdentityHashMap<Relation, Long> lastRuns = new IdentityHashMap<>();

    private @Nullable Host host;
    private long run;
    private long sizeBytes;
    private long grownBytes;
    private long largestQueryBytes;
    private long inputRows;
    private long rowsTouched;
    private long pausedAtRow;
    private boolean hasNodesOfEarlierRuns;

    /** A group shows the zero of its first row, which may have gone since. So only the nodes of one run may have a key of -0. */
    private boolean metNegativeZero;

    /** What a run takes from its caller. */
    public interface Host {
        /** The rows of a read, in one page or more. */
        List<Page> pagesOf(String read, List<SqlType> types);

        ForeignFunctions functions();

        /** Whether the run may hold so many bytes more than the dataflow did before it. */
        boolean hasRoom(long bytes);

        void throwIfCancelled();
    }

    private record Identity(Class<?> kind, List<?> parts) {}

    public void begin(Host caller) {
        host = caller;
        run++;
        hasNodesOfEarlierRuns = !nodes.isEmpty();
        grownBytes = 0;
        largestQueryBytes = 0;
        inputRows = 0;
        rowsTouched = 0;
        pausedAtRow = 0;
    }

    /** All the rows of a query, which stay readable after the run. A query that is the same object is not lowered again. */
    public Page result(Relation query) {
        lastRuns.put(query, run);
        // What earlier queries have left behind must not crowd out one as large as they were.
        if (!host().hasRoom(Math.max(0, grownBytes) + 2 * largestQueryBytes)) {
            nodes.values().forEach(Node::shed);
            grownBytes = nodes.values().stream().mapToLong(Node::recount).sum() - sizeBytes;
        }
        long bytesBefore = grownBytes;
        Output output = outputs.computeIfAbsent(query, this::lower);
        output.refresh();
        Page page = output.page();
        if (metNegativeZero && hasNodesOfEarlierRuns) {
            forgetNodes();
            return result(query);
        }
        largestQueryBytes = Math.max(largestQueryBytes, grownBytes - bytesBefore);
        requireRoom(0);
        return page;
    }

    private void forgetNodes() {
        nodes.clear();
        outputs.clear();
        grownBytes = -sizeBytes;
        hasNodesOfEarlierRuns = false;
        metNegativeZero = false;
    }

    private Output lower(Relation query) {
        Relation typed = UnroundedTotals.retyped(query);
        return Output.of(new Lowering(this).view(typed).inOrder(), typed.columns());
    }

    /** Ends the run, and lets go of its reads. */
    public void end() {
        host = null;
        if (metNegativeZero) {
            forgetNodes();
        }
        if (lastRuns.values().removeIf(last -> run - last >= MAX_IDLE_RUNS)) {
            outputs.keySet().retainAll(lastRuns.keySet());
            Set<Node> needed = Sets.newIdentityHashSet();
            Traverser.<Node>forGraph(node -> node.inputs)
                    .breadthFirst(outputs.values())
                    .forEach(needed::add);
            nodes.values().retainAll(needed);
        }
        sizeBytes = 0;
        for (Node node : nodes.values()) {
            node.trim();
            sizeBytes += node.recount();
        }
    }

    /** Its memory between runs. */
    public long sizeBytes() {
        return sizeBytes;
    }

    /** How many values the latest run has read or computed, in all its columns. */
    public long rowsTouched() {
        return rowsTouched;
    }

    long run() {
        return run;
    }

    Host host() {
        return requireNonNull(host);
    }

    /** The one node of a kind that these parts determine. Nodes among the parts are compared by identity. */
    <N extends Node> N shared(Class<N> kind, List<?> parts, Supplier<N> maker) {
        var identity = new Identity(kind, parts);
        Node node = nodes.get(identity);
        if (node == null) {
            if (nodes.size() >= MAX_NODES) {
                throw new Unsupported("size");
            }
            node = maker.get();
            nodes.put(identity, node);
        }
        return kind.cast(node);
    }

    void resize(long moreBytes) {
        grownBytes += moreBytes;
        requireRoom(0);
    }

    /** Comes before work on so many rows, while every node is in a state from which it can go on. */
    @SuppressWarnings("ThreadPriorityCheck")
    void checkpoint(int rows) {
        rowsTouched += rows;
        if (rowsTouched - pausedAtRow >= ROWS_BETWEEN_PAUSES) {
            pausedAtRow = rowsTouched;
            host().throwIfCancelled();
            // Sessions run on virtual threads, which nothing else takes off their cores.
            Thread.yield();
            requireRoom((long) SCRATCH_BYTES_A_ROW * rows);
        }
    }

    /** Fails unless there is room for so many bytes beside the nodes. */
    void requireRoom(long scratchBytes) {
        if (!host().hasRoom(Math.max(0, grownBytes) + scratchBytes)) {
            throw new Unsupported("memory");
        }
    }

    void noteNegativeZero() {
        metNegativeZero = true;
    }

    void noteInput(int rows) {
        inputRows += rows;
    }

    /** Fails if an operator has multiplied its rows to so many. DuckDB streams such rows, and can spill. */
    void requireProportionate(long rows) {
        if (rows > FREE_ROWS + ROWS_FOR_AN_INPUT_ROW * inputRows) {
            throw new Unsupported("size");
        }
    }
}
