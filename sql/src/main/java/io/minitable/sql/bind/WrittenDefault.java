package io.minitable.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.minitable.core.Column;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import io.minitable.types.value.TimeZones;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Tells what of a new {@code DEFAULT} belongs to the session that declares it. As in PostgreSQL, that is its literals. Its casts,
 * operators and functions are computed in the session that writes a row.
 */
public final class WrittenDefault {
    /** A literal that means the same by both of these does so by any clock. */
    private static final List<Clock> FAR_APART = List.of(
            Clock.fixed(Instant.EPOCH, ZoneOffset.UTC),
            Clock.fixed(Instant.parse("2000-01-01T12:00:00Z"), ZoneOffset.ofHours(1)));

    private WrittenDefault() {}

    /** The default, with literals such as {@code 'today'} or {@code '2024-05-01 12:00'} written as they are meant now. */
    public static String pinned(Column column, String sql, Namespace namespace) {
        ListMultimap<String, String> meanings = ArrayListMultimap.create();
        var context = new BindContext(namespace, Parameters.NONE);
        context.watchLiterals((text, value) -> meanings.put(text, pinned(text, value)));
        var _ = Defaults.bindOnPath(context, column.withDefaultSql(sql));
        return Parser.replaceStrings(sql, text -> {
            if (Set.copyOf(meanings.get(text)).size() > 1) {
                throw Errors.unsupported(
                        "a DEFAULT in which one literal has two meanings", "Spell one of them differently.");
            }
            return meanings.get(text).stream().findFirst().orElse(text);
        });
    }

    private static String pinned(String text, Constant value) {
        PgType kind = value.type().kind();
        return isTime(scalarKind(kind))
                        && (TimeZones.hasLocalMeaning(text)
                                || FAR_APART.stream()
                                                .map(clock -> TextValues.parse(kind, text, clock))
                                                .distinct()
                                                .count()
                                        > 1)
                ? TextValues.format(kind, requireNonNull(value.value()), ZoneOffset.UTC)
                : text;
    }

    /** Whether every session would compute the same. Judged as written, since binding turns {@code now()} into a constant too. */
    public static boolean isConstant(Column column, String sql) {
        Expression expression = Parser.parseExpression(sql);
        Set<PgType> kinds = EnumSet.of(scalarKind(PgType.of(column.type())));
        if (!hasOnlyLiterals(expression, kinds)) {
            return false;
        }
        boolean readsTimeFromText = kinds.stream().anyMatch(WrittenDefault::isTime)
                && kinds.stream().anyMatch(Coercions::isString);
        return !readsTimeFromText && (!kinds.contains(PgType.TIMESTAMPTZ) || kinds.size() == 1);
    }

    /** Adds the types that it names, and {@code unknown} if it has an operator. */
    private static boolean hasOnlyLiterals(Expression expression, Set<PgType> kinds) {
        return switch (expression) {
            case Expression.Literal _ -> true;
            case Expression.Cast cast -> {
                kinds.add(scalarKind(TypeNames.resolve(cast.type()).kind()));
                yield hasOnlyLiterals(cast.value(), kinds);
            }
            case Expression.ArrayOf array -> array.elements().stream().allMatch(each -> hasOnlyLiterals(each, kinds));
            case Expression.Operator operator -> {
                kinds.add(PgType.UNKNOWN);
                yield operator.operands().stream().allMatch(each -> hasOnlyLiterals(each, kinds));
            }
            default -> false;
        };
    }

    private static PgType scalarKind(PgType kind) {
        return kind.isArray() ? kind.element() : kind;
    }

    private static boolean isTime(PgType kind) {
        return Coercions.category(kind) == Coercions.Category.DATETIME;
    }
}
