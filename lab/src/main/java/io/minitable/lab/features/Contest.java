package io.minitable.lab.features;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** One feature's trials. The sides take turns in each round, and must agree. */
final class Contest {
    static final String HEADER = "feature,SQL ms,worst,Java ms,worst,PostgreSQL ms,worst";

    private final Stage stage;
    private final Feature feature;
    private final Map<Side, List<Double>> millis = new EnumMap<>(Side.class);

    Contest(Stage stage, Feature feature) {
        this.stage = stage;
        this.feature = feature;
    }

    /** Returns a line of CSV: each side's middle and worst time for one operation. */
    String run(int warmUpRounds, int rounds) throws Exception {
        for (int round = 0; round < warmUpRounds + rounds; round++) {
            Map<Side, Long> answers = new EnumMap<>(Side.class);
            for (Side side : feature.sides()) {
                Feature.Timer timer = round < warmUpRounds ? Feature.Work::run : work -> time(side, work);
                answers.put(side, feature.trial().run(side, round, timer));
            }
            requireAlike("answers", answers);
        }
        if (!feature.changedTable().isEmpty()) {
            requireAlike("rows", rowsAfterwards());
        }
        StringJoiner line = new StringJoiner(",").add('"' + feature.name() + '"');
        for (Side side : Side.values()) {
            List<Double> times =
                    millis.getOrDefault(side, List.of()).stream().sorted().toList();
            line.add(times.isEmpty() ? "," : rounded(times.get(times.size() / 2)) + "," + rounded(times.getLast()));
        }
        return line.toString();
    }

    private long time(Side side, Feature.Work work) throws Exception {
        long startNanos = System.nanoTime();
        long answer = work.run();
        millis.computeIfAbsent(side, _ -> new ArrayList<>())
                .add((System.nanoTime() - startNanos) / 1e6 / feature.operations());
        return answer;
    }

    private Map<Side, Long> rowsAfterwards() throws Exception {
        Map<Side, Long> hashes = new EnumMap<>(Side.class);
        for (Side side : feature.sides()) {
            try (Shop shop = stage.open(side, feature.changedTable())) {
                hashes.put(side, shop.listAll());
            }
        }
        return hashes;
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
