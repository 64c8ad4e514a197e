package io.minitable.sql.statistics;

import static java.lang.Math.exp;
import static java.lang.Math.floor;
import static java.lang.Math.pow;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * A kind of column.
 *
 * @param leastCoverage what its sums and averages must have. One under the target's 93% records a known miss.
 */
record Distribution(String name, double leastCoverage, ToDoubleFunction<RandomGenerator> values) {
    static final Distribution UNIFORM = new Distribution("uniform", RandomGenerator::nextDouble);
    static final Distribution LOGNORMAL = new Distribution("lognormal σ=2", random -> exp(2 * random.nextGaussian()));

    /** Some of those to which the weights in {@link Moments} were fitted. */
    static final List<Distribution> FITTED = List.of(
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
                    "1 row in 500 is 100 times larger",
                    0.78,
                    random -> random.nextExponential() * (random.nextInt(500) == 0 ? 100 : 1)));

    /** Written down after the fit, which they did not change. */
    static final List<Distribution> FRESH = List.of(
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
            new Distribution("Pareto α=1.15", 0.91, random -> pareto(random, 1.15)),
            new Distribution(
                    "latencies, 2% time out",
                    0.91, random -> random.nextInt(50) == 0 ? 1000 : exp(random.nextGaussian(4, 0.6))));

    /** Values to be counted, to which the estimator of distinct counts was not fitted. */
    static final List<Distribution> LABELS = List.of(
            new Distribution("200 countries", random -> floor(pow(200, random.nextDouble()))),
            new Distribution("20 rows a value", random -> random.nextInt(Population.ROWS / 20)),
            new Distribution("Zipf over 200,000", random -> floor(pow(200_000, random.nextDouble()))),
            new Distribution("users, normal activity", random -> floor(20_000 * random.nextGaussian())),
            new Distribution("hosts, Pareto ranks", random -> floor(50 * pareto(random, 0.4))),
            new Distribution(
                    "a tenth unique", random -> random.nextInt(10) == 0 ? random.nextLong() : random.nextInt(500)),
            new Distribution("all unique", RandomGenerator::nextLong));

    Distribution(String name, ToDoubleFunction<RandomGenerator> values) {
        this(name, 0.93, values);
    }

    private static double pareto(RandomGenerator random, double tail) {
        return exp(random.nextExponential() / tail);
    }

    Population population() {
        return new Population(name.hashCode(), 5_813, values);
    }

    @Override
    public String toString() {
        return name;
    }
}
