package io.minitable.sql.rewrite;

import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the conditions that restrict one column of a primary key, and takes those that it can express as keys.
 *
 * @param generated the expression of each generated column
 */
record KeyColumn(Variable variable, ColumnType type, Map<Variable, Scalar> generated) {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

    /** A LIKE pattern whose only wildcard is a final {@code %}. */
    private static final Pattern PREFIX_PATTERN = Pattern.compile("((?:[^%_\\\\]|\\\\.)*+)(.*)", Pattern.DOTALL);

    /** The values that an equality or a list allows, if there is one with at most so many. */
    Optional<List<Object>> takeValues(List<Scalar> conditions, int maxValues) {
        for (Scalar condition : conditions) {
            Optional<List<Object>> listed = listedValues(condition).filter(values -> values.size() <= maxValues);
            if (listed.isPresent()) {
                conditions.remove(condition);
                return Optional.of(listed.get().stream()
                        .flatMap(value -> storable(value).stream())
                        .toList());
            }
        }
        return Optional.empty();
    }

    /** That an expression equals one of some values. */
    private record Listed(Scalar operand, List<Object> values) {
        static Optional<Listed> of(Scalar condition) {
            if (!(condition instanceof Call(Builtin function, List<Scalar> operands, SqlType _))) {
                return Optional.empty();
            } else if (function.isNamed("or")) {
                List<Listed> each = operands.stream()
                        .flatMap(operand -> of(operand).stream())
                        .toList();
                return each.size() < operands.size()
                                || each.stream().anyMatch(one -> !one.operand.equals(each.getFirst().operand))
                        ? Optional.empty()
                        : Optional.of(new Listed(
                                each.getFirst().operand,
                                each.stream()
                                        .flatMap(one -> one.values.stream())
                                        .toList()));
            } else if (function.isNamed("in") && operands.stream().skip(1).allMatch(Constant.class::isInstance)) {
                return Optional.of(new Listed(
                        Conditions.unwidened(operands.getFirst()),
                        operands.stream()
                                .skip(1)
                                .flatMap(candidate -> Stream.ofNullable(((Constant) candidate).value()))
                                .toList()));
            } else if (function.isNamed("equals any")
                    && operands.getLast() instanceof Constant(List<?> elements, var _)) {
                return Optional.of(new Listed(
                        Conditions.unwidened(operands.getFirst()),
                        elements.stream().<Object>flatMap(Stream::ofNullable).toList()));
            }
            return Conditions.comparison(condition)
                    .filter(equality -> equality.operator().equals("="))
                    .map(equality ->
                            new Listed(Conditions.unwidened(equality.operand()), List.of(equality.constant())));
        }
    }

    private Optional<List<Object>> listedValues(Scalar condition) {
        return Listed.of(condition).filter(listed -> isColumn(listed.operand)).map(Listed::values);
    }

    /**
     * The keys that one condition allows.
     *
     * @param ranges gives them for some values of the earlier columns, in any order
     * @param isExact whether it holds for all of them
     */
    private record Limit(Function<List<Object>, List<KeyRange>> ranges, boolean isExact) {}

    /** The ranges that the conditions leave of the keys with these values in the earlier columns. */
    List<KeyRange> takeRanges(List<Scalar> conditions, List<List<Object>> prefixes, int maxForEach) {
        List<Limit> limits = new ArrayList<>();
        for (Scalar condition : List.copyOf(conditions)) {
            Optional<Limit> limit = limitOf(condition)
                    .filter(each -> prefixes.size() < 2
                            || each.ranges.apply(prefixes.getFirst()).size() <= maxForEach);
            limit.ifPresent(limits::add);
            if (limit.filter(Limit::isExact).isPresent()) {
                conditions.remove(condition);
            }
        }
        return prefixes.stream()
                .flatMap(prefix -> within(limits, prefix).stream())
                .toList();
    }

    private static List<KeyRange> within(List<Limit> limits, List<Object> prefix) {
        List<KeyRange> ranges =
                List.of(prefix.isEmpty() ? KeyRange.ALL : KeyRange.withColumns(Key.of(prefix.toArray())));
        for (Limit limit : limits) {
            ranges = KeyRanges.intersection(ranges, KeyRanges.union(limit.ranges.apply(prefix)));
        }
        return ranges;
    }

    private Optional<Limit> limitOf(Scalar condition) {
        return bound(condition)
                .or(() -> textPrefix(condition))
                .or(() -> values(condition))
                .or(() -> junction(condition));
    }

    private Optional<Limit> bound(Scalar condition) {
        var comparison = comparison(condition).filter(each -> !Set.of("=", "<>").contains(each.operator()));
        return comparison
                .flatMap(each -> storable(each.constant()))
                .map(bound -> new Limit(
                        prefix -> {
                            KeyRange equal = KeyRange.withColumns(keyOf(prefix, bound));
                            Optional<KeyRange> range =
                                    switch (comparison.orElseThrow().operator()) {
                                        case ">=" -> KeyRange.between(equal.start(), Key.EMPTY);
                                        case ">" -> KeyRange.between(equal.end(), Key.EMPTY);
                                        case "<=" -> KeyRange.between(Key.EMPTY, equal.end());
                                        default -> KeyRange.between(Key.EMPTY, equal.start());
                                    };
                            return range.stream().toList();
                        },
                        true));
    }

    private Optional<Limit> textPrefix(Scalar condition) {
        if (!(condition instanceof Call(Builtin function, List<Scalar> operands, SqlType _))
                || !KeySelection.PREFIX_TESTS.contains(function.name())
                || operands.size() != 2
                || !isColumn(operands.getFirst())
                || !(operands.getLast() instanceof Constant constant && constant.value() instanceof String text)) {
            return Optional.empty();
        }
        Matcher pattern = PREFIX_PATTERN.matcher(text);
        boolean isPattern = function.isNamed("~~") && pattern.matches();
        String start = isPattern ? ESCAPE.matcher(pattern.group(1)).replaceAll("$1") : text;
        return Optional.of(new Limit(
                prefix -> List.of(KeyRange.startingWith(keyOf(prefix, start))),
                !isPattern || pattern.group(2).equals("%")));
    }

    /** For values of the column, or of a {@link KeyCut} of it. */
    private Optional<Limit> values(Scalar condition) {
        return Listed.of(condition)
                .flatMap(listed -> cutOf(listed.operand)
                        .map(cut -> new Limit(
                                prefix -> listed.values.stream()
                                        .flatMap(value -> cut.rangesOf(value, last -> keyOf(prefix, last)).stream())
                                        .toList(),
                                false)));
    }

    Optional<KeyCut> cutOf(Scalar operand) {
        return isColumn(operand)
                ? Optional.of((value, keyOf) -> storable(value).map(keyOf).map(KeyRange::withColumns).stream()
                        .toList())
                : KeyCut.of(Trees.substitute(operand, generated), variable);
    }

    private Optional<Limit> junction(Scalar condition) {
        if (!(condition instanceof Call(Builtin function, List<Scalar> operands, SqlType _))
                || !(function.isNamed("and") || function.isNamed("or"))) {
            return Optional.empty();
        }
        List<Limit> limits =
                operands.stream().flatMap(operand -> limitOf(operand).stream()).toList();
        return function.isNamed("and")
                ? Optional.of(new Limit(prefix -> within(limits, prefix), false))
                : Optional.of(new Limit(
                                prefix -> limits.stream()
                                        .flatMap(limit -> limit.ranges.apply(prefix).stream())
                                        .toList(),
                                false))
                        .filter(_ -> limits.size() == operands.size());
    }

    private static Key keyOf(List<Object> prefix, Object last) {
        return Key.of(Trees.append(prefix, last).toArray());
    }

    private Optional<Conditions.Comparison> comparison(Scalar condition) {
        return Conditions.comparison(condition).filter(comparison -> isColumn(comparison.operand()));
    }

    private boolean isColumn(Scalar scalar) {
        return Conditions.unwidened(scalar).equals(variable);
    }

    /** The value as the column stores it, unless no row can have it. */
    private Optional<Object> storable(Object value) {
        if (value instanceof String) {
            return Optional.of(value);
        }
        try {
            return Optional.of(type.coerce(value));
        } catch (MinitableException outOfRange) {
            return Optional.empty();
        }
    }
}
