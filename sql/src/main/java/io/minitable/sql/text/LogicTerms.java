package io.minitable.sql.text;

import io.minitable.sql.function.JavaBody.Declined;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.types.SqlType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparisons, logic and choices inside a function of text. An operand is evaluated only if the result depends on it. */
final class LogicTerms {
    private LogicTerms() {}

    /** Null for any other function. */
    static @Nullable Term of(Terms terms, Call call) {
        return switch (call.name()) {
            case "and", "or" ->
                junction(terms, terms.arguments(call), call.name().equals("or") ? 1 : 0);
            case "not" -> {
                Term operand = terms.argument(call, 0);
                yield terms.strict(out -> out.set(operand.number == 0), operand);
            }
            case "is null", "is unknown" -> {
                Term operand = terms.argument(call, 0);
                yield terms.strict(out -> out.set(!operand.evaluate()));
            }
            case "is true", "is false" -> {
                Term operand = terms.argument(call, 0);
                int truth = call.name().equals("is true") ? 1 : 0;
                yield terms.strict(out -> out.set(operand.evaluate() && operand.number == truth));
            }
            case "=", "<>", "<", "<=", ">", ">=" -> comparison(terms, call);
            case "in" -> membership(terms, terms.arguments(call), comparesTexts(call));
            case "is distinct from", "nullif" -> distinction(terms, call);
            case "case" -> choice(terms, call);
            case "coalesce" -> firstPresent(terms, call);
            default -> null;
        };
    }

    private static Term junction(Terms terms, Term[] operands, int deciding) {
        return terms.strict(out -> {
            boolean isKnown = true;
            for (Term operand : operands) {
                if (!operand.evaluate()) {
                    isKnown = false;
                } else if (operand.number == deciding) {
                    return out.set(deciding);
                }
            }
            return isKnown && out.set(1 - deciding);
        });
    }

    /** Whether the operands are texts rather than whole numbers. Any others are declined. */
    private static boolean comparesTexts(Call call) {
        boolean areTexts = call.arguments().stream().allMatch(operand -> Terms.isText(operand.type()));
        Declined.unless(areTexts || call.arguments().stream().allMatch(operand -> Terms.isWhole(operand.type())));
        return areTexts;
    }

    private static boolean areEqual(Term left, Term right, boolean areTexts) {
        return areTexts ? left.hasText(right.bytes, right.start, right.end) : left.number == right.number;
    }

    private static Term comparison(Terms terms, Call call) {
        boolean areTexts = comparesTexts(call);
        Term left = terms.argument(call, 0);
        Term right = terms.argument(call, 1);
        boolean ifLess = call.name().contains("<");
        boolean ifEqual = call.name().contains("=");
        boolean ifGreater = call.name().contains(">");
        return terms.strict(
                out -> {
                    int order = areTexts
                            ? Arrays.compareUnsigned(
                                    left.bytes, left.start, left.end, right.bytes, right.start, right.end)
                            : Long.compare(left.number, right.number);
                    return out.set(order < 0 ? ifLess : order == 0 ? ifEqual : ifGreater);
                },
                left,
                right);
    }

    private static Term membership(Terms terms, Term[] operands, boolean areTexts) {
        return terms.strict(
                out -> {
                    boolean isKnown = true;
                    for (int i = 1; i < operands.length; i++) {
                        if (!operands[i].evaluate()) {
                            isKnown = false;
                        } else if (areEqual(operands[0], operands[i], areTexts)) {
                            return out.set(true);
                        }
                    }
                    return isKnown && out.set(false);
                },
                operands[0]);
    }

    private static Term distinction(Terms terms, Call call) {
        boolean areTexts = comparesTexts(call);
        Term left = terms.argument(call, 0);
        Term right = terms.argument(call, 1);
        if (call.name().equals("nullif")) {
            return terms.strict(out -> !(right.evaluate() && areEqual(left, right, areTexts)) && out.set(left), left);
        }
        return terms.strict(out -> {
            boolean isPresent = left.evaluate();
            return out.set(isPresent != right.evaluate() || (isPresent && !areEqual(left, right, areTexts)));
        });
    }

    /** One of the values that a choice may give, which must need no conversion. */
    private static Term result(Terms terms, Scalar value, SqlType type) {
        Declined.unless(value.type().equals(type)
                || Scalars.isNull(value)
                || (Terms.isText(value.type()) && Terms.isText(type)));
        return terms.of(value);
    }

    /** The arguments are conditions and their results by turns, and then the result if none holds. */
    private static Term choice(Terms terms, Call call) {
        Term[] parts = new Term[call.arguments().size()];
        int last = parts.length - 1;
        Arrays.setAll(
                parts,
                i -> i % 2 == 0 && i < last
                        ? terms.argument(call, i)
                        : result(terms, call.arguments().get(i), call.type()));
        return terms.strict(out -> {
            int test = 0;
            while (test < last && !(parts[test].evaluate() && parts[test].number != 0)) {
                test += 2;
            }
            Term chosen = parts[Math.min(test + 1, last)];
            return chosen.evaluate() && out.set(chosen);
        });
    }

    private static Term firstPresent(Terms terms, Call call) {
        Term[] options = call.arguments().stream()
                .map(each -> result(terms, each, call.type()))
                .toArray(Term[]::new);
        return terms.strict(out -> {
            for (Term option : options) {
                if (option.evaluate()) {
                    return out.set(option);
                }
            }
            return false;
        });
    }
}
