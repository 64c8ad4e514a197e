package io.minitable.sql.function;

import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One signature of a function, as overload resolution sees it. */
public record Overload(List<Parameter> parameters, boolean variadic) {
    public enum Shape {
        EXACT,
        /** Any type, left as it is. */
        ANY,
        /** The common type of all such arguments and of the elements of the {@link #ARRAY} ones. */
        ELEMENT,
        ARRAY
    }

    public record Parameter(Shape shape, PgType kind) {
        static Parameter parse(String name) {
            return switch (name) {
                case "any", "element", "array" ->
                    new Parameter(Shape.valueOf(name.toUpperCase(Locale.ROOT)), PgType.UNKNOWN);
                default -> new Parameter(Shape.EXACT, PgType.ofCatalogName(name).orElseThrow());
            };
        }
    }

    public static Overload of(List<SqlType> types) {
        return new Overload(
                types.stream()
                        .map(type -> new Parameter(Shape.EXACT, type.kind()))
                        .toList(),
                false);
    }

    Parameter parameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1));
    }

    private boolean accepts(List<PgType> arguments) {
        if (variadic ? arguments.size() < parameters.size() : arguments.size() != parameters.size()) {
            return false;
        }
        return IntStream.range(0, arguments.size()).allMatch(index -> switch (parameter(index).shape) {
            case EXACT -> Coercions.allows(Coercions.Context.IMPLICIT, arguments.get(index), parameter(index).kind);
            case ARRAY -> arguments.get(index).isArray() || arguments.get(index) == PgType.UNKNOWN;
            case ELEMENT ->
                !arguments.get(index).isArray() || parameters.stream().noneMatch(each -> each.shape == Shape.ARRAY);
            case ANY -> true;
        });
    }

    /**
     * PostgreSQL's rules, each of which breaks the ties of the one before: most exact matches, most preferred types, and
     * strings for literals. Beside a typed operand, an operator's literal first tries that type. The earliest of equal
     * candidates wins.
     */
    public static <T> Optional<T> choose(
            List<T> candidates, Function<T, Overload> overloadOf, List<PgType> arguments, boolean operator) {
        return candidates.stream()
                .filter(candidate -> overloadOf.apply(candidate).accepts(arguments))
                .max(Comparator.comparing(
                        overloadOf,
                        fit(arguments, operator)
                                .thenComparingLong(each -> each.count(
                                        arguments,
                                        (given, wanted) ->
                                                given == PgType.UNKNOWN && Coercions.isPreferred(wanted.kind)))));
    }

    /** The rules that PostgreSQL applies across categories of types. */
    private static Comparator<Overload> fit(List<PgType> arguments, boolean operator) {
        List<PgType> assumed = assumed(arguments, operator);
        return Comparator.<Overload, Boolean>comparing(each -> each.count(assumed, Overload::exact) == assumed.size())
                .thenComparingLong(each -> each.count(arguments, Overload::exact))
                .thenComparingLong(each -> each.count(arguments, Overload::preferred))
                .thenComparingLong(each -> each.count(
                        arguments, (given, wanted) -> given == PgType.UNKNOWN && Coercions.isString(wanted.kind)));
    }

    private static List<PgType> assumed(List<PgType> arguments, boolean operator) {
        List<PgType> known =
                arguments.stream().filter(kind -> kind != PgType.UNKNOWN).toList();
        return operator && arguments.size() == 2 && known.size() == 1
                ? List.of(known.getFirst(), known.getFirst())
                : arguments;
    }

    /** The types of other categories that an untyped argument has in overloads that fit as well as this one. */
    List<PgType> rivalTypesAt(int index, List<Overload> candidates, List<PgType> arguments, boolean operator) {
        Parameter own = parameter(index);
        List<PgType> known = arguments.stream()
                .filter(kind -> kind != PgType.UNKNOWN)
                .distinct()
                .toList();
        // PostgreSQL's last resort is to suppose that untyped arguments have the one type of the others.
        Predicate<PgType> fitsOthers =
                kind -> known.size() == 1 && Coercions.allows(Coercions.Context.ASSIGNMENT, known.getFirst(), kind);
        return candidates.stream()
                .filter(other ->
                        other.accepts(arguments) && fit(arguments, operator).compare(this, other) == 0)
                .map(other -> other.parameter(index))
                .filter(other -> own.shape == Shape.EXACT && other.shape == Shape.EXACT)
                .map(Parameter::kind)
                .filter(kind -> Coercions.category(kind) != Coercions.category(own.kind))
                .filter(kind -> fitsOthers.test(kind) || !fitsOthers.test(own.kind))
                .toList();
    }

    private long count(List<PgType> arguments, BiPredicate<PgType, Parameter> test) {
        return IntStream.range(0, arguments.size())
                .filter(index -> test.test(arguments.get(index), parameter(index)))
                .count();
    }

    private static boolean exact(PgType given, Parameter wanted) {
        return wanted.shape == Shape.ARRAY ? given.isArray() : given != PgType.UNKNOWN && given == wanted.kind;
    }

    private static boolean preferred(PgType given, Parameter wanted) {
        return exact(given, wanted)
                || (Coercions.isPreferred(wanted.kind) && Coercions.category(given) == Coercions.category(wanted.kind));
    }
}
