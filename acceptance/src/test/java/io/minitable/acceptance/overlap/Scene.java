package io.minitable.acceptance.overlap;

import static io.minitable.acceptance.overlap.Request.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import io.minitable.acceptance.overlap.Actor.Mishap;
import io.minitable.acceptance.overlap.Actor.Outcome;
import io.minitable.acceptance.overlap.Request.Kind;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Two transactions on the same tables. The first is opened, a third session perhaps changes a definition, and the rival is opened. The
 * rival then ends, before the first or together with it, and the first meets a mishap as it ends. If the first is a block, the others may have to wait for its locks.
 *
 * @param definitions statements that leave every value as it is
 * @param delayNanos from the first's last message to the mishap
 */
record Scene(
        Map<String, Integer> before,
        Script first,
        List<String> definitions,
        Script rival,
        boolean isRace,
        Mishap mishap,
        long delayNanos) {
    private static final List<List<String>> DEFINITIONS = List.of(
            List.of("ALTER TABLE a@ ADD COLUMN more integer"),
            List.of("CREATE VIEW reader@ AS SELECT k FROM a@"),
            List.of(
                    "ALTER TABLE a@ ADD COLUMN wide bigint",
                    "UPDATE a@ SET wide = v",
                    "ALTER TABLE a@ DROP COLUMN v",
                    "ALTER TABLE a@ RENAME COLUMN wide TO v"));

    /** How transactions tend to begin: as loads, reloads, and an object mapper's saves. */
    private static final List<List<Kind>> OPENINGS = List.of(
            List.of(),
            List.of(Kind.COPY),
            List.of(Kind.TRUNCATE, Kind.UPSERT),
            List.of(Kind.RECREATE, Kind.COPY),
            List.of(Kind.DELETE, Kind.INSERT),
            List.of(Kind.INSERT, Kind.UPDATE));

    private record Ended(Script script, Outcome outcome) {
        boolean hasSet(String cell) {
            return outcome == Outcome.DONE && script.effects().containsKey(cell);
        }
    }

    static Scene random(Random random) {
        Map<String, Integer> before = new TreeMap<>();
        Request.TABLES.forEach(table -> Request.KEYS.forEach(key -> before.put(table + key, random.nextInt(2))));
        List<Kind> opening = oneOf(random, OPENINGS);
        long job = random.nextLong();
        Script first = Script.random(new Random(job), opening, before, 100);
        // Some rivals are the same job with other values, as a retry is.
        Script rival = Script.random(
                random.nextInt(3) == 0 ? new Random(job) : random,
                random.nextInt(3) == 0 ? List.of() : opening,
                before,
                200);
        boolean rivalDrops = rival.requests().stream().anyMatch(request -> request.kind() == Kind.RECREATE);
        boolean defines = !rivalDrops && (!first.isBlock() || random.nextInt(4) == 0);
        return new Scene(
                before,
                first,
                defines ? DEFINITIONS.get(Math.min(random.nextInt(4), 2)) : List.of(),
                rival,
                random.nextBoolean(),
                List.of(Mishap.values()).get(Math.max(0, random.nextInt(-2, 4))),
                (long) Math.pow(10, random.nextDouble(5, 8.5)));
    }

    static <T> T oneOf(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void play(String suffix) throws Exception {
        try (Actor one = Actor.connect(0, suffix);
                Actor two = Actor.connect(1, suffix);
                Actor three = Actor.connect(0, suffix)) {
            setUp(three);
            Actor.Work firstEnd = first.open(one);
            if (first.isBlock()) {
                playBesideBlock(firstEnd, one, two, three);
                return;
            }
            three.run(definitions.toArray(String[]::new));
            Future<Outcome> ofRival = Actor.start(rival.open(two));
            if (!isRace) {
                assertThat(ofRival.get()).as("the rival of %s", this).isEqualTo(Outcome.DONE);
            }
            Future<Outcome> ofFirst = Actor.start(firstEnd);
            LockSupport.parkNanos(delayNanos);
            three.inflict(mishap, one);
            List<Ended> both = List.of(new Ended(first, ofFirst.get()), new Ended(rival, ofRival.get()));
            three.seeOff(one);
            judge(both.getFirst(), both.getLast(), read(three));
            three.run("DROP TABLE a@, b@ CASCADE");
        }
    }

    private void playBesideBlock(Actor.Work commit, Actor one, Actor two, Actor three) throws Exception {
        try (Actor definer = Actor.connect(0, one.suffix())) {
            Future<Outcome> ofDefinitions = Actor.start(() -> definer.run(definitions.toArray(String[]::new)));
            boolean areDefined = endsSoon(ofDefinitions);
            Future<Outcome> ofRival = Actor.start(() -> {
                assertThat(Futures.getUnchecked(ofDefinitions))
                        .as("the definitions of %s", this)
                        .isEqualTo(Outcome.DONE);
                rival.open(two).run();
            });
            boolean isRivalFirst = areDefined && !isRace && endsSoon(ofRival);
            Future<Outcome> ofFirst = Actor.start(commit);
            LockSupport.parkNanos(delayNanos);
            three.inflict(mishap, one);
            Outcome _ = ofFirst.get();
            three.seeOff(one);
            Outcome rivals = ofRival.get();
            two.run("ROLLBACK");
            judgeBesideBlock(ofFirst.get(), rivals, isRivalFirst, read(three));
            three.run("DROP TABLE a@, b@ CASCADE");
        }
    }

    /** False if it seems to be waiting for a lock. */
    private static boolean endsSoon(Future<Outcome> work) throws InterruptedException, ExecutionException {
        try {
            Outcome _ = work.get(1, TimeUnit.SECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        }
    }

    /** The block's statements have all run, so the only question is which of the rival's have come after its commit. */
    private void judgeBesideBlock(Outcome ofFirst, Outcome ofRival, boolean isRivalFirst, Map<String, Integer> after) {
        String story = "%s and %s left %s in %s".formatted(ofFirst, ofRival, after, this);
        List<Map<String, Integer>> possibleEffects = switch (ofFirst) {
            case DONE -> List.of(first.effects());
            case REFUSED -> List.of(Map.of());
            case UNKNOWN -> List.of(first.effects(), Map.of());
        };
        Set<Map<String, Integer>> allowed = new HashSet<>();
        boolean mayRivalFail = false;
        int count = rival.requests().size();
        for (Map<String, Integer> effects : possibleEffects) {
            if (ofRival != Outcome.DONE) {
                allowed.add(new TreeMap<>(Maps.transformEntries(before, effects::getOrDefault)));
            }
            for (int early = isRivalFirst ? count : 0; early <= countUnhindered(effects); early++) {
                Optional<Map<String, Integer>> end = replay(early, effects);
                mayRivalFail |= end.isEmpty();
                end.filter(_ -> ofRival != Outcome.REFUSED).ifPresent(allowed::add);
            }
        }
        assertThat(allowed).as(story).contains(after);
        if (!mayRivalFail) {
            assertThat(ofRival).as("the rival: %s", story).isEqualTo(Outcome.DONE);
        }
        if (mishap == Mishap.NONE) {
            assertThat(ofFirst).as("the obstacle could be seen: %s", story).isNotEqualTo(Outcome.UNKNOWN);
        }
    }

    /** How many of the rival's first statements touch no cell that the block has locked. */
    private int countUnhindered(Map<String, Integer> blockEffects) {
        Map<String, Integer> state = new TreeMap<>(before);
        int count = 0;
        for (Request request : rival.requests()) {
            Map<String, Integer> effects = request.effects(state);
            if (!Collections.disjoint(effects.keySet(), blockEffects.keySet())) {
                break;
            }
            state.putAll(effects);
            count++;
        }
        return count;
    }

    /** The state if the block has taken effect behind so many of the rival's statements. Empty if one of those meets a duplicate key. */
    private Optional<Map<String, Integer>> replay(int early, Map<String, Integer> blockEffects) {
        Map<String, Integer> state = new TreeMap<>(before);
        List<Request> requests = rival.requests();
        for (int place = 0; place < requests.size(); place++) {
            state.putAll(place == early ? blockEffects : Map.of());
            Request request = requests.get(place);
            if (Set.of(Kind.INSERT, Kind.COPY).contains(request.kind())
                    && request.cells().stream().anyMatch(cell -> state.get(cell) != ABSENT)) {
                return Optional.empty();
            }
            state.putAll(request.effects(state));
        }
        state.putAll(early == requests.size() ? blockEffects : Map.of());
        return Optional.of(state);
    }

    private void setUp(Actor actor) throws SQLException {
        for (String table : Request.TABLES) {
            actor.run(Request.creation(table));
            for (int key : Request.KEYS) {
                if (before.get(table + key) != ABSENT) {
                    actor.run("INSERT INTO %s@ VALUES (%d, %d)".formatted(table, key, before.get(table + key)));
                }
            }
        }
    }

    private Map<String, Integer> read(Actor actor) throws SQLException {
        Map<String, Integer> state = new TreeMap<>(before);
        state.replaceAll((_, _) -> ABSENT);
        for (List<String> row :
                actor.rows("SELECT 'a', k, coalesce(v, -1) FROM a@ UNION ALL SELECT 'b', k, coalesce(v, -1) FROM b@")) {
            state.put(row.get(0) + row.get(1), Integer.valueOf(row.get(2)));
        }
        return state;
    }

    private void judge(Ended one, Ended two, Map<String, Integer> after) {
        String story = "%s and %s left %s in %s".formatted(one.outcome(), two.outcome(), after, this);
        after.forEach((cell, value) -> assertThat(value)
                .as("%s has a value that nobody asked for: %s", cell, story)
                .isIn(allowed(cell, one, two)));
        assertThat(erasedLast(first, rival, after) && erasedLast(rival, first, after))
                .as("rows were erased before the others were written: %s", story)
                .isTrue();

        for (String table : Request.TABLES) {
            List<String> cells = after.keySet().stream()
                    .filter(cell -> cell.startsWith(table) && first.empties(cell) && rival.empties(cell))
                    .toList();
            if (one.outcome() == Outcome.DONE && two.outcome() == Outcome.DONE) {
                assertThat(List.of(first, rival))
                        .as("two reloads both stay: %s", story)
                        .anyMatch(script -> cells.stream()
                                .allMatch(cell ->
                                        after.get(cell).equals(script.effects().get(cell))));
            }
        }
    }

    private Set<Integer> allowed(String cell, Ended one, Ended two) {
        Set<Integer> values = new HashSet<>();
        if (!one.hasSet(cell) && !two.hasSet(cell)) {
            values.add(before.get(cell));
        }
        if (two.outcome() != Outcome.REFUSED) {
            values.addAll(asked(rival, cell));
        }
        if (!isRace && one.hasSet(cell)) {
            // A lone UPDATE may have found the row gone, and left it so.
            values.removeIf(
                    value -> value != ABSENT || first.requests().getFirst().kind() != Kind.UPDATE);
        }
        if (one.outcome() != Outcome.REFUSED && !hasLostKey(cell)) {
            values.addAll(asked(first, cell));
        }
        return values;
    }

    /** A block's values in between are never to be seen. A lone statement may meet other rows than it would alone. */
    private static List<Integer> asked(Script script, String cell) {
        return script.isBlock()
                ? Stream.ofNullable(script.effects().get(cell)).toList()
                : script.about(cell).stream().map(Request::result).toList();
    }

    /** Whether the first depends on a key being free which the rival has taken before it ends. */
    private boolean hasLostKey(String cell) {
        return !isRace
                && !first.empties(cell)
                && rival.effects().getOrDefault(cell, ABSENT) != ABSENT
                && first.about(cell).stream()
                        .limit(1)
                        .anyMatch(request -> Set.of(Kind.INSERT, Kind.COPY).contains(request.kind()));
    }

    /** Of the cells that the other leaves alone: a reload that has begun is whole, and any other erasure comes after every write. */
    private boolean erasedLast(Script script, Script other, Map<String, Integer> after) {
        List<String> written = script.effects().keySet().stream()
                .filter(cell -> script.effects().get(cell) != ABSENT)
                .toList();
        List<String> missing = written.stream()
                .filter(cell -> other.about(cell).isEmpty()
                        && !after.get(cell).equals(script.effects().get(cell)))
                .toList();
        return script.effects().keySet().stream()
                .filter(cell -> other.about(cell).isEmpty() && before.get(cell) != ABSENT && after.get(cell) == ABSENT)
                .allMatch(erased -> {
                    Predicate<String> ofTable = cell -> cell.charAt(0) == erased.charAt(0);
                    boolean isReload =
                            script.empties(erased) && written.stream().anyMatch(ofTable);
                    return isReload ? missing.stream().noneMatch(ofTable) : missing.isEmpty();
                });
    }
}
