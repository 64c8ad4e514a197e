package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters and literals whose types the statement has to decide, as those of node-postgres and psycopg. */
class UntypedValuesTest extends BesidePostgres {
    @BeforeAll
    static void createTable() throws SQLException {
        try (Pair pair = connect()) {
            pair.run("create table untyped (id int primary key, n numeric(5,1), d date, tz timestamptz, t text)");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "delete from untyped where date(tz) = date($1)",
                "update untyped set d = $1 where tz < $1",
                "update untyped set d = d + $1",
                "select extract(epoch from $1)",
                "select date_trunc('month', $1)",
                "select tz + $1 from untyped",
                "select tz::time + $1 from untyped",
                "update untyped set d = $1, tz = $1",
                "update untyped set id = id, n = $1 where id = $1",
                "insert into untyped (id, d, tz) values (0, $1, $1)",
                "insert into untyped (id, d, tz) select 0, $1, $1",
                "insert into untyped (id, d, tz) values (0, $1, $1::timestamptz)",
                "with p as (select $1::numeric x) select sum(id) / $1, (select x from p) from untyped",
                "with a as (select 1 from untyped where tz > $1), b as (select 2 from untyped where d > $1) select * from b, a",
                "select case when n > $1 then id / $1 end from untyped"
            })
    void aParameterGetsTheSameTypeOrError(String sql) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(typeOfParameter(pair.actual(), sql)).isEqualTo(typeOfParameter(pair.expected(), sql));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "extract(epoch from '2024-03-10')",
                "extract(hour from '10:00')",
                "date '2024-03-10' + '7'",
                "timestamp '2024-03-10' + '7'"
            })
    void aLiteralThatCouldHaveTwoTypesIsRefusedAlike(String value) throws SQLException {
        try (Pair pair = connect()) {
            assertThat(pair.differences("select " + value)).isEmpty();
        }
    }

    private static String typeOfParameter(Connection connection, String sql) {
        try (PreparedStatement statement = connection.prepareStatement(sql.replaceFirst("\\$1", "?"))) {
            return statement.getParameterMetaData().getParameterTypeName(1);
        } catch (SQLException refusal) {
            return refusal.getSQLState();
        }
    }
}
