package io.minitable.tablet.state;

import static io.minitable.tablet.CommitRequests.ABORTED;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.request;
import static io.minitable.tablet.Requests.value;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.CommitRequests;
import io.minitable.tablet.Requests;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.StoreCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;

/**
 * Random commits, single writes, late copies, lapses, splits and new bands, against a map that takes each commit whole at its decision.
 * Each tablet has a second replica that is restarted and copied all the time, and must still answer as the first.
 */
class PartsModelTest {
    private static final int KEYS = 80;
    private static final long LOCKED = -Mutation.Refusal.LOCKED_KEY_VALUE;
    private static final List<Mutation.Kind> KINDS = List.of(
            Mutation.Kind.PUT,
            Mutation.Kind.INSERT,
            Mutation.Kind.UPDATE,
            Mutation.Kind.UPSERT,
            Mutation.Kind.DELETE,
            Mutation.Kind.ERASE);

    private final TreeMap<Key, StoredRow> rows = new TreeMap<>();
    private final List<Change> history = new ArrayList<>();
    private final List<Commit> commits = new ArrayList<>();
    private final List<Runnable> lateCopies = new ArrayList<>();
    private final List<TabletDriver> leaders = new ArrayList<>();
    private final Map<Long, TabletDriver> followers = new HashMap<>();
    private final MemoryStore leadersStore = new MemoryStore();
    private MemoryStore followersStore = new MemoryStore();
    private Random random = new Random(0);
    private HashBand band = HashBand.upTo(-1L >>> 3);
    private long now = 1;
    private int numbers;

    /** What a coordinator knows. It gives up at a lock, and as soon as it has been called lapsed. */
    private static final class Commit {
        final CommitRequests requests;
        final TreeMap<Key, Mutation> staged = new TreeMap<>();
        final List<Key> sent = new ArrayList<>();
        boolean hasLapsed;
        long timestamp;

        @Nullable
        CommitOutcome outcome;

        Commit(CommitRequests requests) {
            this.requests = requests;
        }
    }

    @Property(tries = 60)
    void commitsTakeEffectWholeOnEveryReplica(@ForAll long seed) {
        new PartsModelTest().run(new Random(seed));
    }

    private void run(Random seeded) {
        random = seeded;
        leaders.add(TabletDriver.create(leadersStore));
        followers.put(Requests.TABLET, TabletDriver.create(followersStore));
        capture();
        for (int step = 0; step < 400; step++) {
            now += random.nextBoolean() ? random.nextInt(3) : random.nextInt(20_000);
            TabletDriver tablet = pick(leaders);
            switch (random.nextInt(40)) {
                case 0 -> split(tablet);
                case 1, 2 -> restartFollowers();
                case 3, 4 -> copyToFollower(tablet);
                case 5 -> lapse(tablet);
                case 6 -> widen();
                case 7, 8, 9 -> runLateCopy();
                case 10, 11, 12, 13 -> write(tablet);
                case 14, 15, 16, 17, 18, 19, 20, 21 -> apply(tablet, tablet.drainEntry(now, 1 + random.nextInt(4)));
                case 22, 23, 24 -> begin();
                default -> advanceOne();
            }
            leaders.forEach(leader -> check(leader.tablet));
        }
        finishAll();
        assertThat(history).isNotEmpty();
    }

    private <T> T pick(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }

    private TabletDriver holding(Key key) {
        return leaders.stream()
                .filter(leader -> leader.tablet.range().contains(key))
                .findAny()
                .orElseThrow();
    }

    private List<WriteResult> apply(TabletDriver leader, TabletCommand.Builder entry) {
        TabletDriver follower = requireNonNull(followers.get(leader.tablet.id()));
        List<WriteResult> results = leader.apply(entry);
        assertThat(follower.apply(entry)).hasToString(results.toString());
        if (leader.child != null) {
            leaders.add(leader.child);
            followers.put(leader.child.tablet.id(), requireNonNull(follower.child));
        }
        return results;
    }

    private WriteResult send(WriteRequest request) {
        TabletDriver tablet = holding(Key.from(request.getMutations(0).getKey()));
        return apply(
                        tablet,
                        TabletCommand.newBuilder().setProposedTimestamp(now).addWrites(request))
                .getFirst();
    }

    private CommitState send(Key key, CommitStep step) {
        Function<Key, WriteResult> sending =
                to -> apply(holding(to), TabletDriver.stepEntry(now, to, step)).getFirst();
        lateCopies.add(() -> assertThat(sending.apply(key)).isInstanceOf(WriteResult.Staged.class));
        return ((WriteResult.Staged) sending.apply(key)).state();
    }

    private void runLateCopy() {
        if (!lateCopies.isEmpty()) {
            lateCopies
                    .get(lateCopies.size() - 1 - random.nextInt(Math.min(30, lateCopies.size())))
                    .run();
        }
    }

    private List<Mutation> mutations(TabletDriver tablet, List<Key> taken) {
        return random.longs(1 + random.nextInt(8), 0, KEYS)
                .distinct()
                .filter(key -> tablet.tablet.range().contains(key(key)) && !taken.contains(key(key)))
                .mapToObj(key -> mutation(pick(KINDS), key, value("v" + ++numbers)))
                .toList();
    }

    private void write(TabletDriver tablet) {
        List<Mutation> mutations = mutations(tablet, List.of());
        if (mutations.isEmpty()) {
            return;
        }
        WriteRequest request = request(1, ++numbers, mutations).toBuilder()
                .setParksLockedKeys(true)
                .build();
        List<Long> results = ((WriteResult.Committed) send(request)).timestamps();
        for (int i = 0; i < results.size(); i++) {
            Key key = Key.from(mutations.get(i).getKey());
            if (results.get(i) != LOCKED) {
                assertThat(commits)
                        .noneMatch(open -> open.outcome == null && !open.hasLapsed && open.sent.contains(key));
                assertThat(results.get(i) > 0).isEqualTo(holds(mutations.get(i)));
            }
            if (results.get(i) > 0) {
                mirror(mutations.get(i), results.get(i));
            }
        }
    }

    private boolean holds(Mutation mutation) {
        boolean exists = rows.containsKey(Key.from(mutation.getKey()));
        return switch (mutation.getKind()) {
            case INSERT -> !exists;
            case UPDATE, DELETE -> exists;
            default -> true;
        };
    }

    private void mirror(Mutation mutation, long timestamp) {
        Key key = Key.from(mutation.getKey());
        StoredRow before = rows.get(key);
        assertThat(holds(mutation)).isTrue();
        assertThat(timestamp).isGreaterThan(before == null ? 0 : before.commitTimestamp());
        StoredRow after = Mutations.removes(mutation)
                ? null
                : new StoredRow(key, timestamp, mutation.getValue().toByteArray());
        rows.compute(key, (_, _) -> after);
        if (before != null || after != null) {
            history.add(new Change(key, key.hash(), timestamp, before, after));
        }
    }

    private void begin() {
        long home = random.nextInt(KEYS);
        var commit = new Commit(new CommitRequests(++numbers, home, now + 30_000_000));
        commits.add(commit);
        stage(commit, List.of(mutation(Mutation.Kind.PUT, home, value("home" + numbers))));
    }

    private void stage(Commit commit, List<Mutation> mutations) {
        WriteRequest request = commit.requests.stage(mutations);
        lateCopies.add(() -> assertThat(send(request)).isNotInstanceOf(WriteResult.Committed.class));
        if (!(send(request) instanceof WriteResult.Staged answer)
                || !answer.locked().isEmpty()) {
            decide(commit, 0);
            return;
        }
        for (int i = 0; i < mutations.size(); i++) {
            Key key = Key.from(mutations.get(i).getKey());
            commit.sent.add(key);
            assertThat(answer.results().get(i) > 0).isEqualTo(holds(mutations.get(i)));
            if (answer.results().get(i) > 0) {
                commit.staged.put(key, mutations.get(i));
            }
        }
    }

    private void advanceOne() {
        List<Commit> open = commits.stream()
                .filter(commit -> commit.outcome == null || !tabletsWith(commit).isEmpty())
                .toList();
        if (open.isEmpty()) {
            return;
        }
        Commit commit = pick(open);
        if (commit.outcome != null) {
            send(pick(tabletsWith(commit)).tablet.range().start(), commit.requests.tell(commit.outcome));
        } else if (commit.hasLapsed || random.nextInt(15) == 0) {
            decide(commit, 0);
        } else if (commit.timestamp != 0) {
            decide(commit, commit.timestamp);
        } else if (random.nextInt(3) == 0) {
            hold(commit);
        } else {
            List<Mutation> more = mutations(pick(leaders), commit.sent);
            if (!more.isEmpty()) {
                stage(commit, more);
            }
        }
    }

    private List<TabletDriver> tabletsWith(Commit commit) {
        return leaders.stream()
                .filter(leader -> {
                    CommitPart part = leader.tablet.parts().get(commit.requests.id());
                    return part != null && !part.isDecided();
                })
                .toList();
    }

    private void hold(Commit commit) {
        long count = 0;
        long hashSum = 0;
        for (TabletDriver tablet :
                commit.sent.stream().map(this::holding).distinct().toList()) {
            long settled = tablet.tablet.settled();
            CommitState held = send(tablet.tablet.range().start(), commit.requests.hold());
            assertThat(held.getHeldAt()).isGreaterThan(settled);
            commit.timestamp = Math.max(commit.timestamp, held.getHeldAt());
            count += held.getStagedKeys();
            hashSum += held.getStagedHashSum();
        }
        assertThat(count).isEqualTo(commit.staged.size());
        assertThat(hashSum)
                .isEqualTo(commit.staged.keySet().stream().mapToLong(Key::hash).sum());
    }

    private void decide(Commit commit, long timestamp) {
        commit.outcome = send(key(commit.requests.homeKey()), commit.requests.decide(timestamp))
                .getOutcome();
        assertThat(commit.outcome.toBuilder().clearDoubt().build())
                .isEqualTo(timestamp == 0 ? ABORTED : CommitRequests.committedAt(timestamp));
        if (timestamp != 0) {
            commit.staged.values().forEach(mutation -> mirror(mutation, timestamp));
        }
    }

    private void lapse(TabletDriver tablet) {
        if (!commits.isEmpty()) {
            Commit commit = commits.get(Math.max(0, commits.size() - 1 - random.nextInt(3)));
            commit.hasLapsed |= commit.timestamp == 0;
            apply(
                    tablet,
                    TabletCommand.newBuilder()
                            .setCommits(TabletCommand.Commits.newBuilder().addLapsed(commit.requests.id())));
        }
    }

    private void split(TabletDriver tablet) {
        apply(
                tablet,
                TabletCommand.newBuilder()
                        .setSplit(TabletCommand.Split.newBuilder()
                                .setChildId(1 + ++numbers)
                                .setKey(key(random.nextInt(KEYS)).toByteString())));
    }

    private void widen() {
        band = HashBand.upTo(band.last() | random.nextLong() >>> random.nextInt(4));
        capture();
    }

    private void capture() {
        var capture =
                TabletCommand.Capture.newBuilder().setCatalogVersion(++numbers).setLastHash(band.last());
        List.copyOf(leaders)
                .forEach(leader -> apply(leader, TabletCommand.newBuilder().setCapture(capture)));
    }

    private void restartFollowers() {
        followersStore.flush();
        followersStore = followersStore.afterCrash();
        StoredTablets.load(followersStore).forEach(tablet -> followers.put(tablet.id(), new TabletDriver(tablet)));
    }

    private void copyToFollower(TabletDriver leader) {
        try (FrozenTablet view = leader.tablet.freeze()) {
            TabletSnapshotHeader header = view.header();
            StoredTablets.erase(followersStore, header.getRecord());
            var memory = new TabletMemory(header.getRecord(), header.getProgress(), followersStore.lockPages());
            for (TabletSnapshotChunk chunk : chunks(view)) {
                memory.add(chunk);
                followersStore.write(batch -> FrozenTablet.Part.write(chunk, batch));
            }
            followers.put(
                    leader.tablet.id(),
                    new TabletDriver(
                            StoredTablets.complete(followersStore, header.getRecord(), header.getProgress(), memory)));
        }
    }

    private static List<TabletSnapshotChunk> chunks(FrozenTablet view) {
        return view.parts().stream()
                .map(part -> part.read(Long.MAX_VALUE).orElseThrow())
                .toList();
    }

    /** A key that no part has promised has the twin's row, and the change log has all the twin's changes up to the settled time. */
    private void check(Tablet tablet) {
        for (int number = 0; number < KEYS; number++) {
            Key key = key(number);
            CommitPart part = tablet.parts().locking(key);
            if (tablet.range().contains(key) && (part == null || part.earliest() == Long.MAX_VALUE)) {
                assertThat(Requests.describe(tablet.get(key))).isEqualTo(Requests.describe(rows.get(key)));
            }
        }
        KeyRange keys = tablet.range();
        long to = tablet.settled();
        tablet.completeFrom(band).ifPresent(from -> {
            assertThat(describe(tablet.changes(keys, band, from, to, Integer.MAX_VALUE)
                            .changes()))
                    .isEqualTo(describe(history.stream()
                            .filter(change -> keys.contains(change.key()) && band.contains(change.hash()))
                            .filter(change -> change.timestamp() > from && change.timestamp() <= to)
                            .toList()));
        });
    }

    private static List<String> describe(List<Change> changes) {
        return changes.stream()
                .sorted(Comparator.comparingLong(Change::timestamp).thenComparing(Change::key))
                .map(Requests::describe)
                .toList();
    }

    private void finishAll() {
        commits.stream().filter(commit -> commit.outcome == null).forEach(commit -> decide(commit, 0));
        now += 1_000_000;
        for (TabletDriver leader : leaders) {
            commits.forEach(commit ->
                    send(leader.tablet.range().start(), commit.requests.tell(requireNonNull(commit.outcome))));
            apply(leader, leader.drainEntry(now, KEYS));
            assertThat(leader.tablet.parts().isEmpty()).isTrue();
            check(leader.tablet);
            try (StoreCursor staged = leadersStore.cursor(StoredTablets.stagedSpan(leader.tablet.record()));
                    FrozenTablet own = leader.tablet.freeze();
                    FrozenTablet copy = requireNonNull(followers.get(leader.tablet.id()))
                            .tablet
                            .freeze()) {
                assertThat(staged.valid()).isFalse();
                assertThat(chunks(copy)).isEqualTo(chunks(own));
            }
        }
    }
}
