package io.minitable.sample.query;

import static io.minitable.sample.query.SourceModel.SECOND;

import io.minitable.engine.RowBatches;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialAggregate.Function;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Partial queries over the table of {@link SourceModel}. */
final class Panels {
    static final PartialQuery LISTING = PartialQuery.newBuilder()
            .addAllOutputs(List.of("c0", "c1", "c2", "c3", "c4", "c5", "_commit_ts"))
            .build();
    static final PartialQuery TOTALS_BY_LANGUAGE = grouped("c0")
            .addAggregates(aggregate(Function.COUNT, ""))
            .addAggregates(aggregate(Function.COUNT, "c2"))
            .addAggregates(aggregate(Function.SUM, "c2").setFilter("c2 > 900"))
            .addAggregates(aggregate(Function.SUM, "c5"))
            .build();
    static final int COUNT = 18;

    private Panels() {}

    static PartialQuery.Builder grouped(String... groups) {
        return PartialQuery.newBuilder().setAggregated(true).addAllOutputs(List.of(groups));
    }

    static PartialAggregate.Builder aggregate(Function function, String argument) {
        return PartialAggregate.newBuilder().setFunction(function).setArgument(argument);
    }

    static Leaders.Builder leaders(int column, int count) {
        return Leaders.newBuilder().setColumn(column).setCount(count);
    }

    /** A panel as a dashboard would send it at {@code now}. Windows mostly move with the time, and sometimes jump. */
    static PartialQuery panel(int number, long now, int columnCount, Random random) {
        long end = now / SECOND * SECOND + SECOND * (random.nextInt(10) == 0 ? random.nextInt(4000) - 2000 : 0);
        var window = TimeWindow.newBuilder().setExpression("c3").setFromMicros(end - 600 * SECOND);
        return switch (number) {
            case 0 -> LISTING;
            case 1 -> TOTALS_BY_LANGUAGE;
            case 2 -> TOTALS_BY_LANGUAGE.toBuilder().setWindow(window).build();
            case 3 ->
                TOTALS_BY_LANGUAGE.toBuilder()
                        .setOutputs(0, "date_trunc('minute', c3)")
                        .setWindow(window.setToMicros(end))
                        .build();
            case 4 ->
                grouped()
                        .addAggregates(aggregate(Function.COUNT, ""))
                        .addAggregates(aggregate(Function.SUM, "c" + (columnCount - 1)))
                        .setFilter("c0 = 'l1' AND c2 < 100")
                        .setWindow(window.setExpression("_commit_ts")
                                .setBigint(true)
                                .setToMicros(end))
                        .build();
            case 5 ->
                grouped("c0")
                        .addAggregates(aggregate(Function.MIN, "c2"))
                        .addAggregates(aggregate(Function.MAX, "c1").setFilter("c5 > 0"))
                        .setWindow(window.setToMicros(end))
                        .build();
            case 6 -> grouped("c0").addAggregates(aggregate(Function.SUM, "c4")).build();
            // Fails exactly when a row in scope has no bytes.
            case 7 ->
                grouped()
                        .addAggregates(aggregate(Function.COUNT, ""))
                        .setFilter("CAST(CASE WHEN c2 = 0 THEN 'none' ELSE '1' END AS INTEGER) = 1")
                        .build();
            case 8 ->
                grouped("c2 % 10")
                        .addAggregates(aggregate(Function.SUM, "1000 // c2"))
                        .setWindow(window.clearFromMicros().setToMicros(end))
                        .setFinish("SELECT * FROM partial ORDER BY p1 DESC, p0 LIMIT " + (1 + random.nextInt(4)))
                        .build();
            case 9 ->
                grouped().addAggregates(aggregate(Function.MAX, "_commit_ts")).build();
            case 10 ->
                TOTALS_BY_LANGUAGE.toBuilder()
                        .addOutputs("c2 % 20")
                        .addAggregates(aggregate(Function.MAX, "_commit_ts"))
                        .addAggregates(aggregate(Function.SUM, "c5::DOUBLE + 200"))
                        .build();
            case 11 -> grouped("c0", "c2 > 500").build();
            // No two totals are equal, so the leaders are certain.
            case 12 ->
                grouped("c1")
                        .addAggregates(aggregate(Function.SUM, "coalesce(c2, -5) * 1000 + c1[3:5]::INT"))
                        .setWindow(window)
                        .setLeaders(leaders(1, 1 + random.nextInt(60)))
                        .build();
            case 13 -> {
                int count = random.nextInt(6);
                int column = 1 + random.nextInt(2);
                yield grouped("c2 % 30")
                        .addAggregates(aggregate(Function.COUNT, ""))
                        .addAggregates(aggregate(Function.SUM, "c5"))
                        .setFinishNeeds(leaders(column, count))
                        .setFinish("FROM partial ORDER BY p%d DESC NULLS %s, p0 LIMIT %d"
                                .formatted(column, random.nextBoolean() ? "FIRST" : "LAST", count))
                        .build();
            }
            case 14 ->
                TOTALS_BY_LANGUAGE.toBuilder()
                        .addOutputs("c2 % 3")
                        .setOnlyGroups(RowBatches.of(
                                List.of("VARCHAR", "INTEGER"),
                                Stream.generate(() -> new Object[] {
                                            random.nextInt(4) == 0 ? null : "l" + random.nextInt(5),
                                            random.nextInt(4) == 0 ? null : random.nextInt(3)
                                        })
                                        .limit(random.nextInt(8))
                                        .toList()))
                        .build();
            // So short that no row is in all the windows within reach.
            case 15 ->
                TOTALS_BY_LANGUAGE.toBuilder()
                        .addAggregates(aggregate(Function.SUM, "c4").setFilter("c4 < 1e16"))
                        .setFilter("c0 = 'l1' OR c2 > 300")
                        .setWindow(window.setFromMicros(end - random.nextInt(40) * SECOND)
                                .setToMicros(end))
                        .build();
            case 16 ->
                TOTALS_BY_LANGUAGE.toBuilder()
                        .setWindow(window.setExpression("CASE c0 WHEN 'l1' THEN TIMESTAMP 'infinity'"
                                + " WHEN 'l2' THEN TIMESTAMP '-infinity' ELSE c3 END"))
                        .build();
            // Which of equal totals lead is open, so only the totals are compared.
            default ->
                grouped("c2 % 30")
                        .addAggregates(aggregate(Function.SUM, "c5").setFilter("c0 <> 'l1'"))
                        .setLeaders(leaders(1, 1 + random.nextInt(30)))
                        .setFinish("SELECT * EXCLUDE (p0) FROM partial")
                        .build();
        };
    }
}
