package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.tree.Table;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyBindingTest {
    private static final Instant NOW = Instant.parse("2027-01-08T12:00:00Z");
    private static final Table TABLE = table(ColumnType.INTEGER);
    private static final Namespace SESSION = new FixedNamespace(List.of(TABLE), ZoneOffset.UTC, NOW);

    private static Table table(ColumnType key) {
        return new Table.Stored(
                "t", 1, TableSchema.of(List.of(Column.of("id", key), Column.of("ts", ColumnType.TIMESTAMPTZ)), "id"));
    }

    private static boolean holdsIn(Namespace later, String sql) {
        Query query = Parser.parseQuery(sql);
        return EarlyBinding.of(query, SESSION, Clock.fixed(NOW, ZoneOffset.UTC))
                .filter(binding -> binding.holdsFor(query, later))
                .isPresent();
    }

    @Test
    void itHoldsUntilSomethingChangesThatTheBinderLookedAt() {
        String days = "SELECT ts::date FROM t";
        String recent = days + " WHERE ts > now()";
        var later = new FixedNamespace(List.of(TABLE), ZoneOffset.UTC, NOW.plusSeconds(1));

        assertThat(holdsIn(later, days)).isTrue();
        assertThat(holdsIn(SESSION, recent)).isTrue();
        assertThat(holdsIn(later, recent)).isFalse();
        assertThat(holdsIn(new FixedNamespace(List.of(TABLE), ZoneId.of("Asia/Tokyo"), NOW), days))
                .isFalse();
        assertThat(holdsIn(new FixedNamespace(List.of(table(ColumnType.BIGINT)), ZoneOffset.UTC, NOW), days))
                .isFalse();
        assertThat(holdsIn(new FixedNamespace(List.of(), ZoneOffset.UTC, NOW), days))
                .isFalse();
    }

    @Test
    void aQueryWithAParameterIsLeftToBeDescribed() {
        assertThat(holdsIn(SESSION, "SELECT id FROM t LIMIT $2")).isFalse();
    }
}
