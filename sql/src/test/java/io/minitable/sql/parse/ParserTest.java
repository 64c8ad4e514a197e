package io.minitable.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.sql.syntax.Statement.Begin;
import io.minitable.sql.syntax.Statement.Deallocate;
import io.minitable.sql.syntax.Statement.Fetch;
import io.minitable.sql.syntax.Statement.RollbackToSavepoint;
import io.minitable.sql.syntax.Statement.SetSetting;
import io.minitable.sql.syntax.Statement.Show;
import io.minitable.sql.syntax.Statement.TransactionModes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
      a || b + c;                          a || (b + c)
      a + b * c ^ d;                       a + (b * (c ^ d))
      - a ^ b;                             (- a) ^ b
      - a::int;                            - (a::int)
      not a = b and c;                     (not (a = b)) and c
      a = b is null;                       (a = b) is null
      a = b like c;                        a = (b like c)
      a between b and c and d;             (a between b and c) and d
      a + b at time zone c;                a + (b at time zone c)
      a OPERATOR(pg_catalog.~) b COLLATE pg_catalog.default; a ~ (b COLLATE "default")
      a<-1;                                a < (-1)
      a != b;                              a <> b
      E'it\\'s \\x41\\303\\251';           'it''s Aé'
      $tag$ $$ $tag$;                      ' $$ '
      0x1F + 1_000;                        31 + 1000
      /* a /* nested */ comment */ "x";    X
      ((select 1) union (select 2));       (select 1 union select 2)
      a::double precision[];               cast(a as float8 array)
      trim(leading 'x' from a);            ltrim(a, 'x')
      """)
    void readsExpressionsAsPostgresDoes(String written, String meaning) {
        assertThat(Parser.parseExpression(written)).isEqualTo(Parser.parseExpression(meaning));
    }

    @Test
    void commentsAndEmptyStatementsAreNoStatements() {
        assertThat(Parser.parse("-- ping")).isEmpty();
        assertThat(Parser.parse("; select ';';; /* ; */ commit")).hasSize(2);
    }

    @Test
    void namesAreCutAt63BytesBetweenCharacters() {
        assertThat(Parser.parseName("é".repeat(40)).name()).isEqualTo("é".repeat(31));
    }

    @Test
    void readsSessionStatements() {
        assertThat(Parser.parse("""
        set local minitable.sample to '1%'; set time zone default; set search_path = a, "B"; show transaction isolation level;
        begin isolation level repeatable read, read only; fetch forward 7 from c; deallocate all; rollback to savepoint s"""))
                .containsExactly(
                        new SetSetting("minitable.sample", "1%", true),
                        new SetSetting("timezone", null, false),
                        new SetSetting("search_path", "a, \"B\"", false),
                        new Show("transaction_isolation"),
                        new Begin(new TransactionModes("repeatable read", true), "BEGIN"),
                        new Fetch("c", 7, false),
                        new Deallocate(null),
                        new RollbackToSavepoint("s"));
    }

    @Test
    void oldAndNewCopyOptionsAreTheSame() {
        assertThat(Parser.parse("copy t (a) from stdin with csv header delimiter as ';' force not null a"))
                .isEqualTo(
                        Parser.parse("copy t (a) from stdin (format csv, header, delimiter ';', force_not_null (a))"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
      selec 1;                                              42601
      select 1 from;                                        42601
      select /* open;                                       42601
      select E'\\ud800';                                    42601
      select E'\\xff';                                      22021
      select 0x_;                                           42601
      create table t (a int primary key, primary key (a));  42P16
      create table t (a int primary key, b int unique);     0A000
      create index on t (a);                                0A000
      copy t from 'rows.csv';                               0A000
      with gone as (delete from t returning *) select 1;    0A000
      select a collate "de_DE";                             0A000
      reindex;                                              0A000
      """)
    void tellsMistakesFromMissingFeatures(String sql, String code) {
        assertThatThrownBy(() -> Parser.parse(sql))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state().code()).isEqualTo(code));
    }
}
