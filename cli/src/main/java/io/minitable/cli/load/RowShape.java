package io.minitable.cli.load;

import com.google.common.primitives.Doubles;
import io.minitable.core.MinitableException;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a line must be like to pass for a row under a header. */
final class RowShape {
    private static final Pattern NUMBER = Pattern.compile("(?is).*\\d.*|\\s*([-+]?(nan|inf|infinity))?\\s*");
    private static final Pattern WORD = Pattern.compile("\\p{L}{4}");

    private final List<String> names;
    private final List<String> nulls;
    private final Target target;

    RowShape(List<String> header, FileOptions options, Target target) {
        int named = header.size();
        while (named > 0 && header.get(named - 1).isBlank()) {
            named--;
        }
        this.names = header.subList(0, named);
        this.nulls = options.nulls;
        this.target = target;
    }

    /** The header's names, without the empty ones at its end. */
    List<String> names() {
        return names;
    }

    /** Whether there is a value for each name and no other, and no mere word where a number belongs. */
    boolean fits(List<String> values) {
        return values.size() >= names.size()
                && IntStream.range(0, values.size()).allMatch(field -> fits(field, values.get(field)));
    }

    /** Whether the table could take the values as a row, with some option for the spelling of numbers and dates. */
    boolean canBeStored(List<String> values) {
        return fits(values)
                && IntStream.range(0, names.size()).allMatch(field -> {
                    int position = target.positionOf(names.get(field));
                    return position == Target.UNKNOWN || canBeStored(position, values.get(field));
                });
    }

    private boolean canBeStored(int position, String value) {
        if (value.isEmpty()) {
            return !target.required().contains(target.columns().get(position));
        }
        Optional<PgType> type = PgType.ofCatalogName(target.typeNames().get(position));
        if (type.isEmpty()
                || value.startsWith("[")
                || nulls.contains(value)
                || !WORD.matcher(value).find()) {
            return true;
        }
        try {
            TextValues.parse(type.get(), value, target.zone());
            return true;
        } catch (MinitableException notOfTheType) {
            return false;
        }
    }

    /** Whether some columns are of numbers, and the values have a plain number for each. */
    boolean hasItsNumbers(List<String> values) {
        List<Integer> fields = IntStream.range(0, names.size())
                .filter(field -> target.holdsNumbers(names.get(field)))
                .boxed()
                .toList();
        return !fields.isEmpty()
                && fits(values)
                && fields.stream()
                        .allMatch(field -> Doubles.tryParse(values.get(field).strip()) != null);
    }

    private boolean fits(int field, String value) {
        if (field >= names.size()) {
            return value.isBlank();
        }
        return !target.holdsNumbers(names.get(field))
                || nulls.contains(value)
                || NUMBER.matcher(value).matches();
    }
}
