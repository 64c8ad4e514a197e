package io.minitable.acceptance.overlap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.control.CuttableCluster;
import io.minitable.acceptance.overlap.Actor.Mishap;
import io.minitable.acceptance.overlap.Actor.Outcome;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGStatement;

/**
 * No acknowledged value vanishes, unless a statement that came after it, or overlapped it, asked for that. After any error but 40003,
 * nothing has changed. {@code -Dminitable.seed} and {@code -Dminitable.scenes} choose other scenes, and more.
 */
class OverlappingSessionsTest {
    private static final long SEED = Long.getLong("minitable.seed", 1);
    private static final int SCENES = Integer.getInteger("minitable.scenes", 120);

    private final Random random = new Random(SEED);

    /** The keys that a test has tried to insert. */
    private final ListMultimap<Outcome, String> inserts = ArrayListMultimap.create();

    @TestFactory
    List<DynamicTest> transactionsBesideEachOtherAndBesideDefinitions() {
        List<DynamicTest> verdicts = new ArrayList<>();
        try (ExecutorService stages = Executors.newFixedThreadPool(3)) {
            for (int number = 0; number < SCENES; number++) {
                Scene scene = Scene.random(random);
                String suffix = "_scene_" + number;
                Future<?> played = stages.submit(() -> {
                    scene.play(suffix);
                    return scene;
                });
                verdicts.add(DynamicTest.dynamicTest("scene " + number + " of seed " + SEED, played::get));
            }
        }
        return verdicts;
    }

    /** The cancel comes sooner after a success and later after a failure, and so closes in on the commit's end. */
    @Test
    void commitsThatAreCancelledAsTheyEnd() throws Exception {
        try (Actor writer = Actor.connect(0, "_as_they_end");
                Actor other = Actor.connect(0, writer.suffix())) {
            writer.run("CREATE TABLE a@ (k integer PRIMARY KEY)");
            double delayNanos = 1e6;
            for (int key = 0; key < 4 * SCENES; key++) {
                String sql = (random.nextBoolean() ? "BEGIN; " : "") + "INSERT INTO a@ VALUES (" + key + "); COMMIT";
                Future<Outcome> outcome = Actor.start(() -> writer.run(sql));
                LockSupport.parkNanos((long) (delayNanos * random.nextDouble(0.5, 1.5)));
                other.inflict(Mishap.CANCEL, writer);
                inserts.put(outcome.get(), Integer.toString(key));
                delayNanos = Math.clamp(delayNanos * (outcome.get() == Outcome.DONE ? 0.9 : 1.1), 1e4, 5e7);
                writer.run("ROLLBACK");
            }
            assertOnlyAcknowledged(writer.column("SELECT k FROM a@"));
        }
    }

    @Test
    void preparedWritesBesideATemporaryTableOfTheSameName() throws Exception {
        try (Actor writer = Actor.connect(0, "_hidden_at_times")) {
            writer.run("CREATE TABLE a@ (k integer PRIMARY KEY)");
            PreparedStatement insert = writer.connection().prepareStatement(writer.named("INSERT INTO a@ VALUES (?)"));
            insert.unwrap(PGStatement.class).setPrepareThreshold(1);
            boolean isHidden = false;
            for (int key = 0; key < SCENES; key++) {
                if (random.nextInt(5) == 0) {
                    String ending = random.nextInt(3) == 0 ? "DROP TABLE a@" : "DISCARD TEMP";
                    writer.run(isHidden ? ending : "CREATE TEMP TABLE a@ (k integer PRIMARY KEY)");
                    isHidden = !isHidden;
                }
                insert.setInt(1, key);
                insert.execute();
                if (!isHidden) {
                    inserts.put(Outcome.DONE, Integer.toString(key));
                }
            }
            writer.run("DISCARD TEMP");
            assertOnlyAcknowledged(writer.column("SELECT k FROM public.a@"));
        }
    }

    @Test
    void writesToAColumnWhoseAlterationMeetsAMishap() throws Exception {
        try (Actor writer = Actor.connect(1, "_being_altered")) {
            writer.run(
                    "CREATE TABLE a@ (k text PRIMARY KEY)",
                    "INSERT INTO a@ SELECT 'a/' || i FROM generate_series(1, 100000) i");
            for (int round = 0; round < 8; round++) {
                inserts.clear();
                addBesideWrites("note_" + round, writer);
            }
            writer.run("DROP TABLE a@");
        }
    }

    private void addBesideWrites(String column, Actor writer) throws Exception {
        Mishap mishap = Scene.oneOf(random, List.of(Mishap.values()));
        try (Actor owner = Actor.connect(1, writer.suffix())) {
            Future<Outcome> altered = Actor.start(() -> owner.run(
                    "ALTER TABLE a@ ADD %s text, ADD %1$s_id integer GENERATED ALWAYS AS (split_part(k, '/', 2)::integer) STORED"
                            .formatted(column)));
            while (!inserts.containsKey(Outcome.DONE) && !altered.isDone()) {
                String key = column + "/" + inserts.size();
                inserts.put(
                        Actor.attempt(() ->
                                writer.run("INSERT INTO a@ (k, %s) VALUES ('%s', 'kept')".formatted(column, key))),
                        key);
            }
            writer.inflict(mishap, owner);
            Outcome _ = altered.get();
            writer.seeOff(owner);
        }
        writer.run("ALTER TABLE a@ ADD COLUMN IF NOT EXISTS " + column + " text");
        assertOnlyAcknowledged(writer.column("SELECT k FROM a@ WHERE " + column + " = 'kept'"));
    }

    /** An insert succeeds only once the DELETE has removed its key, and so comes after that. */
    @Test
    void insertsBehindALargeDeleteThatLosesItsTabletsAnswers(@TempDir Path folder) throws Exception {
        try (CuttableCluster cluster = new CuttableCluster(folder)) {
            cluster.start();
            ConditionFactory starting = await().atMost(TestCluster.PATIENCE).ignoreExceptions();
            try (Actor deleter = Actor.of(starting.until(() -> cluster.connect(0), _ -> true), "");
                    Actor crawler = Actor.of(starting.until(() -> cluster.connect(1), _ -> true), "")) {
                String fill = "INSERT INTO a SELECT generate_series(1, 12000, %d) ON CONFLICT DO NOTHING RETURNING k";
                starting.untilAsserted(() -> deleter.run(
                        "CREATE TABLE IF NOT EXISTS a (k integer PRIMARY KEY)",
                        "ALTER SYSTEM SET tablet.sweep_bytes_per_second = '4MB'",
                        fill.formatted(1)));
                deleter.run("SET minitable.atomic = off");
                Future<Outcome> deleted = Actor.start(() -> deleter.run("DELETE FROM a WHERE k > 0"));
                int insertsBeforeTheCut = random.nextInt(1, 600);
                await().atMost(TestCluster.PATIENCE).until(() -> {
                    Outcome _ = Actor.attempt(() -> inserts.putAll(Outcome.DONE, crawler.column(fill.formatted(10))));
                    if (inserts.size() >= insertsBeforeTheCut) {
                        cluster.cutOneWay(cluster.named("tablet"), cluster.named("gateway-1"));
                    }
                    return deleted.isDone();
                });

                assertThat(inserts.get(Outcome.DONE))
                        .doesNotHaveDuplicates()
                        .isSubsetOf(crawler.column("SELECT k FROM a"));
            }
        }
    }

    private void assertOnlyAcknowledged(List<String> storedKeys) {
        assertThat(storedKeys)
                .filteredOn(key -> !inserts.containsEntry(Outcome.UNKNOWN, key))
                .containsExactlyInAnyOrderElementsOf(inserts.get(Outcome.DONE));
    }
}
