package io.minitable.lab.features;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;

/** One feature's trials. The sides take turns in each round, and must agree. */
final class Contest {
    static final String HEADER = "feature,SQL ms,worst,Java ms,worst,PostgreSQL ms,worst";
    private static final double SELF_WARMING_MILLIS = 3_000;

    private final Stage stage;
    private final Feature feature;
    private final Map<Side, List<Double>> millis = new EnumMap<>(Side.class);

    Contest(Stage stage, Feature feature) {
        this.stage = stage;
        this.feature = feature;
    }

    /** Returns a line of CSV: each side's middle and worst time for one operation. */
    String run(int warmUpRounds, int rounds) throws Exception {
        for (int round = 0, timedRounds = 0; timedRounds < rounds; round++) {
            Map<Side, Double> times = new EnumMap<>(Side.class);
            Map<Side, Long> answers = new EnumMap<>(Side.class);
            for (Side side : feature.sides()) {
                answers.put(side, feature.trial().run(side, round, work -> time(side, work, times)));
            }
            requireAlike("answers", answers);
            // One operation that lasts for seconds on every side has warmed up long before its end.
            if (round >= warmUpRounds
                    || (feature.operations() == 1 && Collections.min(times.values()) > SELF_WARMING_MILLIS)) {
                times.forEach((side, time) ->
                        millis.computeIfAbsent(side, _ -> new ArrayList<>()).add(time / feature.operations()));
                timedRounds++;
            }
        }
        StringJoiner line = new StringJoiner(",").add('"' + feature.name() + '"');
        for (Side side : Side.values()) {
            List<Double> times =
                    millis.getOrDefault(side, List.of()).stream().sorted().toList();
            line.add(times.isEmpty() ? "," : rounded(times.get(times.size() / 2)) + "," + rounded(times.getLast()));
        }
        return line.toString();
    }

    private static long time(Side side, Feature.Work work, Map<Side, Double> times) throws Exception {
        long startNanos = System.nanoTime();
        long answer = work.run();
        times.put(side, (System.nanoTime() - startNanos) / 1e6);
        return answer;
    }

    /** Fails unless all the sides have the same rows in the table that the feature changes. */
    void checkRows() throws Exception {
        Map<Side, Long> hashes = new ConcurrentHashMap<>();
        Side.inParallel(feature.sides(), side -> {
            try (Shop shop = stage.open(side, feature.changedTable())) {
                hashes.put(side, shop.listAll());
            }
        });
        requireAlike("rows", hashes);
    }

    private void requireAlike(String what, Map<Side, Long> hashes) {
        if (Set.copyOf(hashes.values()).size() > 1) {
            throw new IllegalStateException(feature.name() + ": the " + what + " differ: " + hashes);
        }
    }

    private static String rounded(double value) {
        return new BigDecimal(value, new MathContext(3)).toPlainString();
    }
}
