package io.minitable.gateway.settings;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.types.value.TextValues;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One setting that a session knows.
 *
 * @param normalize gives the form in which a value is shown, or throws if the value is not allowed
 */
public record Setting(String name, String fallback, UnaryOperator<String> normalize) {
    static Setting anyText(String name, String fallback) {
        return new Setting(name, fallback, value -> value);
    }

    static Setting fixed(String name, String value) {
        return new Setting(name, value, _ -> {
            throw new SqlState("55P02").error("parameter \"" + name + "\" cannot be changed");
        });
    }

    static Setting flag(String name, String fallback) {
        return new Setting(name, fallback, value -> TextValues.parseBoolean(value) ? "on" : "off");
    }

    /** The first choice is the default. */
    static Setting oneOf(String name, String... choices) {
        return new Setting(
                name,
                choices[0],
                value -> Stream.of(choices)
                        .filter(value::equalsIgnoreCase)
                        .findFirst()
                        .orElseThrow(() -> allowed("Available values: " + String.join(", ", choices) + ".")));
    }

    static Setting duration(String name, String fallback) {
        return new Setting(name, fallback, value -> Durations.format(Durations.parse(value)));
    }

    /** Microseconds since the Unix epoch, or empty for none. */
    static Setting timestamp(String name) {
        return new Setting(name, "", value -> {
            if (value.isEmpty() || value.equalsIgnoreCase("none")) {
                return "";
            }
            if (!value.matches("[0-9]{1,18}")) {
                throw allowed("Give a watermark or a _commit_ts: microseconds since 1970.");
            }
            return Long.valueOf(value).toString();
        });
    }

    /** For a normalizer to throw; the hint says what is allowed. */
    static MinitableException allowed(String hint) {
        return SqlState.INVALID_PARAMETER_VALUE.error(hint);
    }

    String checked(String value) {
        try {
            return normalize.apply(value);
        } catch (MinitableException refused) {
            if (!refused.state().isDataException()) {
                throw refused;
            }
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "invalid value for parameter \"" + name + "\": \"" + value + "\"",
                    Objects.requireNonNullElse(refused.hint(), refused.getMessage()));
        }
    }
}
