package io.minitable.gateway.session;

import io.minitable.gateway.wire.StalePlanException;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.lang.ref.SoftReference;
import java.time.Clock;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement. It is bound anew for each run, or {@linkplain KeptPlans kept} while that would make no difference, so it follows the catalog and the settings.
 *
 * @param tree gives null if the text was empty
 * @param columns null if it returns no rows
 * @param shownText what other sessions see while it runs
 * @param treeBytes what stays in memory of its text
 * @param clock by which its literals are read, as when it was prepared
 */
record Prepared(
        Supplier<@Nullable Statement> tree,
        List<PgType> parameterTypes,
        @Nullable List<Table.Field> columns,
        String shownText,
        int textLength,
        long treeBytes,
        Clock clock) {
    /** About what a result's column takes. A short text can have many, by a star. */
    private static final long COLUMN_BYTES = 100;

    Prepared(
            @Nullable Statement statement,
            List<PgType> parameterTypes,
            @Nullable List<Table.Field> columns,
            String shownText,
            int textLength,
            Clock clock) {
        this(
                () -> statement,
                parameterTypes,
                columns,
                shownText,
                textLength,
                PreparedStatements.BYTES_PER_CHARACTER * textLength,
                clock);
    }

    /** This statement, which keeps only its text when the heap is short, and parses that again. */
    Prepared keepingOnly(String sql) {
        SoftReference<@Nullable Statement> parsed = new SoftReference<>(statement());
        return new Prepared(
                () -> Objects.requireNonNullElseGet(
                        parsed.get(), () -> Parser.parse(sql).getFirst()),
                parameterTypes,
                columns,
                shownText,
                textLength,
                (long) Character.BYTES * textLength,
                clock);
    }

    @Nullable
    Statement statement() {
        return tree.get();
    }

    long sizeBytes() {
        return treeBytes + (columns == null ? 0 : COLUMN_BYTES * columns.size());
    }

    /** Without values, they only describe it. */
    Parameters with(@Nullable List<@Nullable Object> values) {
        return new Parameters(parameterTypes, values, clock);
    }

    /** The client has been told the columns, and would misread others. */
    void requireSameColumns(@Nullable List<Table.Field> bound) {
        if (!headings(columns).equals(headings(bound))) {
            throw new StalePlanException();
        }
    }

    /** Only a stored column's modifier counts. That of a computed number follows the values of the parameters. */
    private record Heading(String name, PgType type, int modifier) {}

    private static List<Heading> headings(@Nullable List<Table.Field> fields) {
        return fields == null
                ? List.of()
                : fields.stream()
                        .map(field -> new Heading(
                                field.name(),
                                field.type().kind(),
                                field.origin() == null ? -1 : field.origin().typeModifier()))
                        .toList();
    }
}
