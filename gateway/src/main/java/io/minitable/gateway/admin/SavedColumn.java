package io.minitable.gateway.admin;

import com.google.common.base.CharMatcher;
import io.minitable.core.Collation;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Numerics;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A column of CREATE TABLE AS. A stored numeric has one scale, and a quotient has any. So such values wait as text until all have
 * been seen, and the column then gets a scale that holds each of them whole.
 */
final class SavedColumn {
    /** PostgreSQL gives most quotients and averages 16 or 20 decimals. */
    private static final int USUAL_SCALE = 20;

    private final String name;
    private final boolean isArray;
    private final SqlType element;
    private final Collation collation;

    /** A column that repeats a stored one keeps its length or precision, which this has. Otherwise it is negative. */
    private final int modifier;

    private int mostDecimals;
    private int mostWholeDigits;

    SavedColumn(String name, Table.Field field, Collation collation) {
        this.collation = collation;
        this.name = name;
        this.isArray = field.type().kind().isArray();
        this.element = isArray ? field.type().element() : field.type();
        this.modifier = field.origin() == null ? -1 : field.origin().typeModifier();
    }

    boolean waitsAsText() {
        return element.isFloatingNumeric();
    }

    /** The column in which its values wait. */
    Column waiting() {
        return waitsAsText() ? of(ColumnType.TEXT) : stored();
    }

    /** Takes a value that the query gave. */
    @Nullable
    Object toWait(@Nullable Object value) {
        if (waitsAsText()) {
            return mapElements(value, number -> measured(TextValues.format(PgType.NUMERIC, number, ZoneOffset.UTC)));
        }
        return element.is(PgType.BPCHAR) ? mapElements(value, text -> unpadded((String) text)) : value;
    }

    /** A char of no fixed length is stored as text, where padding would count. An array's text shows the padding, so it can neither go nor stay. */
    private String unpadded(String text) {
        if (isArray && text.endsWith(" ")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "column \"" + name + "\" cannot hold an array of padded char(n)",
                    "Cast it to text[], which drops the padding.");
        }
        return CharMatcher.is(' ').trimTrailingFrom(text);
    }

    private String measured(String text) {
        BigDecimal number = Numerics.parse(text).stripTrailingZeros();
        if (number.signum() != 0) {
            mostDecimals = Math.max(mostDecimals, number.scale());
            mostWholeDigits = Math.max(mostWholeDigits, number.precision() - number.scale());
        }
        if (mostDecimals + mostWholeDigits > SqlType.MAX_DIGITS) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error(
                    "the values of column \"" + name + "\" together need more than " + SqlType.MAX_DIGITS + " digits",
                    "Round them, or cast them to double precision.");
        }
        return text;
    }

    /** The column of the new table. */
    Column stored() {
        int size = modifier - Integer.BYTES;
        return of(
                switch (element.kind()) {
                    case NUMERIC ->
                        ColumnType.numeric(
                                modifier < 0 ? SqlType.MAX_DIGITS : element.precision(),
                                waitsAsText()
                                        ? Math.clamp(USUAL_SCALE, mostDecimals, SqlType.MAX_DIGITS - mostWholeDigits)
                                        : element.scale());
                    case VARCHAR -> ColumnType.varchar(Math.max(size, 0));
                    case BPCHAR -> size > 0 ? new ColumnType(ColumnType.Kind.CHAR, size, 0) : ColumnType.TEXT;
                    case NAME, CHAR -> ColumnType.TEXT;
                    case JSON -> ColumnType.of(ColumnType.Kind.JSONB);
                    default -> Binder.columnType(new TypeName(element.kind().catalogName(), List.of(), false));
                });
    }

    /** Takes a value that has waited. */
    @Nullable
    Object toStore(@Nullable Object value) {
        return waitsAsText() ? mapElements(value, text -> Numerics.parse((String) text)) : value;
    }

    private Column of(ColumnType type) {
        return Column.of(name, isArray ? type.array() : type).withCollation(collation);
    }

    private static @Nullable Object mapElements(@Nullable Object value, UnaryOperator<Object> change) {
        return switch (value) {
            case null -> null;
            case List<?> elements ->
                elements.stream()
                        .<@Nullable Object>map(each -> mapElements(each, change))
                        .toList();
            default -> change.apply(value);
        };
    }
}
