package io.minitable.cli.load;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What a line must be like to pass for a row under a header. */
final class RowShape {
    private static final Pattern NUMBER = Pattern.compile("(?is).*\\d.*|\\s*([-+]?(nan|inf|infinity))?\\s*");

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
