package io.minitable.query.execute;

import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.Subscription;
import io.minitable.query.exchange.PartitionOwner;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Broadcast;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Some {@link LiveShards} as a gateway sees them, whose servers also own partitions. It counts what reaches the gateway. */
final class LiveOwners implements Shards {
    private static final int SERVERS = 5;

    private final LiveShards shards;
    private final MemoryAccount memory;
    private final long keptBytes;
    private final List<PartitionOwner> servers = new ArrayList<>();
    private final boolean[] isPaused = new boolean[SERVERS];

    long bytesToGateways;
    long reductions;
    long merges;
    long refreshes;

    LiveOwners(LiveShards shards, MemoryAccount memory, long keptBytes) {
        this.shards = shards;
        this.memory = memory;
        this.keptBytes = keptBytes;
        Stream.generate(this::newServer).limit(SERVERS).forEach(servers::add);
    }

    private PartitionOwner newServer() {
        return new PartitionOwner(keptBytes, memory);
    }

    /** One server starts again with nothing. */
    void kill(RandomGenerator random) {
        servers.set(random.nextInt(SERVERS), newServer());
    }

    /** The next server answers in the place of one, or that one comes back with what it had. */
    void pauseOrResume(RandomGenerator random) {
        isPaused[random.nextInt(SERVERS)] ^= true;
    }

    void resetCounts() {
        shards.resetCounts();
        bytesToGateways = 0;
        reductions = 0;
        merges = 0;
        refreshes = 0;
    }

    @Override
    public long watermark() {
        return shards.watermark();
    }

    @Override
    public List<KeyRange> partsOf(Read.Partial read) {
        return shards.partsOf(read);
    }

    @Override
    public void check() {
        shards.check();
    }

    @Override
    public List<Feed> ask(Read.Partial read, NavigableMap<Integer, Subscription> asked, List<Broadcast> earlierSides) {
        List<Feed> answers = asked.values().stream().anyMatch(Subscription::hasPartition)
                ? asked.entrySet().stream().map(each -> askOwner(read, each)).toList()
                : shards.ask(read, asked, earlierSides);
        return answers.stream().map(this::counted).toList();
    }

    private Feed askOwner(Read.Partial read, Map.Entry<Integer, Subscription> request) {
        int server = request.getKey() % SERVERS;
        PartitionOwner.Answer answer = servers.get(isPaused[server] ? (server + 1) % SERVERS : server)
                .answer(read, request.getValue().getPartition(), shards);
        reductions += request.getValue().getPartition().getReductionsList().stream()
                .filter(reduction -> reduction.getOperatorsCount() > 0)
                .count();
        merges += answer.isRefreshed() ? 0 : 1;
        refreshes += answer.isRefreshed() ? 1 : 0;
        return Feed.of(new Feed.Chunk.Encoded(
                RowBatch.newBuilder().addAllReduced(answer.rows()).build()));
    }

    private Feed counted(Feed answer) {
        List<Feed.Chunk> chunks =
                Stream.generate(answer::next).takeWhile(Objects::nonNull).toList();
        chunks.forEach(
                chunk -> bytesToGateways += ((Feed.Chunk.Encoded) chunk).batch().getSerializedSize());
        return Feed.of(chunks.stream().map(Feed::of).toList());
    }
}
