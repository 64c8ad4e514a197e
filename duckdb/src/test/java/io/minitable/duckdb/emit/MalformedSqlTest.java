package io.minitable.duckdb.emit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.minitable.core.MinitableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Whatever the text, the front end answers or fails with a SQLSTATE of its own choosing. */
class MalformedSqlTest {
    private static final Pattern TOKEN = Pattern.compile("'[^']*'|\\w+|::|[<>=|~!]+|\\S");

    private static final List<List<String>> STATEMENTS = """
      select distinct on (name) name, id::text || 'x', case when id > 1 then price / 3 else 0.5 end from t order by 1, 2 desc nulls first limit 3 offset 1
      select date_trunc('day', at), count(*) filter (where id in (1, 2)), avg(price)::text from t tablesample bernoulli (1) group by rollup (1) having sum(id) > 0
      with recursive c (n) as (select 1 union all select n + 1 from c) select * from c join t on id = n left join lateral (values (n)) v on true
      select sum(id) over (partition by name order by at range between interval '1 day' preceding and current row), lag(id, 1, 0) over w from t window w as (order by id)
      select percentile_cont(array[0.5]) within group (order by price), string_agg(distinct name, ','), minitable_low(count(*)), grouping(id) from t group by id
      select regexp_replace(name, '(a|b)+[^c]{2}', '\\1', 'g'), name similar to 'a%' escape '!', substring(name from 2 for 3), format('%s', id), trim(both 'x' from name) from t
      select to_char(at, 'FMDay HH24'), to_char(price, '990.0'), extract(epoch from at) / 60, at at time zone 'UTC', date_bin('1 hour', at, now()), at + interval '1' day from t
      select (select max(id) from t u where u.name = t.name), exists (select 1), id = any ('{1,2}'), (id, name) in (select 1, 'a'), (array[id])[1:2], nullif(id, 1.5) from t
      select round(price, 2), -2147483648, 1e300, cast('12' as numeric(4,1)), '2020-01-01'::date - 1, '{}'::json -> 'a' ->> 0, g from t, generate_series(1, 3) with ordinality g
      (select id from t) except all select unnest(array[1]) order by 1 fetch first 2 rows with ties
      insert into t as o (id, name) values (1, 'a'), (2, default) on conflict (id) do update set (name, price) = (excluded.name, 1) where o.id > 0 returning *
      update t set price = price * 1.1 where id between 1 and $1 returning _commit_ts; delete from t where name like 'a%'
      create table if not exists u (a int primary key, b varchar(3) not null default 'x'); alter table u add column c timestamp with time zone; drop table u
      copy t (id) from stdin (format csv, header); call p('a', b => true); explain analyze select 1; declare c cursor for table t; fetch 3 c; set a.b = -1
      """.lines().map(
            line -> TOKEN.matcher(line).results().map(token -> token.group()).toList()).toList();

    private static final List<String> ODD_TOKENS = List.of(
            "null",
            "''",
            "'",
            "\"",
            "$$",
            "$0",
            "/*",
            "E'\\",
            "0",
            "-1",
            "2147483647",
            "9223372036854775807",
            "1e999999",
            "1e-999",
            "0x",
            "'('",
            "'\\'",
            "'[['",
            "'a{'",
            "'999999999 years'",
            "'5874897-01-01'",
            "'nan'",
            "\u0000",
            "\ud800",
            "😀",
            "()",
            "*",
            "t . *");

    @Property(tries = 30_000, seed = "1")
    void mutatedStatements(@ForAll Random random) {
        List<String> tokens = new ArrayList<>(pick(random, STATEMENTS));
        for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
            int place = random.nextInt(tokens.size());
            switch (random.nextInt(5)) {
                case 0 -> tokens.remove(place);
                case 1 -> tokens.add(place, pick(random, pick(random, STATEMENTS)));
                case 2 -> tokens.set(place, pick(random, pick(random, STATEMENTS)));
                case 3 -> tokens.set(place, pick(random, ODD_TOKENS));
                default -> Collections.swap(tokens, place, random.nextInt(tokens.size()));
            }
        }
        assertAnswersOrRefuses(String.join(" ", tokens));
    }

    @Property(tries = 3_000, seed = "2")
    void statementsCutShortAndFollowedByAnyText(@ForAll Random random, @ForAll String tail) {
        String whole = String.join(" ", pick(random, STATEMENTS));
        assertAnswersOrRefuses(whole.substring(0, random.nextInt(whole.length())) + tail);
    }

    @Property(tries = 5_000, seed = "3")
    void patternsAndLayoutsOfAnyCharacters(@ForAll Random random) {
        String alphabet = "ab\\[]^$(){}|?*+,:.-019%\"wymFMDY";
        String text = random.ints(random.nextInt(9), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(joining());
        for (String call : List.of(
                "name ~ '@'",
                "regexp_replace(name, '@', '@', 'g')",
                "name similar to '@'",
                "to_char(at, '@')",
                "to_char(id, '@')",
                "format('@', id)")) {
            assertAnswersOrRefuses("select " + call.replace("@", text) + " from t");
        }
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void assertAnswersOrRefuses(String sql) {
        Throwable failure = catchThrowable(() -> OneTable.compile(sql));
        if (failure != null) {
            assertThat(failure)
                    .as(sql)
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state().code()).doesNotStartWith("XX"));
        }
    }
}
