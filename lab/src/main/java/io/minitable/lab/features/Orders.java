package io.minitable.lab.features;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A shop's orders, which are unlike the workload's pages: a key of two columns, many types, NULLs, and text to quote. */
record Orders(long seed) {
    static final String COLUMNS = """
            account text, id bigint, token uuid, placed timestamptz, due date, quantity integer, price numeric(12,2), \
            weight double precision, paid boolean, state text, note text, PRIMARY KEY (account, id)""";
    static final List<String> NAMES =
            List.of("account", "id", "token", "placed", "due", "quantity", "price", "weight", "paid", "state", "note");
    static final int ROWS_AN_ACCOUNT = 100;

    private static final List<String> STATES = List.of("new", "packed", "shipped", "shipped", "shipped", "returned");
    private static final List<String> WORDS = List.of(
            "leave",
            "at",
            "the",
            "door,",
            "gift",
            "wrap",
            "\"urgent\"",
            "für",
            "Müller",
            "call",
            "before",
            "noon",
            "東京");
    private static final Instant FIRST_DAY = Instant.parse("2025-01-01T00:00:00Z");
    private static final long YEAR_MICROS = 365L * 86_400 * 1_000_000;

    /** Accounts start with hexadecimal digits that are spread evenly. */
    String account(long id) {
        return Long.toHexString(new SplittableRandom(~seed - id / ROWS_AN_ACCOUNT).nextLong() | Long.MIN_VALUE)
                .substring(1);
    }

    List<@Nullable Object> row(long id) {
        RandomGenerator random = new SplittableRandom(seed + id);
        Instant placed = FIRST_DAY.plus(random.nextLong(YEAR_MICROS), ChronoUnit.MICROS);
        return Arrays.asList(
                account(id),
                id,
                new UUID(random.nextLong(), random.nextLong()),
                placed,
                LocalDate.ofInstant(placed, ZoneOffset.UTC).plusDays(random.nextInt(30)),
                random.nextInt(1, 50),
                BigDecimal.valueOf(random.nextLong(1_000_000), 2),
                random.nextExponential() * 1_000,
                random.nextInt(10) > 0,
                STATES.get(random.nextInt(STATES.size())),
                random.nextInt(4) == 0 ? null : note(random));
    }

    private static String note(RandomGenerator random) {
        StringJoiner note = new StringJoiner(" ");
        for (int words = random.nextInt(1, 25); words > 0; words--) {
            note.add(WORDS.get(random.nextInt(WORDS.size())));
        }
        return note.toString();
    }
}
