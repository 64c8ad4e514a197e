package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A value is stored as it was given, or refused. */
class StoredValuesTest {
    @Test
    void controlCharactersAreNotSpace() throws SQLException, IOException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE escapes (id int PRIMARY KEY, tags text[])");
            sql.copy("COPY escapes FROM STDIN", "1\t{ \033a\001 ,\"\013\"}\n");

            assertThat(sql.rows("SELECT tags[1], tags::text FROM escapes")).isEqualTo("\033a\001|{\033a\001,\"\013\"}");
            sql.refuses("22P02", "SELECT '1\001'::int");
            sql.refuses("22P02", "SELECT '1\001'::numeric");
            sql.refuses("22P02", "SELECT '\001t'::bool");
            sql.refuses("22007", "SELECT '2020-01-01\001'::date");
        }
    }

    @Test
    void aByteOrderMarkAloneIsNoRow() throws SQLException, IOException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE only_marked (line text)");

            assertThat(sql.copy("COPY only_marked FROM STDIN", "\uFEFF")).isZero();
        }
    }

    @Test
    void aSavedQueryKeepsEveryDigitAndNoPadding() throws SQLException {
        try (Sql sql = Sql.connect(0)) {
            sql.run("CREATE TABLE to_save (n bigint PRIMARY KEY, a char(2), b char(3))");
            sql.run("INSERT INTO to_save VALUES (7, 'e', 'en')");

            sql.run(
                    "CREATE TABLE saved_whole AS SELECT n / 30000000000.0 small, n / 3.0 usual, coalesce(b, a) code FROM to_save");

            assertThat(sql.rows("SELECT small::text, usual::text, code FROM saved_whole"))
                    .isEqualTo("0.0000000002333333333333333333|2.33333333333333330000|en");
            sql.refuses(
                    "22003", "CREATE TABLE never_saved AS SELECT n / d FROM to_save, (VALUES (3e10), (3e-12)) v (d)");
            sql.refuses("0A000", "CREATE TABLE never_saved AS SELECT array_agg(b) FROM to_save");
            sql.run("CREATE TABLE saved_codes AS SELECT array_agg(b)::text[] FROM to_save");
        }
    }
}
