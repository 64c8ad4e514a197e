package io.minitable.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.json.Json;
import io.minitable.sql.pattern.ByteAutomaton;
import io.minitable.sql.pattern.ByteAutomaton.Finding;
import io.minitable.sql.pattern.ByteAutomaton.State;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Automata that mark the bytes of a column on which a function depends: for {@code doc ->> 'os'}, the value after that key. Their findings
 * only advance, from nothing through begun to found or unknown.
 *
 * <p>They compute no result. Two texts give the same result if nothing is found in either, or if the same bytes are marked in both.
 */
public final class PartFinders {
    private static final int MAX_PATH_BYTES = 80;
    private static final int MAX_SKIPPED_DEPTH = 4;
    private static final int MAX_POSITION = 32;

    private PartFinders() {}

    /** That of a path of keys into a {@code jsonb} column, of a {@code ?} or {@code @>} that tests one such path, or of a {@code split_part} of a column at one byte. Its operands are constants. */
    public static Optional<ByteAutomaton> of(Scalar expression) {
        if (expression instanceof Call call
                && call.name().equals("split_part")
                && Terms.unrelabelled(call.arguments().getFirst()) instanceof Variable
                && call.arguments().get(1) instanceof Constant(String separator, var _)
                && separator.matches("\\p{ASCII}")
                && call.arguments().get(2) instanceof Constant(Integer position, var _)
                && position > 0
                && position <= MAX_POSITION) {
            return Optional.of(ByteAutomaton.from(new Splitting((byte) separator.charAt(0), position - 1, false)));
        }
        List<byte[]> keys = new ArrayList<>();
        Scalar document = expression;
        State atValue = InValue.BEFORE;
        if (expression instanceof Call test
                && test.arguments().getLast() instanceof Constant(String operand, var _)
                && test.arguments().getFirst() instanceof Variable) {
            if (test.name().equals("?")) {
                keys.add(keyOf(operand));
                atValue = new Settled(Finding.FOUND);
            } else if (test.name().equals("@>")) {
                keys.addAll(onlyPathOf(Json.of(operand)));
            }
            document = keys.isEmpty() ? test : test.arguments().getFirst();
        }
        while (document instanceof Call link && JsonTerms.isPath(link)) {
            for (Scalar step :
                    link.arguments().subList(1, link.arguments().size()).reversed()) {
                if (!(step instanceof Constant(String key, var _)) || Json.index(key) != null) {
                    return Optional.empty();
                }
                keys.addFirst(keyOf(key));
            }
            document = link.arguments().getFirst();
        }
        int pathBytes = keys.stream().mapToInt(key -> key.length).sum();
        Scalar column = document instanceof Cast cast ? cast.value() : document;
        return column instanceof Variable
                        && column.type().is(PgType.JSONB)
                        && pathBytes > 0
                        && pathBytes <= MAX_PATH_BYTES
                ? Optional.of(ByteAutomaton.from(new InJson(keys, atValue, 0, Place.BEFORE_OBJECT, 0)))
                : Optional.empty();
    }

    private static byte[] keyOf(String name) {
        return (Json.quoted(name) + ": ").getBytes(UTF_8);
    }

    /** The keys a and b of <code>{"a": {"b": 1}}</code>. None unless they lead to its one scalar. */
    private static List<byte[]> onlyPathOf(Json constant) {
        List<byte[]> keys = new ArrayList<>();
        Json rest = constant;
        while (rest.kind() == Json.Kind.OBJECT && rest.members().size() == 1) {
            Json.Member only = rest.members().getFirst();
            keys.add(keyOf(only.key()));
            rest = only.value();
        }
        return rest.isScalar() ? keys : List.of();
    }

    /** No byte changes it. */
    private record Settled(Finding finding) implements State {
        @Override
        public State after(byte next) {
            return this;
        }
    }

    private record Splitting(byte separator, int toSkip, boolean hasBegun) implements State {
        @Override
        public State after(byte next) {
            if (next != separator) {
                return new Splitting(separator, toSkip, toSkip == 0);
            }
            return toSkip == 0 ? new Settled(Finding.FOUND) : new Splitting(separator, toSkip - 1, false);
        }

        @Override
        public Finding finding() {
            return hasBegun ? Finding.BEGUN : Finding.NOTHING;
        }
    }

    private enum Place {
        BEFORE_OBJECT,
        IN_KEY,
        /** This and the next two are in a member with another key. */
        SKIPPING,
        IN_STRING,
        AFTER_BACKSLASH,
        AFTER_COMMA
    }

    /**
     * On the way to a value in normal JSON.
     *
     * @param keys each with its quotes, its colon and the space after that
     * @param level how many of those have been passed
     * @param count in a key, the bytes that have matched; in a skipped member, the brackets that are open
     */
    private record InJson(List<byte[]> keys, State atValue, int level, Place place, int count) implements State {
        private InJson at(Place next, int nextCount) {
            return new InJson(keys, atValue, level, next, nextCount);
        }

        @Override
        public State after(byte next) {
            return switch (place) {
                // For ?, an array or a string can have a key too.
                case BEFORE_OBJECT -> next == '{' ? at(Place.IN_KEY, 0) : new Settled(Finding.UNKNOWN);
                case IN_KEY -> inKey(keys.get(level), next);
                case SKIPPING -> skipping(next);
                case IN_STRING ->
                    next == '"' ? at(Place.SKIPPING, count) : next == '\\' ? at(Place.AFTER_BACKSLASH, count) : this;
                case AFTER_BACKSLASH -> at(Place.IN_STRING, count);
                case AFTER_COMMA -> at(Place.IN_KEY, 0);
            };
        }

        private State inKey(byte[] key, byte next) {
            if (next != key[count]) {
                State skipped = at(Place.SKIPPING, 0);
                for (int i = 0; i < count; i++) {
                    skipped = skipped.after(key[i]);
                }
                return skipped.after(next);
            } else if (count + 1 < key.length) {
                return at(Place.IN_KEY, count + 1);
            }
            return level + 1 == keys.size() ? atValue : new InJson(keys, atValue, level + 1, Place.BEFORE_OBJECT, 0);
        }

        private State skipping(byte next) {
            return switch (next) {
                case '"' -> at(Place.IN_STRING, count);
                case '{', '[' ->
                    count == MAX_SKIPPED_DEPTH ? new Settled(Finding.UNKNOWN) : at(Place.SKIPPING, count + 1);
                case '}', ']' -> count == 0 ? new Settled(Finding.NOTHING) : at(Place.SKIPPING, count - 1);
                case ',' -> count == 0 ? at(Place.AFTER_COMMA, 0) : this;
                default -> this;
            };
        }

        @Override
        public Finding finding() {
            return Finding.NOTHING;
        }
    }

    /** Only a scalar is followed to its end. */
    private enum InValue implements State {
        BEFORE,
        STRING,
        AFTER_BACKSLASH,
        WORD;

        @Override
        public State after(byte next) {
            return switch (this) {
                case BEFORE -> next == '"' ? STRING : next == '{' || next == '[' ? new Settled(Finding.UNKNOWN) : WORD;
                case STRING -> next == '"' ? new Settled(Finding.FOUND) : next == '\\' ? AFTER_BACKSLASH : STRING;
                case AFTER_BACKSLASH -> STRING;
                case WORD -> next == ',' || next == '}' ? new Settled(Finding.FOUND) : WORD;
            };
        }

        @Override
        public Finding finding() {
            return this == BEFORE ? Finding.NOTHING : Finding.BEGUN;
        }
    }
}
