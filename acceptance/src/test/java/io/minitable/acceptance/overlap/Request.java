package io.minitable.acceptance.overlap;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A statement that changes some keys of a table, and its meaning. A state maps each {@linkplain #cells cell} to its value.
 *
 * @param value what it writes, which no other statement of the scene does
 */
record Request(Kind kind, String table, List<Integer> keys, int value) {
    static final List<String> TABLES = List.of("a", "b");
    static final List<Integer> KEYS = IntStream.range(0, 5).boxed().toList();

    /** The value of a key without a row. */
    static final int ABSENT = 0;

    enum Kind {
        INSERT,
        COPY,
        UPSERT,
        UPDATE,
        DELETE,
        TRUNCATE,
        RECREATE
    }

    /** One that succeeds in this state. It is an upsert if the kind needs a new key, and none is left. */
    static Request random(Random random, Kind kind, String table, Map<String, Integer> state, int value) {
        boolean needsNewKeys = kind == Kind.INSERT || kind == Kind.COPY;
        List<Integer> fit = KEYS.stream()
                .filter(key -> !needsNewKeys || state.get(table + key) == ABSENT)
                .toList();
        if (fit.isEmpty()) {
            return random(random, Kind.UPSERT, table, state, value);
        }
        List<Integer> some = fit.stream().filter(_ -> random.nextBoolean()).toList();
        return new Request(kind, table, empties(kind) || some.isEmpty() ? fit : some, value);
    }

    private static boolean empties(Kind kind) {
        return kind == Kind.TRUNCATE || kind == Kind.RECREATE;
    }

    boolean empties() {
        return empties(kind);
    }

    /** Its keys, each behind the table's name. */
    List<String> cells() {
        return keys.stream().map(key -> table + key).toList();
    }

    /** The cells that it sets in this state. */
    Map<String, Integer> effects(Map<String, Integer> state) {
        boolean needsRow = kind == Kind.UPDATE || kind == Kind.DELETE;
        return cells().stream()
                .filter(cell -> !needsRow || state.get(cell) != ABSENT)
                .collect(Collectors.toMap(cell -> cell, _ -> result()));
    }

    int result() {
        return empties() || kind == Kind.DELETE ? ABSENT : value;
    }

    static String creation(String table) {
        return "CREATE TABLE " + table + "@ (k integer PRIMARY KEY, v integer) WITH (tablet_splits = '{2}')";
    }

    /** The statement, with parameters for its value. */
    String sql() {
        String insert = "INSERT INTO " + table + "@ (k, v) VALUES " + each("(%d, ?)", ", ");
        String where = " WHERE k IN (" + each("%d", ", ") + ")";
        return switch (kind) {
            case INSERT -> insert;
            case COPY -> "COPY " + table + "@ (k, v) FROM STDIN";
            case UPSERT -> insert + " ON CONFLICT (k) DO UPDATE SET v = excluded.v";
            case UPDATE -> "UPDATE " + table + "@ SET v = ?" + where;
            case DELETE -> "DELETE FROM " + table + "@" + where;
            case TRUNCATE -> "TRUNCATE " + table + "@";
            case RECREATE -> "DROP TABLE " + table + "@; " + creation(table);
        };
    }

    String copyInput() {
        return each("%d\t" + value + "\n", "");
    }

    private String each(String format, String separator) {
        return keys.stream().map(format::formatted).collect(Collectors.joining(separator));
    }
}
