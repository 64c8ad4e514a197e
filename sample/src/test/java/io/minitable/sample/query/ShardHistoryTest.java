package io.minitable.sample.query;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.Micros;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.StoredRow;
import io.minitable.sample.replica.ShardStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random histories of segments, snapshots, folds, checkpoints, crashes and new columns, in which each key range and band has a
 * frontier of its own. Every servable read must equal the model's. {@code -Dhistories=N} runs more of them.
 */
class ShardHistoryTest {
    private static final int STEPS = 250;
    private static final long NONE = 0;
    private static final int BANDS = TestReplica.BANDS.size();
    private static final List<Key> BOUNDS = List.of(Key.EMPTY, SourceModel.key(30), SourceModel.key(80), Key.EMPTY);
    private static final int RANGES = BOUNDS.size() - 1;
    private static final List<Rate> RATES = List.of(TestReplica.LARGE, TestReplica.SMALL, Rate.parse("55%"));

    private final long[][] floors = new long[BANDS][RANGES];
    private final long[][] frontiers = new long[BANDS][RANGES];
    private long[][] savedFloors = new long[BANDS][RANGES];
    private long[][] savedFrontiers = new long[BANDS][RANGES];
    private Random random;
    private SourceModel source;
    private TestReplica replica;
    private int reads;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("histories", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyServableReadEqualsTheModel(long seed, @TempDir Path folder) {
        random = new Random(seed);
        source = new SourceModel(random);
        run(seed, folder);
    }

    /** A rate within a band filters by the site's hash, while changes and kept lists must tell a site's rows apart. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 4, 20})
    void soDoesEveryReadOfASampleBySite(long seed, @TempDir Path folder) {
        random = new Random(seed);
        source = SourceModel.ofSites(random);
        run(seed, folder);
    }

    private void run(long seed, Path folder) {
        source.write(60);
        try (var opened = new TestReplica(folder, source)) {
            replica = opened;
            for (int step = 0; step < STEPS; step++) {
                step(seed);
                assertThat(replica.shard.rowCount()).isEqualTo(rowsAtFrontiers());
            }
        }
        assertThat(reads).isGreaterThan(STEPS / 10);
    }

    private void step(long seed) {
        int band = random.nextInt(BANDS);
        int range = random.nextInt(RANGES);
        int choice = random.nextInt(100);
        if (choice < 2 || frontiers[band][range] == NONE) {
            snapshot(band, range);
        } else if (choice < 17) {
            source.write(1 + random.nextInt(4));
            forward(band, range, between(frontiers[band][range], source.now()));
        } else if (choice < 32) {
            source.write(1);
            IntStream.range(0, BANDS * RANGES).forEach(i -> forward(i % BANDS, i / BANDS, source.now()));
        } else if (choice < 38) {
            fold(band);
        } else if (choice < 42) {
            replica.runBackgroundWork();
        } else if (choice == 42) {
            restart();
        } else if (choice == 43) {
            source.addColumn();
            replica.shard.setSchema(source.schema());
        } else if (choice == 44) {
            rebuild(band);
        } else if (choice < 48) {
            audit(band, range);
        } else if (choice < 52) {
            checkpoint(band, range);
        } else {
            query(seed);
        }
    }

    private long rowsAtFrontiers() {
        return IntStream.range(0, BANDS * RANGES)
                .map(i -> source.rows(
                                keys(i / BANDS, i / BANDS),
                                TestReplica.BANDS.get(i % BANDS),
                                frontiers[i % BANDS][i / BANDS])
                        .size())
                .sum();
    }

    private static KeyRange keys(int first, int last) {
        return new KeyRange(BOUNDS.get(first), BOUNDS.get(last + 1));
    }

    private long between(long low, long high) {
        return switch (random.nextInt(6)) {
            case 0 -> low;
            case 1, 2 -> random.nextLong(low, high + 1);
            default -> high;
        };
    }

    /** A late snapshot may lie below the cut of a fold that came before it. */
    private void snapshot(int band, int range) {
        source.write(1);
        long at = between(Math.max(frontiers[band][range] + 1, source.now() - 200 * SourceModel.SECOND), source.now());
        replica.snapshot(band, keys(range, range), at);
        floors[band][range] = at;
        frontiers[band][range] = at;
    }

    private void forward(int band, int range, long to) {
        if (frontiers[band][range] != NONE) {
            replica.forward(band, keys(range, range), frontiers[band][range], to);
            frontiers[band][range] = to;
        }
    }

    private void fold(int band) {
        long lowest = Arrays.stream(frontiers[band])
                .filter(frontier -> frontier != NONE)
                .min()
                .orElseThrow();
        long cut = lowest - (random.nextBoolean() ? 0 : random.nextLong(120 * SourceModel.SECOND));
        replica.shard.fold(band, cut);
        Arrays.setAll(floors[band], range -> floors[band][range] == NONE ? NONE : Math.max(floors[band][range], cut));
    }

    /** A segment arrives, and may be applied, between its beginning and its end. */
    private void checkpoint(int laterBand, int laterRange) {
        savedFloors = Arrays.stream(floors).map(long[]::clone).toArray(long[][]::new);
        savedFrontiers = Arrays.stream(frontiers).map(long[]::clone).toArray(long[][]::new);
        Map<Long, KeyRangeMap<Long>> reached = new TreeMap<>();
        for (int band = 0; band < BANDS; band++) {
            reached.put((long) band, new KeyRangeMap<>());
            for (int range = 0; range < RANGES; range++) {
                if (frontiers[band][range] != NONE) {
                    reached.get((long) band).put(keys(range, range), frontiers[band][range]);
                }
            }
        }
        try (ShardStore.Checkpoint checkpoint = replica.shard.checkpoint(reached)) {
            source.write(2);
            forward(laterBand, laterRange, source.now());
            if (random.nextBoolean()) {
                replica.runBackgroundWork();
            }
            checkpoint.save();
        }
    }

    private void restart() {
        replica.reopen();
        for (int band = 0; band < BANDS; band++) {
            floors[band] = timestamps(replica.shard.floors().get((long) band));
            frontiers[band] = timestamps(replica.shard.savedFrontiers().get((long) band));
        }
        assertThat(floors).isDeepEqualTo(savedFloors);
        assertThat(frontiers).isDeepEqualTo(savedFrontiers);
    }

    private static long[] timestamps(KeyRangeMap<Long> stored) {
        return IntStream.range(0, RANGES)
                .mapToLong(range -> requireNonNullElse(stored.get(BOUNDS.get(range)), NONE))
                .toArray();
    }

    private void rebuild(int band) {
        replica.shard.dropBand(band);
        replica.addBand(band);
        Arrays.fill(floors[band], NONE);
        Arrays.fill(frontiers[band], NONE);
    }

    private void audit(int band, int range) {
        long at = between(floors[band][range], frontiers[band][range]);
        List<StoredRow> found = new ArrayList<>();
        replica.shard.scan(band, keys(range, range), at, found::add);
        assertThat(decoded(found))
                .containsExactlyInAnyOrderElementsOf(
                        decoded(source.rows(keys(range, range), TestReplica.BANDS.get(band), at)));
    }

    private List<String> decoded(List<StoredRow> rows) {
        TableSchema schema = source.schema();
        return rows.stream()
                .map(row -> schema.decode(Key.from(row.getKey()), row.getValue()) + "@" + row.getCommitTimestamp())
                .toList();
    }

    /** Each history favours a few panels, rates and ranges, so that they repeat. */
    private void query(long seed) {
        int panel = (int) (seed * 3 + random.nextInt(random.nextInt(8) == 0 ? Panels.COUNT : 3)) % Panels.COUNT;
        boolean usual = random.nextInt(4) > 0;
        Rate rate = RATES.get(usual ? panel % RATES.size() : random.nextInt(RATES.size()));
        int first = usual ? 0 : random.nextInt(RANGES);
        int last = usual ? RANGES - 1 : random.nextInt(first, RANGES);
        long low = 1;
        long high = Long.MAX_VALUE;
        for (int band = 0; band < replica.pin(rate).bandIds().size(); band++) {
            low = Math.max(
                    low, Arrays.stream(floors[band], first, last + 1).max().orElseThrow());
            high = Math.min(
                    high, Arrays.stream(frontiers[band], first, last + 1).min().orElseThrow());
        }
        if (low <= high) {
            long at = between(low, high);
            PartialQuery query =
                    Panels.panel(panel, at, source.schema().columns().size(), random);
            replica.assertAnswers(query, keys(first, last), rate, at);
            replica.assertDigests(keys(first, last), rate, at);
            reads++;
            // A band's history begins at the highest floor of any of its keys.
            if (first == 0 && last == RANGES - 1) {
                long baseline = new Random(at).nextLong(low, high + 1);
                replica.assertDifference(recentRowsAt(baseline), baseline, recentRowsAt(at), at, KeyRange.ALL, rate);
            }
        }
    }

    private static PartialQuery recentRowsAt(long now) {
        return Panels.of("SELECT count(*) FROM t WHERE fetched >= '%s'"
                .formatted(Micros.toInstant(now).minusSeconds(600)));
    }
}
