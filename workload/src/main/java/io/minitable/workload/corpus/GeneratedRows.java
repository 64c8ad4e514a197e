package io.minitable.workload.corpus;

import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.core.KeyRange;
import io.minitable.workload.servers.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Has the cluster generate a table's rows into a scratch table, which gives them the columns' own types. */
public record GeneratedRows(Connection connection, MinitableClient client, Corpus.Table table, long largeRows) {
    /** The rows of these many numbers from each of the first ones, in order of key. */
    public List<Row> numbered(List<Long> firstNumbers, long count) throws SQLException {
        String scratch = "scratch_" + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        Sql.execute(connection, table.create(scratch));
        try {
            for (long first : firstNumbers) {
                Sql.execute(connection, table.insert(scratch, first, first + count - 1, largeRows));
            }
            return client.table(scratch).scan(KeyRange.ALL).toList();
        } finally {
            Sql.execute(connection, "DROP TABLE " + scratch);
        }
    }
}
