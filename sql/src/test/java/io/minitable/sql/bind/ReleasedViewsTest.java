package io.minitable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that release 0.4 accepted, and that PostgreSQL and today's rules do not. */
class ReleasedViewsTest {
    private record OneView(String sql, ZoneId timeZone, Instant now) implements Namespace {
        @Override
        public Optional<ViewDescriptor> view(Name name) {
            return Optional.of(
                    ViewDescriptor.newBuilder().setName(name.name()).setSql(sql).build());
        }

        @Override
        public Optional<Table> table(Name name) {
            return Optional.empty();
        }

        @Override
        public List<Routine> routines(Name name) {
            return List.of();
        }

        BoundQuery bind(String query) {
            return Binder.bindQuery(Parser.parseQuery(query), this, Parameters.NONE);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "select distinct lower(s) as s from unnest(array['a']) s order by s collate \"C\"",
                "select e ->> 'a' from jsonb_array_elements('[]') with ordinality e",
                "select N'5' + 1",
                "select 1 + '1\037'",
                "select date '2024-03-10' + '7'",
                "(select distinct n from generate_series(1, 2) n limit 1) order by -n"
            })
    void aStoredViewStillBinds(String sql) {
        var names = new OneView(sql, ZoneOffset.UTC, Instant.EPOCH);

        assertThatThrownBy(() -> names.bind(sql)).isInstanceOf(MinitableException.class);
        assertThat(names.bind("table old").relation().columns()).hasSize(1);
    }

    @Test
    void aStoredViewDecodesUnderTheCollationThatItWasMadeWith() {
        String query = "select lower(convert_from(b, 'UTF8')) from unnest(array['a'::bytea]) b";
        var names = new OneView(query, ZoneOffset.UTC, Instant.EPOCH);
        Predicate<Scalar> isOfC =
                part -> part instanceof Scalar.Call call && call.name().equals("ascii lower");

        assertThat(Trees.containsScalar(names.bind(query).relation(), isOfC)).isTrue();
        assertThat(Trees.containsScalar(names.bind("table old").relation(), isOfC))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            regexp_match(s, 'a', 'gi') | regexp_match(s, 'a', 'i')
            s ~ '[a-c-e\\d-z]'         | s ~ '[a-c\\-e\\d\\-z]'
            s ~ '^*a{1'                | s ~ '(?:^)*a\\{1'
            """)
    void aStoredMistakeInAPatternKeepsItsMeaning(String mistaken, String meant) {
        String query = "select %s from unnest(array['a']) s";
        var names = new OneView(query.formatted(mistaken), ZoneOffset.UTC, Instant.EPOCH);
        var corrected = new OneView(query.formatted(meant), ZoneOffset.UTC, Instant.EPOCH);
        var again = (Statement.CreateView)
                Parser.parse("create view again as " + names.sql).getFirst();

        assertThat(names.bind("table old").relation())
                .isEqualTo(corrected.bind("table old").relation());
        assertThatThrownBy(() -> ViewBinder.bind(again, names)).hasMessageContaining("invalid regular expression");
    }
}
