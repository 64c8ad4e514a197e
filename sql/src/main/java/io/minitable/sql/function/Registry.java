package io.minitable.sql.function;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.sql.function.Builtin.Body;
import io.minitable.sql.function.Builtin.Emitted;
import io.minitable.sql.function.Builtin.Expanded;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the built-in functions. A signature reads {@code name(parameter, …) result}, in the catalog's type names:
 *
 * <ul>
 *   <li>Several names may be joined by commas, and {@code T=int4|int8} after the result repeats it for each type.
 *   <li>A parameter may also be {@code any}, {@code element} or {@code array}, as in {@link Overload.Shape}. The last
 *       may end in {@code ...}.
 *   <li>A result of {@code $0} has the first argument's type, {@code $0[]} is an array of that, and {@code element} is
 *       what the first argument holds.
 *   <li>A name with a space in it is a step of some rewrite, which users cannot call.
 * </ul>
 */
final class Registry implements JavaBody.Registrar {
    private static final Pattern SIGNATURE = Pattern.compile("(.+)\\((.*?)(\\.\\.\\.)?\\) (\\S+)(?: T=(\\S+))?");

    private final Map<String, List<Builtin>> byName = new HashMap<>();
    private ClusterVersion since = Build.NEWEST;

    /** The overloads that are added from here on came with this cluster version. */
    void since(ClusterVersion version) {
        since = version;
    }

    List<Builtin> named(String name) {
        return byName.getOrDefault(name, List.of());
    }

    List<Builtin> all() {
        return new TreeMap<>(byName).values().stream().flatMap(List::stream).toList();
    }

    /** A function that is NULL if an argument is, written as a {@link Template}. */
    void define(String signature, String template) {
        define(signature, call -> call.fill(template));
    }

    void define(String signature, Function<Invocation, String> sql) {
        add(signature, null, new Emitted(true, sql));
    }

    void define(String signature, Function<List<Scalar>, SqlType> result, Function<Invocation, String> sql) {
        add(signature, result, new Emitted(true, sql));
    }

    /** A function that can have a value when an argument is NULL. */
    void defineLenient(String signature, Function<Invocation, String> sql) {
        add(signature, null, new Emitted(false, sql));
    }

    /** Functions and operators that DuckDB has under the same name, with the same meaning. */
    void same(String... signatures) {
        for (String signature : signatures) {
            define(signature, Registry::sameCall);
        }
    }

    static String sameCall(Invocation call) {
        return Character.isLetter(call.name().charAt(0))
                ? call.name() + "(" + call.join(", ") + ")"
                : "(" + (call.arguments().size() == 1 ? call.name() + " " : "") + call.join(" " + call.name() + " ")
                        + ")";
    }

    @Override
    public void specialize(String signature, JavaBody.Factory factory) {
        var listed = new Registry();
        listed.add(signature.replace(")", ") $0"), null, new Builtin.Marker());
        listed.all()
                .forEach(wanted -> named(wanted.name()).stream()
                        .filter(function -> function.overload().equals(wanted.overload()))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(wanted + " in " + signature))
                        .implement(factory));
    }

    /** A function that the binder replaces by calls of others. */
    void expand(String signature, BiFunction<Typing, List<Scalar>, Scalar> expression) {
        add(signature, null, new Expanded(expression));
    }

    /** Another name for a function, or the same one with trailing arguments filled in. */
    void alias(String signature, String target, Scalar... trailing) {
        expand(
                signature,
                (typing, arguments) -> typing.call(
                        target,
                        Stream.concat(arguments.stream(), Stream.of(trailing)).toList()));
    }

    /** An operator that commutes, with its operands the other way round. */
    void swapped(String signature) {
        String name = signature.substring(0, signature.indexOf('('));
        expand(signature, (typing, arguments) -> typing.call(name, arguments.reversed()));
    }

    void add(String signature, @Nullable Function<List<Scalar>, SqlType> result, Body body) {
        Matcher parts = SIGNATURE.matcher(signature);
        if (!parts.matches()) {
            throw new IllegalArgumentException(signature);
        }
        for (String each : Objects.requireNonNullElse(parts.group(5), "T").split("\\|", -1)) {
            List<Overload.Parameter> parameters = Stream.of(
                            parts.group(2).replace("T", each).split(", "))
                    .filter(name -> !name.isEmpty())
                    .map(Overload.Parameter::parse)
                    .toList();
            var overload = new Overload(parameters, parts.group(3) != null);
            var type = result != null ? result : result(parts.group(4).replace("T", each));
            for (String name : parts.group(1).split(",", -1)) {
                byName.computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(new Builtin(name, overload, type, body, since));
            }
        }
    }

    private static Function<List<Scalar>, SqlType> result(String name) {
        return switch (name) {
            case "$0" -> arguments -> arguments.getFirst().type();
            case "$1" -> arguments -> arguments.get(1).type();
            case "$0[]" -> arguments -> arguments.getFirst().type().array();
            case "$1[]" -> arguments -> arguments.get(1).type().array();
            case "element" -> arguments -> arguments.getFirst().type().element();
            default -> {
                SqlType type = SqlType.of(PgType.ofCatalogName(name).orElseThrow());
                yield _ -> type;
            }
        };
    }
}
