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
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the conditions that restrict one column of a primary key, and takes those that it can express as keys. */
record KeyColumn(Variable variable, ColumnType type) {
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

    private Optional<List<Object>> listedValues(Scalar condition) {
        if (!(condition instanceof Call(Builtin function, List<Scalar> operands, SqlType _))) {
            return Optional.empty();
        }
        if (function.isNamed("or")) {
            List<Optional<List<Object>>> alternatives =
                    operands.stream().map(this::listedValues).toList();
            return alternatives.contains(Optional.<List<Object>>empty())
                    ? Optional.empty()
                    : Optional.of(alternatives.stream()
                            .flatMap(values -> values.orElseThrow().stream())
                            .toList());
        }
        if (function.isNamed("in")
                && isColumn(operands.getFirst())
                && operands.stream().skip(1).allMatch(Constant.class::isInstance)) {
            return Optional.of(operands.stream()
                    .skip(1)
                    .flatMap(candidate -> Stream.ofNullable(((Constant) candidate).value()))
                    .toList());
        }
        return comparison(condition)
                .filter(equality -> equality.operator().equals("="))
                .map(equality -> List.of(equality.constant()));
    }

    /** For each prefix of the earlier columns, the range that comparisons and text prefixes leave. */
    List<KeyRange> takeRanges(List<Scalar> conditions, List<List<Object>> prefixes) {
        List<Function<List<Object>, Optional<KeyRange>>> limits = new ArrayList<>();
        for (Scalar condition : List.copyOf(conditions)) {
            if (addBound(condition, limits) || addTextPrefix(condition, limits)) {
                conditions.remove(condition);
            }
        }
        List<KeyRange> ranges = new ArrayList<>();
        for (List<Object> prefix : prefixes) {
            Optional<KeyRange> range =
                    Optional.of(prefix.isEmpty() ? KeyRange.ALL : KeyRange.withColumns(Key.of(prefix.toArray())));
            for (var limit : limits) {
                range = range.flatMap(wide -> limit.apply(prefix).flatMap(wide::intersection));
            }
            range.ifPresent(ranges::add);
        }
        return ranges;
    }

    /** Returns whether the limits now say all that the condition does. */
    private boolean addBound(Scalar condition, List<Function<List<Object>, Optional<KeyRange>>> limits) {
        var comparison = comparison(condition).filter(each -> !Set.of("=", "<>").contains(each.operator()));
        Optional<Object> value = comparison.flatMap(each -> storable(each.constant()));
        value.ifPresent(bound -> limits.add(prefix -> {
            KeyRange equal = KeyRange.withColumns(keyOf(prefix, bound));
            return switch (comparison.orElseThrow().operator()) {
                case ">=" -> KeyRange.between(equal.start(), Key.EMPTY);
                case ">" -> KeyRange.between(equal.end(), Key.EMPTY);
                case "<=" -> KeyRange.between(Key.EMPTY, equal.end());
                default -> KeyRange.between(Key.EMPTY, equal.start());
            };
        }));
        return value.isPresent();
    }

    private boolean addTextPrefix(Scalar condition, List<Function<List<Object>, Optional<KeyRange>>> limits) {
        if (!(condition instanceof Call(Builtin function, List<Scalar> operands, SqlType _))
                || !Set.of("~~", "starts_with", "^@").contains(function.name())
                || operands.size() != 2
                || !isColumn(operands.getFirst())
                || !(operands.getLast() instanceof Constant constant && constant.value() instanceof String text)) {
            return false;
        }
        Matcher pattern = PREFIX_PATTERN.matcher(text);
        boolean isPattern = function.isNamed("~~") && pattern.matches();
        String start = isPattern ? pattern.group(1).replaceAll("(?s)\\\\(.)", "$1") : text;
        limits.add(prefix -> Optional.of(KeyRange.startingWith(keyOf(prefix, start))));
        return !isPattern || pattern.group(2).equals("%");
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
