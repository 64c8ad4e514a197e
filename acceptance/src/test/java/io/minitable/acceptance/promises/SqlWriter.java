package io.minitable.acceptance.promises;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.promises.Ledger.Row;
import io.minitable.acceptance.promises.Write.Kind;
import io.minitable.acceptance.promises.Write.Outcome;
import io.minitable.acceptance.promises.Write.Request;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sends every form of write, to one row, to scattered rows and to ranges, and reads the source. */
final class SqlWriter extends SqlClient {
    private static final List<Kind> KINDS = List.copyOf(EnumSet.complementOf(EnumSet.of(Kind.ERASE)));

    private long latestTimestamp;

    SqlWriter(TestCluster cluster, Evidence evidence, Random random) {
        super(cluster, evidence, random);
    }

    @Override
    void connected() {
        latestTimestamp = 0;
    }

    @Override
    void act(Statement statement) throws SQLException {
        Kind kind = KINDS.get(random.nextInt(KINDS.size()));
        Selection selection = select(kind == Kind.PUT_IF_UNCHANGED);
        long expectedTimestamp = 0;
        if (kind == Kind.PUT_IF_UNCHANGED || random.nextInt(5) == 0) {
            long start = Span.now();
            Map<String, Row> rows = Ledger.rows(statement.executeQuery(
                    "SELECT %s FROM ledger WHERE %s".formatted(Ledger.COLUMNS, selection.condition)));
            evidence.readSource(selection.keys, rows, Span.since(start));
            expectedTimestamp = Math.max(
                    1, rows.getOrDefault(selection.keys.getFirst(), Row.ABSENT).timestamp());
        }
        write(statement, new Request(kind, evidence.newTag(), expectedTimestamp), selection);
    }

    private record Selection(List<String> keys, String condition) {}

    private Selection select(boolean single) {
        String key = Ledger.anyKey(random);
        return switch (single ? -1 : random.nextInt(8)) {
            case 0 -> {
                String prefix = key.substring(0, key.length() - 1);
                yield new Selection(Ledger.keysFrom(prefix), "k LIKE '" + prefix + "%'");
            }
            case 1 -> {
                List<String> keys = Stream.generate(() -> Ledger.anyKey(random))
                        .limit(4)
                        .distinct()
                        .toList();
                yield new Selection(keys, "k IN ('" + String.join("', '", keys) + "')");
            }
            default -> new Selection(List.of(key), "k = '" + key + "'");
        };
    }

    private String sql(Request request, Selection selection) {
        String insert = selection.keys.stream()
                .map(key -> "('%s', %d, 0)".formatted(key, request.tag()))
                .collect(Collectors.joining(", ", "INSERT INTO ledger (k, tag, hits) VALUES ", ""));
        String upsert = insert + " ON CONFLICT (k) DO UPDATE SET tag = excluded.tag, hits = ";
        String update = "UPDATE ledger SET tag = " + request.tag();
        String where = " WHERE " + selection.condition;
        return switch (request.kind()) {
            case PUT -> upsert + "excluded.hits";
            case INSERT -> insert + (random.nextBoolean() ? "" : " ON CONFLICT DO NOTHING");
            case RETAG -> update + where;
            case INCREMENT -> update + ", hits = hits + 1" + where;
            case INSERT_OR_INCREMENT -> upsert + "ledger.hits + 1";
            case PUT_IF_UNCHANGED -> update + ", hits = 0" + where + " AND _commit_ts = " + request.expectedTimestamp();
            case DELETE, ERASE -> "DELETE FROM ledger" + where;
        };
    }

    private void write(Statement statement, Request request, Selection selection) throws SQLException {
        // Asking for the counter makes some statements read the row first, so both ways are taken.
        String hits = request.kind() != Kind.DELETE && random.nextInt(4) > 0 ? "hits" : "-1";
        long start = Span.now();
        try {
            Map<String, Row> rows = Ledger.rows(statement.executeQuery(
                    "%s RETURNING k, 0, %s, _commit_ts".formatted(sql(request, selection), hits)));
            recordAnswer(request, selection.keys, rows, Span.since(start));
        } catch (SQLException error) {
            boolean duplicate =
                    request.kind() == Kind.INSERT && error.getSQLState().equals("23505");
            Outcome outcome = isUnknown(error)
                    ? Outcome.UNKNOWN
                    : duplicate && selection.keys.size() == 1 ? Outcome.SKIPPED : Outcome.REFUSED;
            Write write = Write.withoutTimestamp(request, outcome, Span.since(start));
            selection.keys.forEach(key -> evidence.wrote(key, write));
            if (!duplicate) {
                throw error;
            }
        }
    }

    private void recordAnswer(Request request, List<String> keys, Map<String, Row> rows, Span span) {
        long earlier = latestTimestamp;
        for (String key : keys) {
            Row row = rows.get(key);
            if (row == null) {
                evidence.wrote(key, Write.withoutTimestamp(request, Outcome.SKIPPED, span));
            } else {
                evidence.wrote(key, new Write(request, Outcome.APPLIED, row.timestamp(), row.hits(), span));
                evidence.require(row.timestamp() > earlier, row + " is not after its connection's " + earlier);
                latestTimestamp = Math.max(latestTimestamp, row.timestamp());
            }
        }
    }
}
