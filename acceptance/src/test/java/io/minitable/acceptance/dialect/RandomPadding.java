package io.minitable.acceptance.dialect;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Queries in which a {@code char(n)} meets texts of each kind that end in spaces, or in a tab, which sorts before a space. */
final class RandomPadding {
    /** In a form, $c is a char(n), $s a text of any kind, $l a constant, and $p a long list of other pairs. */
    static final List<String> FORMS = List.of(
            "$c = $s, $s < $c, $c is distinct from $s, $s between $c and $s",
            "$c in ($s, $s, $l), $s in ($c, $l, $l), $s not in ($l, $l)",
            "($c, id) in (($l, 1), ($l, 2), ($l, 3), ($l, 4), $p)",
            "($s, id) not in (($l, 1), ($l, 2), ($l, 3), $p)",
            "$c in (select $s from padded), $s not in (select $c from padded where id < 4)",
            "$c > all (select $s from padded where id < 3), ($s, id) in (select $c, id from padded)",
            "$c = any (array(select $s from padded)), $s <> all (array(select $c from padded where id < 4))",
            "$c <= any (array(select $s from padded where id < 3)), $s = any (array[$c, $c]), $c = any (array[$s, $s])",
            "array[$c, $c] @> array[$c], array[$c] && array[$c, $c], array[$c] = array[$c], array[$c] < array[$c]",
            "array[$c] in (array[$c], array[$c]), array[$c] in (select array[$c] from padded), nullif(array[$c], array[$c])",
            "array_position(array[$c, $c], $c), array_positions(array[$c, $c], $c), array_position(array[$c, $c], 'en')",
            "array_remove(array[$c, $c], $c), array_replace(array[$c, $c], $c, $c), array_sort(array[$c, $c, $c])::text[]",
            "array_to_string(array[$c, $c], '/'), array[$c, $s]::text, array[$c]::text[], to_json(array[$c])",
            "nullif($c, $s), nullif($s, $c), coalesce($c, $s), case $c when $s then 1 end",
            "greatest($c, $s), least($c, $c, $s), greatest($s, $c), least(array[$c], array[$c])",
            "json_build_object(coalesce($c, 'x'), $c), (select jsonb_object_agg($c, 1) from padded where id < 6)",
            "$c || $s, concat($c, $s), length($c), octet_length($c), format('%s|%4s|%L', $c, $c, $c), quote_literal($c)",
            "$c like $s, $s like $c, $c ~ ' $', $c similar to 'en', $c ilike 'EN', $c like any (array['en', 'de %'])",
            "(select count(distinct array[$c]) from padded), (select count(*) from (select array[$c] from padded union select array[$c] from padded) u)",
            "rank() over (order by $c), count(*) over (partition by array[$c]), rank() over (order by array[$c])",
            "(select count(*) from (select $c k from padded) x join (select $s k from padded) y using (k))",
            "(select count(*) from (select $s k from padded) x full join (select $c k from padded) y using (k))",
            "(select count(*) from (select $c from padded union select $s from padded) u)",
            "(with recursive r (k) as (select ($c)::bpchar from padded union select ($s)::bpchar from r, padded) select count(*) from r)",
            "min($c) over ()::text, max($c) over (order by id)::text, string_agg($c, '|') over (order by id)");

    private static final Pattern HOLE = Pattern.compile("\\$[cslp]");

    private RandomPadding() {}

    static String query(Random random, String form) {
        String list = HOLE.matcher(form).replaceAll(hole -> switch (hole.group()) {
            case "$c" -> pick(random, "c", "wide", "c", "wide", "v::char(4)", literal(random) + "::char(3)");
            case "$s" -> pick(random, "c", "wide", "v", "v", "t", constant(random));
            case "$l" -> constant(random);
            default ->
                IntStream.range(0, 200).mapToObj(id -> "('zz', " + id + ")").collect(joining(", "));
        });
        return "select id, " + list + " from padded order by id";
    }

    private static String constant(Random random) {
        return literal(random) + pick(random, "", "", "", "::varchar", "::text", "::char(4)");
    }

    private static String literal(Random random) {
        return pick(random, "'en'", "'en '", "'de  '", "'fil'", "'en\t'");
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
