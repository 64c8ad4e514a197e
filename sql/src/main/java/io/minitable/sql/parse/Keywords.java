package io.minitable.sql.parse;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** PostgreSQL's keywords, by what they may name without quotes. */
public final class Keywords {
    /** These may name nothing. */
    private static final Set<String> RESERVED = words("""
      all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
      current_catalog current_date current_role current_time current_timestamp current_user default deferrable desc
      distinct do else end except false fetch for foreign from grant group having in initially intersect into lateral
      leading limit localtime localtimestamp not null offset on only or order placing primary references returning
      select session_user some symmetric system_user table then to trailing true union unique user using variadic
      when where window with""");

    private static final Set<String> FUNCTION_NAMES_ONLY = words("""
      authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join left
      like natural notnull outer overlaps right similar tablesample verbose""");

    private static final Set<String> COLUMN_NAMES_ONLY = words("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout int
            integer interval json least national nchar none normalize nullif numeric out overlay position precision real row
            setof smallint substring time timestamp treat trim values varchar""");

    private Keywords() {}

    /** The words that {@code quote_ident} puts in quotes, in order. */
    public static List<String> quotedInOutput() {
        return Stream.of(RESERVED, FUNCTION_NAMES_ONLY, COLUMN_NAMES_ONLY)
                .flatMap(Set::stream)
                .sorted()
                .toList();
    }

    /** The name as {@code quote_ident} writes it. */
    public static String quotedIfNeeded(String name) {
        boolean isPlain = name.matches("[a-z_][a-z0-9_]*") && !isReserved(name) && !COLUMN_NAMES_ONLY.contains(name);
        return isPlain ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    static Set<String> words(String text) {
        return Set.of(text.split("\\s+"));
    }

    /** The words that cannot name a table or a column, in order. */
    public static List<String> reserved() {
        return Stream.concat(RESERVED.stream(), FUNCTION_NAMES_ONLY.stream())
                .sorted()
                .toList();
    }

    public static boolean isReserved(String word) {
        return RESERVED.contains(word) || FUNCTION_NAMES_ONLY.contains(word);
    }

    static boolean canNameFunction(String word) {
        return !RESERVED.contains(word);
    }
}
