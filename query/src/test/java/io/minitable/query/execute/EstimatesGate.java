package io.minitable.query.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares Minitable's answers on fresh draws of the hash with exact answers, and says which limits they break. It measures only errors
 * against the truth, so no threshold of the judges enters it. <b>Its limits are never eased.</b>
 *
 * <p>The questions are in {@code gate.sql}, in sections that are judged apart. An answer is a map from each row's first column to its
 * figures. All that goes in and out is of the JDK's types, so that a copy of this class can run beside an {@link EasedJudge}.
 */
public final class EstimatesGate {
    static final List<String> SECTIONS = List.of("fair", "biased", "intervals", "panels", "rough", "halves");

    /** Those about {@link Giants}. Each of their forms must keep the limits by itself. */
    static final List<String> HARD_SECTIONS = List.of("sites", "giants", "ratios", "even");

    private static final String RATE = "10%";

    /** A single figure is near the truth within this, which is four standard errors of the roughest fair one. */
    private static final double NEAR = 0.15;

    private static final double LEAST_HELD = 0.93;

    /** An open side always holds, and a refusal is never wrong. These floors keep the gate from being passed that way. */
    private static final double LEAST_CLOSED = 0.85;

    private static final double LEAST_USEFUL = 0.3;

    private static final double LEAST_USEFUL_UNDER_BEST = 0.5;

    /** What {@code best} allows an answer that says it is rough. */
    private static final double ROUGHEST = 0.25;

    private static final double MAX_ERROR =
            LocalAutomaticRate.MAX_ERROR.fraction().doubleValue();
    private static final double MOST_FAR_OFF = 0.03;
    private static final double MOST_FIGURES_OFF = 0.025;

    /** A useful answer has this share of the exact rows, and each column's median error is within the next. */
    private static final double USEFUL_ROWS = 0.8;

    private static final double USEFUL_ERROR = 0.1;

    private final Map<String, Map<Object, List<Double>>> exact;
    private final Map<String, Share> shares = new LinkedHashMap<>();

    /** How often something is so, and the range in which that must lie. */
    private static final class Share {
        private final double least;
        private final double most;
        private final List<String> examples = new ArrayList<>();
        private int hits;
        private int tries;

        Share(double least, double most) {
            this.least = least;
            this.most = most;
        }

        void count(boolean isHit) {
            hits += isHit ? 1 : 0;
            tries++;
        }

        void count(boolean isHit, String sql) {
            count(isHit);
            if (isHit && !examples.contains(sql)) {
                examples.add(sql);
            }
        }

        String verdict(String name) {
            double share = (double) hits / tries;
            return "%s %s: %d of %d, %.1f%% %s"
                    .formatted(
                            least <= share && share <= most ? "passes" : "FAILS",
                            name,
                            hits,
                            tries,
                            100 * share,
                            examples.isEmpty() ? "" : examples);
        }
    }

    private EstimatesGate(Map<String, Map<Object, List<Double>>> exact) {
        this.exact = exact;
    }

    /** The source's answers, by the query's text. */
    static Map<String, Map<Object, List<Double>>> exactAnswers(Path directory) {
        Map<String, Map<Object, List<Double>>> answers = new HashMap<>();
        for (List<String> sections : List.of(SECTIONS, HARD_SECTIONS)) {
            try (LocalTables tables = tablesOf(sections, 0, directory)) {
                sections.stream()
                        .flatMap(section -> questions(section).stream())
                        .forEach(sql ->
                                answers.put(sql, byKey(tables.run(sql, sql.contains("_history") ? "100%" : null, 1))));
            }
        }
        return answers;
    }

    private static LocalTables tablesOf(List<String> sections, int draw, Path directory) {
        return HARD_SECTIONS.containsAll(sections)
                ? Giants.drawn(draw, directory.resolve("giants-" + draw))
                : Shops.drawn(draw, directory.resolve("shops-" + draw));
    }

    /** One line for each limit, which begins with {@code passes} or {@code FAILS}. The sections must be about the same tables. */
    public static List<String> verdicts(
            List<String> sections, int draws, Map<String, Map<Object, List<Double>>> exact, Path directory) {
        var gate = new EstimatesGate(exact);
        for (int draw = 1; draw <= draws; draw++) {
            try (LocalTables tables = tablesOf(sections, draw, directory)) {
                sections.forEach(section -> questions(section).forEach(sql -> gate.ask(section, sql, tables)));
            }
        }
        return gate.shares.entrySet().stream()
                .map(share -> share.getValue().verdict(share.getKey()))
                .toList();
    }

    private void ask(String section, String sql, LocalTables tables) {
        switch (section) {
            case "fair", "biased" -> askCase(sql, section.equals("fair"), tables);
            case "intervals" -> askIntervals(sql, tables);
            case "panels" -> askPanel(sql, false, tables);
            case "rough" -> askPanel(sql, true, tables);
            case "halves" -> askHalves(sql, tables);
            case "sites" -> {
                askForTwofold(sql, tables);
                askHard(sql, true, tables);
            }
            case "giants", "ratios" -> askHard(sql, section.equals("giants"), tables);
            case "even" -> askEven(sql, tables);
            default -> throw new IllegalArgumentException(section);
        }
    }

    private void askCase(String sql, boolean isFair, LocalTables tables) {
        Optional<Map<Object, List<Double>>> answer = unlessRefused(() -> byKey(tables.run(sql, RATE, 1)));
        share("cases that are answered wrongly", 0, 0)
                .count(answer.filter(given -> !isUseful(given, sql, NEAR)).isPresent(), sql);
        if (isFair) {
            share("fair cases that are refused", 0, 0).count(answer.isEmpty(), sql);
        }
    }

    private void askIntervals(String sql, LocalTables tables) {
        Map<Object, List<Double>> bounds = byKey(
                tables.run("SELECT k, minitable_low(x), minitable_high(x) FROM (%s) t (k, x)".formatted(sql), RATE, 1));
        bounds.forEach((key, sides) -> {
            double truth = exact.get(sql).get(key).getFirst();
            boolean misses = truth < sides.getFirst() || truth > sides.getLast();
            share("intervals that hold, of " + sql, LEAST_HELD, 1).count(!misses);
            share("intervals that are closed", LEAST_CLOSED, 1).count(!sides.contains(Double.NaN));
        });
    }

    /** A blank cell counts as an interval that is not closed. */
    private void askHalves(String sql, LocalTables tables) {
        String withError = "SELECT k, x, minitable_error(x) FROM (%s) t (k, x)".formatted(sql);
        Map<Object, List<Double>> given = unlessRefused(() -> {
                    try (Answer answer = automatic(tables).answer(withError, true)) {
                        return byKey(tables.rowsOf(answer));
                    }
                })
                .orElse(Map.of());
        exact.get(sql).forEach((key, truth) -> {
            List<Double> cells = given.getOrDefault(key, List.of(Double.NaN));
            boolean isShown = !cells.contains(Double.NaN);
            share("intervals from halves that are closed", LEAST_CLOSED, 1).count(isShown);
            if (isShown) {
                share("intervals from halves that hold", LEAST_HELD, 1)
                        .count(Math.abs(cells.getFirst() - truth.getFirst())
                                <= cells.getLast() * Math.abs(cells.getFirst()));
            }
        });
    }

    private static LocalAutomaticRate automatic(LocalTables tables) {
        return new LocalAutomaticRate(tables, List.of(Rate.parse("1%"), Rate.parse(RATE)));
    }

    private void askForTwofold(String sql, LocalTables tables) {
        unlessRefused(() -> byKey(tables.choosing(sql, RATE))).orElse(Map.of()).forEach((key, figures) -> {
            double times = figures.getFirst() / exact.get(sql).get(key).getFirst();
            if (!figures.getFirst().isNaN()) {
                share("figures that are off twofold, of " + sql, 0, MOST_FIGURES_OFF)
                        .count(times < 0.5 || times > 2);
            }
        });
    }

    private void askHard(String sql, boolean mayBeTotal, LocalTables tables) {
        for (boolean isBest : List.of(false, true)) {
            Optional<?> _ =
                    askAutomatically(sql, isBest, mayBeTotal, "figures that miss their limit, of " + sql, tables);
        }
    }

    /** These keep the hard sections from being passed by refusing their forms. */
    private void askEven(String sql, LocalTables tables) {
        share("forms that are useful at a fixed rate, of " + sql, LEAST_CLOSED, 1)
                .count(unlessRefused(() -> byKey(tables.choosing(sql, RATE)))
                        .filter(given -> isUseful(given, sql, NEAR))
                        .isPresent());
        share("forms that are useful under best", LEAST_USEFUL_UNDER_BEST, 1)
                .count(askAutomatically(sql, true, true, "figures that miss their limit, of " + sql, tables)
                        .filter(given -> isUseful(given, sql, USEFUL_ERROR))
                        .isPresent());
    }

    private void askPanel(String sql, boolean isBest, LocalTables tables) {
        String under = isBest ? " under best" : "";
        Optional<Boolean> isUseful = askAutomatically(
                        sql, isBest, true, "figures that miss their limit" + under, tables)
                .map(given -> isUseful(given, sql, USEFUL_ERROR));
        share("panels that are useful" + under, isBest ? LEAST_USEFUL_UNDER_BEST : LEAST_USEFUL, 1)
                .count(isUseful.orElse(false));
        share("panels that are far off" + under, 0, MOST_FAR_OFF).count(!isUseful.orElse(true), sql);
    }

    /** The answer, unless it is refused. Its figures count for the limit of this name. */
    private Optional<Map<Object, List<Double>>> askAutomatically(
            String sql, boolean isBest, boolean mayBeTotal, String limit, LocalTables tables) {
        return unlessRefused(() -> {
            try (Answer answer = automatic(tables).answer(sql, isBest)) {
                Map<Object, List<Double>> given = byKey(tables.rowsOf(answer));
                Predicate<String> says = start -> answer.notices().stream()
                        .anyMatch(notice -> notice.message().startsWith(start));
                boolean isRough = says.test("no sample meets");
                countFigures(
                        given,
                        sql,
                        isRough && isBest ? ROUGHEST : MAX_ERROR,
                        mayBeTotal && (isRough || says.test("only the leading figures")),
                        share(limit, 0, MOST_FIGURES_OFF));
                return given;
            }
        });
    }

    /**
     * A figure's limit is that share of its own size. With the allowance, it is at least {@code max_error} of its column's least leader. A blank
     * is no figure, but counts as an error where its answer's use is judged.
     */
    private void countFigures(
            Map<Object, List<Double>> given, String sql, double ownLimit, boolean hasAllowance, Share misses) {
        Map<Object, List<Double>> truth = exact.get(sql);
        given.forEach((key, figures) -> {
            for (int column = 0; column < figures.size(); column++) {
                double wanted = truth.containsKey(key) ? truth.get(key).get(column) : 0;
                double limit = Math.max(
                        ownLimit * Math.abs(wanted), hasAllowance ? MAX_ERROR * leastLeader(truth, column) : 0);
                if (!figures.get(column).isNaN()) {
                    misses.count(!(Math.abs(figures.get(column) - wanted) <= limit), sql);
                }
            }
        });
    }

    /** The least of the three largest figures that is a fifth of the first. */
    private static double leastLeader(Map<Object, List<Double>> answer, int column) {
        List<Double> leaders = answer.values().stream()
                .map(figures -> Math.abs(figures.get(column)))
                .sorted(Comparator.reverseOrder())
                .limit(3)
                .toList();
        return leaders.stream()
                .filter(size -> size >= leaders.getFirst() / 5)
                .toList()
                .getLast();
    }

    private boolean isUseful(Map<Object, List<Double>> given, String sql, double mostError) {
        Map<Object, List<Double>> truth = exact.get(sql);
        List<Object> keys = truth.keySet().stream().filter(given::containsKey).toList();
        return keys.size() >= USEFUL_ROWS * truth.size()
                && IntStream.range(0, truth.get(keys.getFirst()).size()).allMatch(column -> {
                    double[] errors = keys.stream()
                            .mapToDouble(key -> error(
                                    given.get(key).get(column), truth.get(key).get(column)))
                            .sorted()
                            .toArray();
                    return errors[errors.length / 2] <= mostError;
                });
    }

    private static double error(double given, double truth) {
        return Double.compare(given, truth) == 0 ? 0 : Math.abs(given / truth - 1);
    }

    private Share share(String name, double least, double most) {
        return shares.computeIfAbsent(name, _ -> new Share(least, most));
    }

    private static <T> Optional<T> unlessRefused(Supplier<T> answer) {
        try {
            return Optional.of(answer.get());
        } catch (MinitableException failure) {
            boolean isRefusal = failure.is(SqlState.FEATURE_NOT_SUPPORTED)
                    && String.valueOf(failure.hint()).contains("minitable.sample");
            boolean lacksSample = failure.is(SqlState.NOT_IN_PREREQUISITE_STATE);
            if (!isRefusal && !lacksSample) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** A NULL figure becomes NaN. */
    private static Map<Object, List<Double>> byKey(List<List<@Nullable Object>> rows) {
        Map<Object, List<Double>> answer = new HashMap<>();
        for (List<@Nullable Object> row : rows) {
            int keys = row.size() == 1 ? 0 : 1;
            answer.put(
                    keys == 0 ? answer.size() : requireNonNull(row.getFirst()),
                    row.stream()
                            .skip(keys)
                            .map(cell -> cell instanceof Number figure ? figure.doubleValue() : Double.NaN)
                            .toList());
        }
        return answer;
    }

    private static List<String> questions(String section) {
        try {
            String text = Splitter.on("\n\n")
                    .splitToStream(Resources.toString(Resources.getResource(EstimatesGate.class, "gate.sql"), UTF_8))
                    .filter(part -> part.startsWith("-- " + section + ":"))
                    .findFirst()
                    .orElseThrow();
            return Splitter.on(';')
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToStream(text.replaceAll("--.*", ""))
                    .flatMap(sql -> Stream.of("pages", "bare")
                            .map(table -> sql.replace("{pages}", table))
                            .distinct())
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
