package io.minitable.query.fetch;

import io.minitable.core.KeyRange;
import io.minitable.core.Rate;
import io.minitable.planner.Read;
import io.minitable.protocol.Baseline;
import io.minitable.protocol.Subscription;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells whether a table's sample of 100% has changed, as every panel that joins the table must know.
 *
 * <p>It asks for the difference from the watermark to itself. That is empty, but has the digest of the rows' commit timestamps. So any
 * replica answers without a scan, and the gateway keeps no result for which those panels would have to take turns.
 */
public final class SampleVersions {
    /** For the shards that send rows instead. Every write that stays raises the sum, unless deletes lower the count. */
    private static final Fragment COMMITS = new Fragment(
            List.of(),
            List.of(),
            List.of(),
            true,
            List.of(
                    new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null),
                    new PartialAggregate(PartialAggregate.Function.SUM, List.of(Columns.COMMIT_TIMESTAMP), null)),
            List.of(),
            null);

    private SampleVersions() {}

    /** While two answers are equal, so are the rows. */
    public static Object of(Table.Stored table, Shards shards) {
        var read =
                new Read.Partial("version", table, Rate.WHOLE, List.of(KeyRange.ALL), COMMITS, Read.Enough.ALL, null);
        Subscription wanted = Subscription.newBuilder()
                .setMaxGroups(1)
                .setIsSigned(true)
                .setWantsDigests(true)
                .setBaseline(Baseline.newBuilder().setWatermark(shards.watermark()))
                .build();
        List<Object> version = new ArrayList<>();
        try (Feed feed = shards.askAll(read, wanted)) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                if (chunk instanceof Feed.Chunk.Encoded encoded
                        && encoded.batch().hasChanges()) {
                    version.add(encoded.batch().getChanges().getDigest());
                } else {
                    chunk.rows().forEach(row -> version.add(Arrays.asList(row)));
                }
            }
        }
        return version;
    }
}
