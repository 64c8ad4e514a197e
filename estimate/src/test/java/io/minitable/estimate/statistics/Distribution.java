package io.minitable.estimate.statistics;

import static java.lang.Math.exp;
import static java.lang.Math.floor;
import static java.lang.Math.pow;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A kind of column. */
record Distribution(String name, ToDoubleFunction<RandomGenerator> values) {
    static final Distribution UNIFORM = new Distribution("uniform", RandomGenerator::nextDouble);
    static final Distribution LOGNORMAL = new Distribution("lognormal σ=2", random -> exp(2 * random.nextGaussian()));

    /** Amounts that were looked at while the formulas were made. */
    static final List<Distribution> SEEN = List.of(
            UNIFORM,
            LOGNORMAL,
            new Distribution("exponential", RandomGenerator::nextExponential),
            new Distribution("normal, both signs", random -> random.nextGaussian(0.5, 1)),
            new Distribution("lognormal σ=1", random -> exp(random.nextGaussian())),
            new Distribution("lognormal σ=3", random -> exp(3 * random.nextGaussian())),
            new Distribution("Weibull k=0.3", random -> pow(random.nextExponential(), 1 / 0.3)),
            new Distribution("Pareto α=1.5", random -> pareto(random, 1.5)),
            new Distribution("Pareto α=1.3", random -> pareto(random, 1.3)),
            new Distribution("two humps", random -> random.nextGaussian(random.nextInt(5) == 0 ? 100 : 10, 2)),
            new Distribution("flag, 99.5% set", random -> random.nextInt(200) == 0 ? 0 : 1),
            new Distribution(
                    "1 row in 500 is 100 times larger", random -> random.nextExponential() * rarely(random, 500, 100)),
            new Distribution("Pareto α=1.1", random -> pareto(random, 1.1)),
            new Distribution("triangular", random -> random.nextDouble() + random.nextDouble()),
            new Distribution("chi-squared", random -> pow(random.nextGaussian(), 2)),
            new Distribution("product of normals", random -> 0.7 + random.nextGaussian() * random.nextGaussian()),
            new Distribution("flag, 3% set", random -> random.nextInt(100) < 3 ? 1 : 0),
            new Distribution("five prices", random -> pow(2.5, floor(5 * pow(random.nextDouble(), 2)))),
            new Distribution(
                    "sales, 8% refunds", random -> (random.nextInt(100) < 8 ? -1 : 1) * exp(random.nextGaussian(3, 1))),
            new Distribution("page sizes, three kinds", random -> switch (random.nextInt(20)) {
                case 0, 1 -> 0;
                case 2 -> exp(random.nextGaussian(12, 1.2));
                default -> exp(random.nextGaussian(10, 0.8));
            }),
            new Distribution("inverse gamma", random -> 1 / (random.nextExponential() + random.nextExponential())),
            new Distribution("Burr, tail 1.6", random -> Math.sqrt(pareto(random, 0.8) - 1)),
            new Distribution("Fréchet, tail 1.4", random -> pow(random.nextExponential(), -1 / 1.4)),
            new Distribution("link counts, tail 1.35", random -> floor(pareto(random, 1.35))),
            new Distribution("Pareto α=1.15", random -> pareto(random, 1.15)),
            new Distribution(
                    "latencies, 2% time out",
                    random -> random.nextInt(50) == 0 ? 1000 : exp(random.nextGaussian(4, 0.6))));

    /** Amounts that were written down before the last change to the formulas, and measured only after it. */
    static final List<Distribution> HELD_OUT = List.of(
            new Distribution("ratings, 1 to 5", random -> 1 + floor(5 * Math.sqrt(random.nextDouble()))),
            new Distribution("percentages, capped at 100", random -> Math.min(100, exp(random.nextGaussian(4, 0.5)))),
            new Distribution(
                    "three waits in a row",
                    random -> random.nextExponential() + random.nextExponential() + random.nextExponential()),
            new Distribution(
                    "95% zeros, the rest lognormal",
                    random -> random.nextInt(20) == 0 ? exp(1.5 * random.nextGaussian()) : 0),
            new Distribution("lognormal σ=2.5", random -> exp(2.5 * random.nextGaussian())),
            new Distribution(
                    "Student's t, 2 degrees",
                    random -> 1 + random.nextGaussian() / Math.sqrt(random.nextExponential())),
            new Distribution("log-logistic, tail 1.2", random -> pow(pareto(random, 1) - 1, 1 / 1.2)),
            new Distribution("Pareto α=1.05", random -> pareto(random, 1.05)),
            new Distribution(
                    "1 row in 200 is 40 times larger",
                    random -> exp(0.5 * random.nextGaussian()) * rarely(random, 200, 40)),
            new Distribution(
                    "1 row in 5,000 is 2,000 times larger",
                    random -> random.nextDouble() * rarely(random, 5_000, 2_000)),
            new Distribution(
                    "1 row in 400 is a large refund", random -> random.nextExponential() * rarely(random, 400, -150)),
            new Distribution(
                    "latencies, 0.3% hang",
                    random -> random.nextInt(1_000) < 3 ? 30_000 : exp(random.nextGaussian(4.5, 0.7))),
            new Distribution(
                    "two giants in the million",
                    random -> exp(0.5 * random.nextGaussian()) * rarely(random, 500_000, 2_000)));

    /** Amounts that were written down with the tablets' tails, and to which nothing was fitted. */
    static final List<Distribution> FRESH = List.of(
            new Distribution(
                    "1 row in 50,000 is 100,000 times larger",
                    random -> random.nextExponential() * rarely(random, 50_000, 100_000)),
            new Distribution(
                    "two kinds of outlier",
                    random -> random.nextDouble(1, 2) * rarely(random, 300, 30) * rarely(random, 20_000, 8_000)),
            new Distribution("Pareto α=0.8", random -> pareto(random, 0.8)),
            new Distribution("Cauchy around 20", random -> 20 + random.nextGaussian() / random.nextGaussian(0, 1)),
            new Distribution(
                    "prices, 1 in 2,000 a placeholder",
                    random -> random.nextInt(2_000) == 0 ? 999_999 : floor(exp(random.nextGaussian(5, 0.8)))),
            new Distribution(
                    "ratings, 1 in 10,000 mistyped", random -> (1 + random.nextInt(5)) * rarely(random, 10_000, 1_111)),
            new Distribution("gamma, shape 0.2", random -> random.nextExponential() * pow(random.nextDouble(), 5)));

    /** Values to be counted. The last four were held out like the amounts above. */
    static final List<Distribution> LABELS = List.of(
            new Distribution("200 countries", random -> floor(pow(200, random.nextDouble()))),
            new Distribution("20 rows a value", random -> random.nextInt(Population.ROWS / 20)),
            new Distribution("Zipf over 200,000", random -> floor(pow(200_000, random.nextDouble()))),
            new Distribution("users, normal activity", random -> floor(20_000 * random.nextGaussian())),
            new Distribution("hosts, Pareto ranks", random -> floor(50 * pareto(random, 0.4))),
            new Distribution(
                    "a tenth unique", random -> random.nextInt(10) == 0 ? random.nextLong() : random.nextInt(500)),
            new Distribution("all unique", RandomGenerator::nextLong),
            new Distribution("3 rows a value", random -> random.nextInt(Population.ROWS / 3)),
            new Distribution(
                    "5 or 500 rows a value",
                    random -> random.nextBoolean() ? random.nextInt(100_000) : -random.nextInt(1_000)),
            new Distribution("Zipf over 5,000", random -> floor(pow(5_000, random.nextDouble()))),
            new Distribution(
                    "half unique, half in tens",
                    random -> random.nextBoolean() ? random.nextLong() : random.nextInt(50_000)));

    static Distribution named(String name) {
        return Stream.concat(SEEN.stream(), HELD_OUT.stream())
                .filter(known -> known.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static double rarely(RandomGenerator random, int oneIn, double factor) {
        return random.nextInt(oneIn) == 0 ? factor : 1;
    }

    private static double pareto(RandomGenerator random, double tail) {
        return exp(random.nextExponential() / tail);
    }

    Population population() {
        return new Population(name.hashCode(), values);
    }

    List<Population> otherPopulations(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new Population(name.hashCode() + number, values))
                .toList();
    }

    @Override
    public String toString() {
        return name;
    }
}
