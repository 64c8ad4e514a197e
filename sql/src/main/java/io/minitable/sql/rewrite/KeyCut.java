package io.minitable.sql.rewrite;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.sql.function.Regex;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.pattern.Regular;
import io.minitable.sql.text.Terms;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An expression that cuts the start off a key column, as {@code split_part(url, '/', 1)} and {@code id / 1000} do. The keys for which
 * it has one value lie in a few ranges.
 */
@FunctionalInterface
interface KeyCut {
    /** A pattern may have so many ways to begin, before the part that it takes. */
    int MAX_HEADS = 16;

    /**
     * Ranges with at least the keys for which the expression has this value.
     *
     * @param keyOf gives the key that ends with a value of the column
     */
    List<KeyRange> rangesOf(Object value, Function<Object, Key> keyOf);

    static Optional<KeyCut> of(Scalar expression, Variable column) {
        if (!(Terms.unrelabelled(withoutIntegerCasts(expression)) instanceof Call call)
                || call.arguments().size() < 2
                || !Conditions.unwidened(call.arguments().getFirst()).equals(column)
                || !call.arguments().stream().skip(1).allMatch(Constant.class::isInstance)) {
            return Optional.empty();
        }
        return switch (((Constant) call.arguments().get(1)).value()) {
            case String separator
            when call.name().equals("split_part") && call.arguments().getLast().equals(Scalars.integer(1)) ->
                Optional.of((part, keyOf) -> List.of(
                        KeyRange.withColumns(keyOf.apply(part)), KeyRange.startingWith(keyOf.apply(part + separator))));
            case String pattern
            when call.name().equals("substring") && call.arguments().size() == 2 ->
                Regex.tree(pattern, "", true).flatMap(KeyCut::headsOf).map(KeyCut::after);
            case Integer number
            when call.type().is(PgType.TEXT)
                    && (call.name().equals("left") || (call.name().startsWith("substr") && number == 1)) ->
                Optional.of(after(List.of("")));
            case Number divisor
            when call.name().equals("/") && call.type().isInteger() && divisor.longValue() > 0 ->
                Optional.of(
                        (quotient, keyOf) -> dividends(((Number) quotient).longValue(), divisor.longValue(), keyOf));
            case null, default -> Optional.empty();
        };
    }

    private static Scalar withoutIntegerCasts(Scalar scalar) {
        return scalar instanceof Scalar.Cast(Scalar value, SqlType type)
                        && type.isInteger()
                        && value.type().isInteger()
                ? withoutIntegerCasts(value)
                : scalar;
    }

    /** For a part that follows one of these texts. */
    private static KeyCut after(List<String> heads) {
        return (part, keyOf) -> heads.stream()
                .map(head -> KeyRange.startingWith(keyOf.apply(head + part)))
                .toList();
    }

    /** Division rounds towards zero, so {@code id / 10 = 0} holds from -9 to 9. */
    private static List<KeyRange> dividends(long quotient, long divisor, Function<Object, Key> keyOf) {
        long exact = LongMath.saturatedMultiply(quotient, divisor);
        long least = quotient > 0 ? exact : LongMath.saturatedSubtract(exact, divisor - 1);
        long most = quotient < 0 ? exact : LongMath.saturatedAdd(exact, divisor - 1);
        return List.of(new KeyRange(
                keyOf.apply(least), KeyRange.withColumns(keyOf.apply(most)).end()));
    }

    /** What can come before the part that a pattern takes: {@code http://} or {@code https://} for {@code ^https?://([^/]+)}. */
    private static Optional<List<String>> headsOf(Regular pattern) {
        if (pattern instanceof Regular.Either(List<Regular> options) && options.size() == 1) {
            return headsOf(options.getFirst());
        }
        if (!(pattern instanceof Regular.Sequence(List<Regular> parts))
                || parts.isEmpty()
                || parts.getFirst() != Regular.Anchor.START) {
            return Optional.empty();
        }
        int taken = Iterables.indexOf(parts, KeyCut::hasGroup);
        return taken < 0
                ? Optional.of(List.of(""))
                : textsOf(new Regular.Sequence(parts.subList(1, taken)))
                        .filter(_ -> parts.get(taken) instanceof Regular.Group);
    }

    private static boolean hasGroup(Regular pattern) {
        return switch (pattern) {
            case Regular.Sequence(List<Regular> parts) -> parts.stream().anyMatch(KeyCut::hasGroup);
            case Regular.Either(List<Regular> options) -> options.stream().anyMatch(KeyCut::hasGroup);
            case Regular.Repeat repeat -> hasGroup(repeat.body());
            default -> pattern instanceof Regular.Group;
        };
    }

    /** All the texts that match, if they are few. */
    private static Optional<List<String>> textsOf(Regular pattern) {
        Optional<List<String>> texts = switch (pattern) {
            case Regular.OneOf set ->
                Optional.of(set.codePoints().asSet(DiscreteDomain.integers()).stream()
                        .limit(MAX_HEADS + 1)
                        .map(Character::toString)
                        .toList());
            case Regular.Sequence(List<Regular> parts) ->
                combined(
                        parts,
                        List.of(""),
                        (firsts, lasts) ->
                                firsts.stream().flatMap(first -> lasts.stream().map(first::concat)));
            case Regular.Either(List<Regular> options) ->
                combined(options, List.of(), (some, more) -> Stream.concat(some.stream(), more.stream()));
            case Regular.Repeat repeat
            when repeat.most() == 1 -> textsOf(repeat.body()).map(once -> Trees.append(once, ""));
            default -> Optional.empty();
        };
        return texts.filter(all -> all.size() <= MAX_HEADS);
    }

    private static Optional<List<String>> combined(
            List<Regular> parts, List<String> ofNone, BiFunction<List<String>, List<String>, Stream<String>> combiner) {
        Optional<List<String>> texts = Optional.of(ofNone);
        for (Regular part : parts) {
            texts = texts.flatMap(earlier -> textsOf(part)
                            .map(more -> combiner.apply(earlier, more).toList()))
                    .filter(all -> all.size() <= MAX_HEADS);
        }
        return texts;
    }
}
