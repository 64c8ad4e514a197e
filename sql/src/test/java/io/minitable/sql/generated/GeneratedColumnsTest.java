package io.minitable.sql.generated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.parse.Parser;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Samples store these values and choose rows by their hashes, so no release may compute others. */
class GeneratedColumnsTest {
    private static final List<String> KEY_NAMES = List.of("url", "id", "at");
    private static final Key KEY = Key.of("Bücher.example/a/17", -12_345L, Instant.parse("2024-03-31T22:30:00Z"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            text      | split_part(url, '/', 1)                   | Bücher.example   | 3697773859554141737
            text      | lower(substring(url from '^([^.]+)'))     | bücher           | -2717496781235853751
            text      | upper(left(url, 2))                       | BÜ               | -1196691221074551166
            integer   | split_part(url, '/', 3)::int              | 17               | -3736843891476290100
            bigint    | id / 1000                                 | -12              | 1952096810491211616
            timestamp | date_trunc('hour', at AT TIME ZONE 'UTC') | 2024-03-31T22:00 | 1073963645728165588
            date      | (at AT TIME ZONE 'Europe/Berlin')::date   | 2024-04-01       | -8651462679750253372
            """)
    void aKeyKeepsItsValueAndThatItsHash(String type, String sql, String value, long hash) {
        Object part = valueOf(type, new Generation(sql, KEY_NAMES), KEY);

        assertThat(part).hasToString(value);
        assertThat(Key.of(part).hash()).isEqualTo(hash);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            integer | split_part(url, '/', 1)::int       | "2\032/" | 2    |
            text    | substring(url from '^\\w+')        | दिन      | द    | दिन
            text    | substring(url from '[[:upper:]]+') | AⅡ      | A    | AⅡ
            text    | substring(url from '(?i)s+')       | Sſ       | Sſ   | S
            boolean | url ~* 'ΟΔΟΣ'                      | οδος     | true | false
            text    | lower(url collate ucs_basic)       | AÉ       | aé   | aÉ
            text    | substring(url collate ucs_basic from '\\w') | Éa | É  | a
            text    | concat(url /* it's */, 'n', $$n'$$) | a       | ann' | ann'
            text    | nullif((at AT TIME ZONE 'UTC')::date, timestamp '2024-01-03') | a | 1970-01-01 00:00:00 | 1970-01-01
            text    | initcap(url)                       | Ⅱb       | ⅡB   | Ⅱb
            boolean | url = ANY ('{a\1,b}')              | a        | true | false
            boolean | url ~ '^a\\x8?\\x1b?$'              | a        | true | true
            boolean | url = N'a '                        | a        | false | true
            """)
    void aColumnKeepsTheMeaningsOfItsRelease(String type, String sql, String url, String former, String mended) {
        Key key = Key.of(url, 1L, Instant.EPOCH);

        assertThat(Objects.toString(valueOf(type, new Generation(sql, KEY_NAMES, ClusterVersion.FIRST), key), null))
                .isEqualTo(former);
        assertThat(Objects.toString(valueOf(type, new Generation(sql, KEY_NAMES, new ClusterVersion(5)), key), null))
                .isEqualTo(mended);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(url ~ 'a\\b')::text",
                "(url ~* '[\\e]')::text",
                "(url ~ '[\\b-z]')::text",
                "substring(url from '\\e(.)')",
                "regexp_replace(url, '\\b', '', 'g')"
            })
    void whatTheFormerReleaseCannotComputeWaitsForTheEndOfTheUpgrade(String sql) {
        assertThatThrownBy(() -> define(sql, ClusterVersion.FIRST))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
        assertThatNoException().isThrownBy(() -> define(sql, new ClusterVersion(5)));
    }

    private static void define(String sql, ClusterVersion version) {
        GeneratedColumns.requireComputable(schemaOf("text", new Generation(sql, KEY_NAMES, version)), 3, version);
    }

    private static Object valueOf(String type, Generation generation, Key key) {
        return GeneratedColumns.of(schemaOf(type, generation)).valueAt(3, key);
    }

    private static TableSchema schemaOf(String type, Generation generation) {
        return new TableSchema(
                List.of(
                        Column.of("url", ColumnType.TEXT),
                        Column.of("id", ColumnType.BIGINT),
                        Column.of("at", ColumnType.TIMESTAMPTZ),
                        Column.of("part", Binder.columnType(Parser.parseType(type)))
                                .generatedAs(generation)),
                List.of(0, 1, 2));
    }
}
