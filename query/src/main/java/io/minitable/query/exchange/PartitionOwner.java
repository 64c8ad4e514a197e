package io.minitable.query.exchange;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.estimate.FinalFunctions;
import io.minitable.planner.Read;
import io.minitable.protocol.PartitionRequest;
import io.minitable.protocol.ReducedRows;
import io.minitable.query.execute.Dataflows;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Expressions;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.parallel.SpareCores;
import java.util.List;

/** What one sample server keeps of the partitions that it is asked for. Any thread may use it. */
public final class PartitionOwner {
    private final MemoryAccount memory;
    private final StandingResults standing;
    private final Dataflows dataflows;

    /** {@code isRefreshed} if all the partitions were kept before, and {@code isBuilt} if they were not and now are. */
    public record Answer(List<ReducedRows> rows, boolean isRefreshed, boolean isBuilt) {}

    /** It keeps up to so many bytes of merged groups, and of what it has computed from them. */
    public PartitionOwner(long maxBytes, MemoryAccount memory) {
        FinalFunctions.declare();
        MeterRegistry unreported = new SimpleMeterRegistry();
        this.memory = memory;
        this.standing = new StandingResults(maxBytes / 2, memory, unreported);
        this.dataflows = new Dataflows(maxBytes / 2, memory.caches(), unreported);
    }

    /** Whether an {@link #answer} would probably start from kept groups, or from those that another query is merging. */
    boolean keeps(Read.Partial whole, PartitionRequest request) {
        return request.getIndexesList().stream().allMatch(index -> standing.keeps(readOf(whole, request, index)));
    }

    private static Read.Partial readOf(Read.Partial whole, PartitionRequest request, int index) {
        List<Scalar> by = request.getByList().stream().map(Expressions::decode).toList();
        return whole.with(new Partition(by, index, request.getCount()).of(whole.fragment()))
                .with(SummaryMessages.decode(request));
    }

    /** Brings some partitions of a read to the shards' watermark, side by side, and reduces each. */
    public Answer answer(Read.Partial whole, PartitionRequest request, Shards shards) {
        List<Answer> answers = SpareCores.forRows(Long.MAX_VALUE).map(request.getIndexesList(), index -> {
            Read.Partial read = readOf(whole, request, index);
            boolean wasKept = standing.keeps(read);
            List<ReducedRows> rows;
            try (Feed merged = new Rounds(Rounds.DEFAULT_FEW_ROWS, standing, shards).fetch(read, Long.MAX_VALUE);
                    var reducer = new Reducer(index, merged, dataflows, memory, shards::check)) {
                rows = reducer.run(request.getReductionsList());
            }
            return new Answer(rows, wasKept, standing.keeps(read));
        });
        boolean isRefreshed = answers.stream().allMatch(Answer::isRefreshed);
        return new Answer(
                answers.stream().flatMap(answer -> answer.rows.stream()).toList(),
                isRefreshed,
                !isRefreshed && answers.stream().allMatch(Answer::isBuilt));
    }

    StandingResults standing() {
        return standing;
    }
}
