package io.minitable.acceptance.queries;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws queries that may need many times the heap of a node. Each has a constant of its own, so that none starts from a kept result. */
record HeavyStatements(Random random) {
    static final int DOCS = 150_000;
    static final int PAGES = 4_000;
    static final int PAGE_CHARACTERS = 32_000;

    /** Many aggregates, keys or expressions over the many short rows of {@code docs}. */
    List<String> ofManyValues() {
        String docs = " FROM docs WHERE n <> " + number();
        return List.of(
                "SELECT " + many(200, 400, i -> "count(DISTINCT n + " + i + ")") + docs + " GROUP BY lang",
                "SELECT " + many(20, 60, i -> "percentile_disc(0.5) WITHIN GROUP (ORDER BY n + " + i + ")") + docs
                        + " GROUP BY n % " + between(2, 50),
                "SELECT " + many(8, 20, i -> "count(DISTINCT title || '" + i + "')") + docs,
                "SELECT title, " + many(50, 200, i -> oneOf("sum", "max", "avg") + "(n + " + i + ")") + docs
                        + " GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
                "SELECT " + many(20, 60, i -> "max(repeat(title, 4) || '" + i + "')") + docs,
                "SELECT count(DISTINCT repeat(title, " + between(20, 60) + "))" + docs + " GROUP BY lang",
                "SELECT count(*), max(length(t)) FROM (SELECT repeat(title, " + between(20, 60) + ") t, count(*)" + docs
                        + " GROUP BY 1) g",
                "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY " + "title || ".repeat(between(20, 60))
                        + "count(*)) r" + docs + " GROUP BY title) g",
                "SELECT d.lang, max(p.body || d.n) FROM docs d JOIN (SELECT n, body FROM pages WHERE n < 20) p ON p.n = d.n % 20 WHERE d.n < "
                        + between(5_000, 15_000) + " GROUP BY 1",
                "SELECT count(*) FROM docs a JOIN docs b ON b.url = 'u' || a.n WHERE a.n <> " + number());
    }

    /** Groups, sorts and ranks by the long bodies of {@code pages}. */
    List<String> ofLongTexts() {
        String pages = " FROM pages WHERE n <> " + number();
        return List.of(
                "SELECT body, count(*)" + pages + " GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
                "SELECT " + text() + ", sum(n)" + pages + " GROUP BY 1 ORDER BY 2 DESC LIMIT " + between(1, 400),
                "SELECT url, max(" + text() + ")" + pages + " GROUP BY 1 ORDER BY count(*) DESC, sum(n) LIMIT 5",
                "SELECT md5(b) FROM (SELECT " + text() + " b" + pages + " ORDER BY 1 LIMIT " + between(1_000, PAGES)
                        + ") top",
                "SELECT mode() WITHIN GROUP (ORDER BY " + text() + ")" + pages,
                "SELECT count(DISTINCT " + text() + "), count(DISTINCT " + text() + ")" + pages,
                "SELECT count(*) FROM (SELECT DISTINCT " + text() + pages + ") d",
                "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY " + text() + " ORDER BY n) r" + pages
                        + ") ranked WHERE r = 1");
    }

    /** Reads the long generated column {@code padded} of {@code links}. */
    List<String> ofAGeneratedColumn() {
        String links = " FROM links WHERE n <> " + number();
        return List.of(
                "SELECT max(length(padded))" + links,
                "SELECT count(*)" + links + " AND padded LIKE '%7.%'",
                "SELECT md5(padded)" + links + " ORDER BY padded LIMIT " + between(1, 100),
                "SELECT count(DISTINCT padded)" + links);
    }

    private String text() {
        return oneOf("body", "upper(body)", "body || n", "reverse(body)");
    }

    private String many(int least, int most, IntFunction<String> item) {
        return IntStream.range(0, between(least, most)).mapToObj(item).collect(Collectors.joining(", "));
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private int number() {
        return between(1, PAGES);
    }

    private int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }
}
