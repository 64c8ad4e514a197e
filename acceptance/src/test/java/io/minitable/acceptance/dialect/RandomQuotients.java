package io.minitable.acceptance.dialect;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/** Queries whose answers depend on the last digits of quotients, and on trailing zeros. */
final class RandomQuotients {
    private static final List<String> OPERANDS = List.of(
            "price",
            "qty",
            "discount",
            "account_id",
            "3.0",
            "7",
            "0.1",
            "100",
            "0",
            "coalesce(discount, 0)",
            "fx::numeric");

    /** Each # is a smaller expression. */
    private static final List<String> EXPRESSIONS = """
            (# / nullif(# * 1.0, 0))
            (# / nullif(# * 1.0, 0))
            (# / 3.0)
            (# / 3.0 * 3)
            (# + #)
            (# - #)
            (# * #)
            (# % 2)
            round(#::numeric, 1)
            round(#::numeric, -1)
            floor(#::numeric)
            #::numeric(20, 2)
            sqrt(abs(#::numeric))
            coalesce(#, #)
            greatest(#, #)
            (case when # > # then # else 0 end)""".lines().toList();

    /** A key has a column in it, so that it is not taken for a position. */
    private static final List<String> QUERIES = """
            select count(*) from sales where # = #
            select count(*) from sales where # < #
            select count(distinct #) from sales
            select count(*) from (select # k from sales) t group by k order by k
            select id from sales order by # + qty * 0, id limit 50
            select #::text from sales order by id limit 50
            select state, sum(case when qty > 5 then round(#::numeric, 1) else 0 end) from sales group by 1 order by 1
            select count(*) from (select id, # x from sales) t join (select id, # y from sales) u using (id) where x >= y
            select sku from sales group by 1 having sum(round(#::numeric)) / 7 * 7 >= sum(qty) order by avg(qty), 1""".lines().toList();

    private static final Pattern HOLE = Pattern.compile("#");

    private final Random random;

    RandomQuotients(long seed) {
        random = new Random(seed);
    }

    String next() {
        return filled(QUERIES, 3);
    }

    private String filled(List<String> forms, int depth) {
        return HOLE.matcher(forms.get(random.nextInt(forms.size()))).replaceAll(_ -> {
            int inner = random.nextInt(depth + 1);
            return inner == 0 ? filled(OPERANDS, 0) : filled(EXPRESSIONS, inner - 1);
        });
    }
}
