package io.minitable.sql.function;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Shares out the memory that DuckDB does not count. It builds repeated, padded and replaced text, and the lists of series,
 * outside its limit, so each such call checks its size against a limit in the SQL. A statement gets a few whole limits,
 * and if it has more calls than that, they get equal parts.
 */
public final class Allowance {
    private static final String SHARED = "shared by";
    private static final int WHOLE_LIMITS = 4;

    private Allowance() {}

    static void register(Registry registry) {
        registry.defineLenient(SHARED + "(any, int4) $0", call -> call.printer().apply(call.argument(0)));
    }

    /**
     * Notes on the first argument of each such call how many there are, so that the number travels with it to any server.
     *
     * @param replaceAll gives the statement with every part of every expression replaced
     */
    public static <T> T share(T statement, Function<UnaryOperator<Scalar>, T> replaceAll) {
        int[] calls = {0};
        var _ = replaceAll.apply(part -> {
            calls[0] += part instanceof Call call && builds(call) ? 1 : 0;
            return part;
        });
        return calls[0] <= WHOLE_LIMITS
                ? statement
                : replaceAll.apply(part -> part instanceof Call call && builds(call) ? sharedBy(calls[0], call) : part);
    }

    /** The argument without the note that {@link #share} may have put on it. */
    public static Scalar plain(Scalar argument) {
        return argument instanceof Call note && note.name().equals(SHARED)
                ? note.arguments().getFirst()
                : argument;
    }

    /** This call's part of a limit. */
    static long of(Invocation call, long whole) {
        return call.argument(0) instanceof Call note
                        && note.name().equals(SHARED)
                        && note.arguments().getLast() instanceof Constant(Integer calls, var _)
                ? whole * WHOLE_LIMITS / calls
                : whole;
    }

    /** Whether a replacement can make the text longer by more than a small factor. */
    static boolean lengthens(Scalar replacement) {
        return !(replacement instanceof Constant(String text, var _) && text.length() <= 1);
    }

    /** Whether the call can give a value far larger than its arguments. */
    public static boolean builds(Call call) {
        return switch (call.name()) {
            case "repeat", "lpad", "rpad", "generate_series", ArrayFunctions.CALENDAR_SERIES -> true;
            case "replace", "regexp_replace" -> lengthens(call.arguments().get(2));
            default -> false;
        };
    }

    private static Call sharedBy(int calls, Call call) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        Scalar first = arguments.getFirst();
        arguments.set(0, new Call(SHARED, List.of(first, Scalars.integer(calls)), first.type()));
        return new Call(call.name(), arguments, call.type());
    }
}
