package io.minitable.query.exchange;

import com.google.common.collect.Iterators;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Unsettled;
import io.minitable.protocol.ReducedRows;
import io.minitable.protocol.Reduction;
import io.minitable.query.execute.Dataflows;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Reductions;
import io.minitable.types.SqlType;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.relational.Dataflow;
import io.minitable.vector.relational.ForeignFunctions;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs reductions over one partition's groups, in the dataflow that is kept with those. It has no DuckDB behind it: where a gateway would
 * turn to that, it fails with 54000, and the gateway fetches the groups itself.
 */
final class Reducer implements Dataflow.Host, AutoCloseable {
    /** A larger result is no reduction: every refresh would send more than the shards' changes. */
    private static final int MAX_ROWS = 40_000;

    private static final String READ = "partition";

    private final int partition;
    private final Feed groups;
    private final Feed.Chunk first;
    private final Dataflows dataflows;
    private final Runnable checkpoint;
    private final Claim claim;
    private @Nullable Page page;
    private long pageBytes;

    Reducer(int partition, Feed groups, Dataflows dataflows, MemoryAccount memory, Runnable checkpoint) {
        this.partition = partition;
        this.groups = groups;
        this.first = Objects.requireNonNull(groups.next());
        this.page = first instanceof Feed.Chunk.Columnar(Page kept) ? kept : null;
        this.dataflows = dataflows;
        this.checkpoint = checkpoint;
        this.claim = memory.claim(Use.SPARE);
    }

    List<ReducedRows> run(List<Reduction> reductions) {
        Page kept = page;
        if (kept != null && reductions.equals(List.of(Reduction.getDefaultInstance()))) {
            return encoded(kept, 0);
        }
        History history = kept == null ? null : kept.history();
        Dataflows.Loan dataflow = kept == null || history == null
                ? dataflows.forOneRun(this)
                : dataflows.borrow(history.lineage(), kept.rowCount(), this);
        try {
            List<ReducedRows> all = new ArrayList<>();
            for (int i = 0; i < reductions.size(); i++) {
                all.addAll(run(reductions.get(i), i, dataflow));
            }
            return all;
        } finally {
            dataflow.giveBack();
        }
    }

    private List<ReducedRows> run(Reduction reduction, int number, Dataflows.Loan dataflow) {
        try {
            Page rows = dataflow.result(Reductions.decode(reduction, READ));
            if (rows.rowCount() > MAX_ROWS) {
                throw cannot("it has " + rows.rowCount() + " rows");
            }
            return encoded(rows, number);
        } catch (Unsettled refusal) {
            return List.of(header(number).setRefusal(refusal.reason().name()).build());
        } catch (Unsupported cause) {
            throw cannot(cause.reason());
        } catch (StackOverflowError _) {
            throw cannot("size");
        } catch (MinitableException failure) {
            throw failure.state().code().matches("(2|0A).*") ? cannot(failure.getMessage()) : failure;
        }
    }

    private static MinitableException cannot(@Nullable String reason) {
        return SqlState.LIMIT_EXCEEDED.error("a sample server cannot reduce its partition: " + reason);
    }

    private List<ReducedRows> encoded(Page rows, int number) {
        return PageCodec.encodeLive(rows).stream()
                .map(bytes -> header(number).setPage(bytes).build())
                .toList();
    }

    private ReducedRows.Builder header(int number) {
        return ReducedRows.newBuilder().setPartition(partition).setReduction(number);
    }

    /** Shards send plain rows from DuckDB, and when the groups are too many to keep. */
    @Override
    public List<Page> pagesOf(String read, List<SqlType> types) {
        if (page == null) {
            Stream<Feed.Chunk> chunks = Stream.iterate(first, Objects::nonNull, _ -> groups.next());
            page = Page.of(
                    types,
                    first.rowCount(),
                    Iterators.concat(chunks.map(Feed.Chunk::iterator).iterator()));
            pageBytes = page.sizeBytes();
        }
        return List.of(page);
    }

    @Override
    public ForeignFunctions functions() {
        return ForeignFunctions.NONE;
    }

    @Override
    public boolean hasRoom(long bytes) {
        return claim.tryResize(pageBytes + bytes);
    }

    @Override
    public void throwIfCancelled() {
        checkpoint.run();
    }

    @Override
    public void close() {
        claim.close();
    }
}
