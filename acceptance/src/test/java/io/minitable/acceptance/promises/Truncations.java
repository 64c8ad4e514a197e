package io.minitable.acceptance.promises;

import io.minitable.acceptance.TestCluster;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A second table, whose rows are each inserted once and removed only by {@code TRUNCATE}, with its record. */
final class Truncations {
    static final String CREATE = "CREATE TABLE scratch (id bigint PRIMARY KEY)";

    private final Map<Long, Insert> inserts = new ConcurrentHashMap<>();
    private final Queue<Span> truncations = new ConcurrentLinkedQueue<>();
    private final Queue<Read> reads = new ConcurrentLinkedQueue<>();
    private final Timeline timeline = new Timeline();

    private record Insert(long timestamp, Span span) {}

    /** A read of the source has no watermark, and 0 stands for that. */
    private record Read(Set<Long> ids, long watermark, Span span) {
        boolean follows(Insert insert) {
            return watermark == 0 ? insert.span.precedes(span) : insert.timestamp <= watermark;
        }
    }

    final class User extends SqlClient {
        User(TestCluster cluster, Evidence evidence, Random random) {
            super(cluster, evidence, random);
        }

        @Override
        void act(Statement statement) throws SQLException {
            int choice = random.nextInt(100);
            if (choice == 0) {
                truncate(statement);
            } else if (choice < 60) {
                insert(statement);
            } else {
                read(statement, random.nextBoolean());
            }
        }

        private void truncate(Statement statement) throws SQLException {
            long start = Span.now();
            try {
                statement.execute("TRUNCATE scratch");
                truncations.add(Span.since(start));
                evidence.count("truncations");
            } catch (SQLException error) {
                if (isUnknown(error)) {
                    truncations.add(Span.since(start).withoutEnd());
                }
                throw error;
            }
        }

        private void insert(Statement statement) throws SQLException {
            long id = evidence.newTag();
            long start = Span.now();
            ResultSet result = statement.executeQuery("INSERT INTO scratch VALUES (" + id + ") RETURNING _commit_ts");
            result.next();
            Insert insert = new Insert(result.getLong(1), Span.since(start));
            inserts.put(id, insert);
            timeline.acknowledged(insert.timestamp, insert.span);
        }

        private void read(Statement statement, boolean sampled) throws SQLException {
            long start = Span.now();
            ResultSet result =
                    statement.executeQuery("SELECT id FROM scratch" + (sampled ? " TABLESAMPLE BERNOULLI (100)" : ""));
            Span span = Span.since(start);
            Set<Long> ids = new HashSet<>();
            while (result.next()) {
                ids.add(result.getLong(1));
            }
            long watermark = 0;
            if (sampled) {
                Stamp stamp = Stamp.of(statement, 100, false, span);
                timeline.add(stamp);
                watermark = stamp.watermark();
            }
            reads.add(new Read(ids, watermark, span));
            evidence.count("reads of the truncated table");
        }
    }

    List<String> findBreaks() {
        List<String> breaks = new ArrayList<>(timeline.findBreaks());
        for (Read read : reads) {
            inserts.entrySet().stream()
                    .filter(insert -> read.ids.contains(insert.getKey())
                            ? !mayShow(read, insert.getValue())
                            : mustShow(read, insert.getValue()))
                    .findAny()
                    .ifPresent(insert -> breaks.add("%s is wrong about %s".formatted(read, insert)));
        }
        return breaks;
    }

    private boolean mayShow(Read read, Insert insert) {
        return (read.watermark == 0 || insert.timestamp <= read.watermark)
                && truncations.stream().noneMatch(span -> insert.span.precedes(span) && span.precedes(read.span));
    }

    private boolean mustShow(Read read, Insert insert) {
        return read.follows(insert)
                && truncations.stream().allMatch(span -> span.precedes(insert.span) || read.span.precedes(span));
    }
}
