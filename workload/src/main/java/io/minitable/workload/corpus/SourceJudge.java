package io.minitable.workload.corpus;

import io.minitable.client.MinitableClient;
import io.minitable.workload.corpus.Evidence.Answer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The cluster's own source, for tables that are too large to copy. Tablet servers compute with other storage and another
 * engine than sample servers, but the compiler and the gateway are the same, so this is a weaker check than the {@link Oracle}.
 */
public final class SourceJudge implements Judge {
    private final Gateways gateways;
    private final Map<String, List<String>> keyOfSampled;

    public interface Gateways {
        Connection connect() throws SQLException;
    }

    public SourceJudge(Corpus corpus, MinitableClient client, Gateways gateways) {
        this.gateways = gateways;
        this.keyOfSampled = corpus.largeTables().stream()
                .collect(Collectors.toMap(
                        Corpus.Table::name,
                        table -> ScaledQuery.keyOf(client.table(table.name()).schema())));
    }

    @Override
    public Optional<String> queryFor(Answer answer) {
        return ScaledQuery.of(answer.sql(), keyOfSampled)
                .map(query -> ScaledQuery.multipliedInPlace(query, ScaledQuery.factor(answer)));
    }

    @Override
    public Connection connect() throws SQLException {
        return gateways.connect();
    }

    @Override
    public String settingsFor(Answer answer) {
        return """
                SET minitable.allow_large_scans = on;
                SET minitable.max_staleness = '1h'; SET minitable.read_at = %d""".formatted(answer.watermark());
    }
}
