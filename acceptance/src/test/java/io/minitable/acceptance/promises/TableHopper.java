package io.minitable.acceptance.promises;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;

/** Reads either table's sample, or both at once, and requires that its connection's watermarks never go back. */
final class TableHopper extends SqlClient {
    private static final String LEDGER = "(SELECT count(*) FROM ledger TABLESAMPLE BERNOULLI (10))";
    private static final String SCRATCH = "(SELECT count(*) FROM scratch TABLESAMPLE BERNOULLI (10))";
    private static final List<String> READS = List.of(LEDGER, SCRATCH, LEDGER + ", " + SCRATCH);

    private long highest;

    TableHopper(TestCluster cluster, Evidence evidence, Random random) {
        super(cluster, evidence, random);
    }

    @Override
    void connected() {
        highest = 0;
    }

    @Override
    void act(Statement statement) throws SQLException {
        long start = Span.now();
        statement.execute("SELECT " + READS.get(random.nextInt(READS.size())));
        Stamp stamp = Stamp.of(statement, 10, false, Span.since(start));
        evidence.require(stamp.watermark() >= highest, stamp + " followed " + highest + " on one connection");
        highest = stamp.watermark();
        evidence.count("reads across tables");
    }
}
