package io.minitable.vector.scan;

import static io.minitable.sql.function.Scalars.call;
import static io.minitable.vector.scan.RandomTable.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.vector.block.ShardView;
import io.minitable.vector.heap.Claimant;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded random fragments give what DuckDB gives. {@code -Dscan.seeds=N} runs more of them. */
class SameAsDuckDbTest {
    private Twin twin;
    private Random random;
    private RandomTable table;
    private RandomScalars scalars;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("scan.seeds", 2));
    }

    @BeforeEach
    void open(@TempDir Path folder) {
        twin = new Twin(folder);
    }

    @AfterEach
    void close() {
        twin.close();
    }

    private void fill(int seed, int maxWildness) {
        random = new Random(seed);
        table = new RandomTable(random, maxWildness);
        scalars = new RandomScalars(random, table);
        for (int rowCount : List.of(4200, 1, 64, 700, 130)) {
            table.insert(rowCount);
        }
        table.churn(100);
        table.shard.renewDictionaries();
        table.churn(100);
        twin.load(table.shard.view());
    }

    private <T> List<T> some(int most, Supplier<T> maker) {
        return Stream.generate(maker).limit(random.nextInt(most + 1)).toList();
    }

    private static Fragment grouped(List<Scalar> filter, List<Scalar> keys, List<PartialAggregate> aggregates) {
        return new Fragment(filter, List.of(), keys, true, aggregates, List.of(), null);
    }

    private Fragment anyGroups() {
        return grouped(
                some(2, () -> scalars.condition(2)),
                some(3, scalars::harmless),
                Trees.append(some(4, scalars::aggregate), scalars.aggregate()));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void conditionsKeepTheSameRows(int seed) {
        fill(seed, RandomTable.WILDEST);
        for (int i = 0; i < 150; i++) {
            List<Scalar> filter = Trees.append(some(1, () -> scalars.condition(1)), scalars.condition(2));

            twin.check(
                    new Fragment(
                            filter,
                            List.of(),
                            List.of(column("id"), scalars.anyColumn()),
                            false,
                            List.of(),
                            List.of(),
                            null),
                    false);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void expressionsHaveTheSameValuesOrFailAlike(int seed) {
        fill(seed, RandomTable.WILDEST);
        int answered = 0;
        int failed = 0;
        for (int i = 0; i < 200; i++) {
            Scalar tame = call("<=", column("wildness"), new Constant((short) random.nextInt(3), SqlType.SMALLINT));
            Fragment fragment = grouped(List.of(tame), List.of(column("id"), scalars.any()), List.of());
            List<List<Object>> actual;
            try {
                actual = twin.actual(fragment, false);
            } catch (Unsupported tooWide) {
                assertThat(tooWide.reason()).isEqualTo("wide numeric");
                continue;
            } catch (MinitableException failure) {
                // Rows may fail in different ways, and either may be met first.
                assertThat(failure.state().code()).isIn("22003", "22012");
                assertThat(catchThrowableOfType(MinitableException.class, () -> twin.expected(fragment)))
                        .as("%s of %s", failure, fragment)
                        .isNotNull();
                failed++;
                continue;
            }
            Twin.assertSame(fragment, actual, twin.expected(fragment));
            answered++;
        }
        assertThat(answered).isGreaterThan(100);
        assertThat(failed).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupsAreTheSame(int seed) {
        fill(seed, RandomTable.WILDEST);
        for (int i = 0; i < 80; i++) {
            twin.check(withoutHugeFloats(anyGroups()), false);
        }
    }

    /** Where 1e300 and its opposite meet, a sum depends on the order of the rows. NaN and the infinities stay. */
    private static Fragment withoutHugeFloats(Fragment fragment) {
        return fragment.withAggregates(fragment.aggregates().stream()
                .map(aggregate -> {
                    if (aggregate.function() != PartialAggregate.Function.SUM
                            || !aggregate.type().equals(SqlType.DOUBLE)) {
                        return aggregate;
                    }
                    Scalar size = call("abs", Scalars.cast(aggregate.arguments().getFirst(), SqlType.DOUBLE));
                    Scalar moderate = call(
                            "or",
                            call("<", size, new Constant(1e30, SqlType.DOUBLE)),
                            call(">", size, new Constant(1e301, SqlType.DOUBLE)));
                    return new PartialAggregate(aggregate.function(), aggregate.arguments(), moderate);
                })
                .toList());
    }

    private Fragment.Top top(List<Variable> ranked, List<Variable> tieBreakers, List<Variable> partitions) {
        List<SortKey> order = Stream.concat(
                        some(2, () -> ranked.get(random.nextInt(ranked.size()))).stream(), tieBreakers.stream())
                .map(key -> new SortKey(key, random.nextBoolean(), random.nextBoolean()))
                .toList();
        return new Fragment.Top(
                some(1, () -> partitions.get(random.nextInt(partitions.size()))),
                order,
                scalars.oneOf(0, 1, 1, 7, 300, 100_000));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theFirstRowsAreTheSame(int seed) {
        fill(seed, RandomTable.WILDEST);
        for (int i = 0; i < 80; i++) {
            List<Scalar> outputs = List.of(column("id"), scalars.anyColumn(), scalars.anyColumn(), scalars.anyColumn());
            var rows = new Fragment(
                    some(1, () -> scalars.condition(1)), List.of(), outputs, false, List.of(), List.of(), null);
            twin.check(rows.withTop(top(rows.results(), rows.results().subList(0, 1), rows.results())), false);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theLeadingGroupsAreTheSame(int seed) {
        fill(seed, 1);
        for (int i = 0; i < 60; i++) {
            Fragment groups = grouped(
                    some(1, () -> scalars.condition(1)),
                    List.of(scalars.harmless(), scalars.anyColumn()),
                    List.of(
                            new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null),
                            new PartialAggregate(PartialAggregate.Function.SUM, List.of(column("price")), null),
                            new PartialAggregate(PartialAggregate.Function.MAX, List.of(scalars.anyColumn()), null)));
            List<Variable> results = groups.results();
            List<Scalar> having =
                    some(1, () -> call(">", results.get(2), new Constant(random.nextLong(4), SqlType.BIGINT)));
            twin.check(
                    groups.withHaving(having).withTop(top(results, results.subList(0, 2), results.subList(0, 2))),
                    false);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupsThatAreNamedByTheirStringsAreTheSame(int seed) {
        fill(seed, 1);
        for (int i = 0; i < 20; i++) {
            Variable key = column(scalars.oneOf("coded", "plain", "bytes"));
            Fragment groups = grouped(List.of(), List.of(key), List.of(scalars.aggregate()));
            Scalar named = call("in", groups.results().getFirst(), scalars.constantFor(key), scalars.constantFor(key));
            twin.check(groups.withHaving(List.of(random.nextBoolean() ? named : call("not", named))), false);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void keptGroupsFollowChangesAndMovingWindows(int seed) {
        fill(seed, seed % 2 == 0 ? 1 : RandomTable.WILDEST);
        List<Fragment> panels = Stream.generate(this::anyGroups)
                .limit(16)
                .map(SameAsDuckDbTest::withoutHugeFloats)
                .toList();
        int reuses = 0;
        for (int round = 0; round < 8; round++) {
            Instant from = RandomTable.START.plus(Duration.ofDays(9)).plusSeconds(random.nextInt(100_000));
            List<Scalar> window = List.of(
                    call(">=", column("at"), new Constant(from, SqlType.TIMESTAMPTZ)),
                    call("<", column("at"), new Constant(from.plus(Duration.ofDays(40)), SqlType.TIMESTAMPTZ)));
            for (int i = 0; i < panels.size(); i++) {
                Fragment panel = panels.get(i);
                List<Scalar> filter = Stream.concat(i % 3 == 0 ? Stream.of() : window.stream(), panel.filter().stream())
                        .toList();
                twin.check(grouped(filter, panel.outputs(), panel.aggregates()), true);
                reuses += twin.reused() ? 1 : 0;
            }
            table.churn(scalars.oneOf(2, 30));
            // A gateway that lags asks for an earlier watermark.
            long at = table.shard.now() - scalars.oneOf(0, 0, 1, 5);
            twin.load(table.shard.view(new ShardView.Scope(KeyRange.ALL, HashBand.ALL.last(), at)));
        }
        assertThat(reuses).isGreaterThan(30);
    }

    /** With this many long blocks, windows are found by indexes, and the tables outgrow the processor's caches. */
    @ParameterizedTest
    @MethodSource("seeds")
    void windowsOnManyBlocksOfUnorderedTimesAreTheSame(int seed) {
        fill(seed, seed % 2 == 0 ? 1 : RandomTable.WILDEST);
        IntStream.range(0, 9).forEach(_ -> table.insert(4200));
        twin.load(table.shard.view());
        for (int i = 0; i < 25; i++) {
            Variable time = column(scalars.oneOf("at", "local", "day"));
            List<Scalar> window = List.of(
                    call(">=", time, scalars.constantFor(time)),
                    call(scalars.oneOf("<", "<=", ">"), time, scalars.constantFor(time)));
            var counts = new PartialAggregate(
                    PartialAggregate.Function.VALUE_COUNTS,
                    List.of(column(scalars.oneOf("id", "whole", "plain", "day"))),
                    null);
            twin.check(
                    withoutHugeFloats(grouped(
                            window,
                            List.of(column(scalars.oneOf("id", "flag", "coded"))),
                            List.of(counts, scalars.aggregate()))),
                    false);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void smallGroupsThatLoseTheirExtremesAreMadeAnew(int seed) {
        fill(seed, 1);
        List<Fragment> panels = Stream.of(List.of("coded"), List.of("day"), List.of("plain", "flag"), List.of("small"))
                .map(keys -> grouped(
                        keys.stream()
                                .map(key -> call("not", call("is null", column(key))))
                                .limit(seed % 2 == 0 ? 2 : 0)
                                .toList(),
                        keys.stream().<Scalar>map(RandomTable::column).toList(),
                        List.of(
                                new PartialAggregate(PartialAggregate.Function.MAX, List.of(column("id")), null),
                                new PartialAggregate(PartialAggregate.Function.MIN, List.of(column("bytes")), null),
                                new PartialAggregate(PartialAggregate.Function.MIN, List.of(column("huge")), null),
                                new PartialAggregate(
                                        PartialAggregate.Function.VALUE_COUNTS, List.of(column("whole")), null),
                                scalars.aggregate())))
                .toList();
        int reuses = 0;
        for (int round = 0; round < 8; round++) {
            for (Fragment panel : panels) {
                twin.check(panel, true);
                reuses += twin.reused() ? 1 : 0;
            }
            table.churn(15);
            twin.load(table.shard.view());
        }
        assertThat(reuses).isGreaterThan(seed % 2 == 0 ? 14 : 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRefusalOfMemoryAtAnyClaimSpoilsNoKeptResult(int seed) {
        fill(seed, 0);
        int refusals = 0;
        for (int i = 0; i < 40; i++) {
            Fragment fragment = anyGroups();
            twin.check(fragment, true);
            table.churn(100);
            twin.load(table.shard.view());
            var claimsLeft = new AtomicInteger(random.nextInt(1 << random.nextInt(6)));
            Throwable failure = catchThrowable(() -> Claimant.runIn(
                    (_, _, _) -> claimsLeft.getAndDecrement() > 0,
                    () -> twin.actual(fragment, true),
                    MemoryBudget::exhausted));
            assertThat(failure != null).isEqualTo(claimsLeft.get() < 0);
            refusals += failure == null ? 0 : 1;

            twin.check(fragment, true);
        }
        assertThat(refusals).isPositive();
    }
}
