package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses {@link Symbols} for a column, and writes its values as their codes.
 *
 * <p>It learns in rounds. Each encodes a sample with the symbols so far, and keeps those symbols and pairs of neighbours that cover the
 * most bytes. The same values always give the same symbols.
 */
final class SymbolEncoder {
    private static final int ROUNDS = 7;
    private static final int SAMPLE_BYTES = 16 << 10;
    private static final int MAX_PIECE_BYTES = 256;

    /** A symbol is found by the hash of its first five bytes if it has as many, or of its first three, or by its first two. */
    private static final int LONG_KEY = 5;

    private static final int SHORT_KEY = 3;
    private static final int HASH_BITS = 12;

    /** While learning, a token is a code, or 256 plus an escaped byte. */
    private static final int TOKENS = 2 * Symbols.CODES;

    final Symbols symbols = new Symbols();

    private final byte[] byLongKey = new byte[1 << HASH_BITS];
    private final byte[] byShortKey = new byte[1 << HASH_BITS];
    private final byte[] byTwoBytes = new byte[1 << Character.SIZE];
    private final byte[] byOneByte = new byte[Symbols.CODES];

    private record Candidate(long word, int length) {
        Candidate followedBy(Candidate next) {
            return new Candidate(
                    word | (next.word << (Byte.SIZE * length)), Math.min(Long.BYTES, length + next.length));
        }
    }

    /** Takes the first candidates whose places in the tables are free. */
    private SymbolEncoder(List<Candidate> bestFirst) {
        Stream.of(byLongKey, byShortKey, byOneByte).forEach(table -> Arrays.fill(table, (byte) Symbols.ESCAPE));
        int count = 0;
        for (int i = 0; i < bestFirst.size() && count < Symbols.ESCAPE; i++) {
            Candidate symbol = bestFirst.get(i);
            if (symbol.length == 2 || claim(symbol, count)) {
                symbols.words[count] = symbol.word;
                symbols.lengths[count++] = (byte) symbol.length;
            }
        }
        for (int second = 0; second < Symbols.CODES; second++) {
            System.arraycopy(byOneByte, 0, byTwoBytes, second * Symbols.CODES, Symbols.CODES);
        }
        for (int code = 0; code < count; code++) {
            if (symbols.lengths[code] == 2) {
                byTwoBytes[(int) symbols.words[code]] = (byte) code;
            }
        }
    }

    private boolean claim(Candidate symbol, int code) {
        byte[] table = symbol.length == 1 ? byOneByte : symbol.length < LONG_KEY ? byShortKey : byLongKey;
        int slot = symbol.length == 1
                ? (int) symbol.word
                : hash(symbol.word, symbol.length < LONG_KEY ? SHORT_KEY : LONG_KEY);
        if (table[slot] != (byte) Symbols.ESCAPE) {
            return false;
        }
        table[slot] = (byte) code;
        return true;
    }

    private static int hash(long word, int keyBytes) {
        return (int)
                (((word << (Long.SIZE - Byte.SIZE * keyBytes)) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - HASH_BITS));
    }

    static SymbolEncoder learn(ByteValues values) {
        int[] rows = IntStream.range(0, values.rowCount())
                .filter(row -> values.lengths[row] > 0)
                .toArray();
        var random = new SplittableRandom(rows.length);
        var encoder = new SymbolEncoder(List.of());
        char[] pairCounts = new char[TOKENS * TOKENS];
        for (int round = 1; round <= ROUNDS && rows.length > 0; round++) {
            int[] tokens = encoder.sample(
                    values, rows, round == ROUNDS ? 2 * SAMPLE_BYTES : SAMPLE_BYTES * round / (ROUNDS - 1), random);
            Map<Candidate, Integer> gains = encoder.gainsOfTokens(tokens);
            if (round < ROUNDS) {
                encoder.addGainsOfPairs(tokens, pairCounts, gains);
            }
            encoder = new SymbolEncoder(gains.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .map(Map.Entry::getKey)
                    .toList());
        }
        return encoder;
    }

    /** The tokens of pieces of random rows, each followed by {@link Symbols#ESCAPE}. */
    private int[] sample(ByteValues values, int[] rows, int bytes, SplittableRandom random) {
        int[] tokens = Heap.ints(2 * (bytes + MAX_PIECE_BYTES));
        int count = 0;
        for (int left = bytes; left > 0; ) {
            int row = rows[random.nextInt(rows.length)];
            int length = Math.min(values.lengths[row], MAX_PIECE_BYTES);
            int at = values.offsets[row] + random.nextInt(values.lengths[row] - length + 1);
            for (int end = at + length; at < end; ) {
                int code = longestAt(values.arrays[row], at, end);
                tokens[count++] = code == Symbols.ESCAPE ? Symbols.CODES + (values.arrays[row][at] & 0xFF) : code;
                at += Math.max(1, symbols.lengths[code]);
            }
            tokens[count++] = Symbols.ESCAPE;
            left -= length;
        }
        return Heap.copyOf(tokens, count);
    }

    /** A single byte counts several times, because without a code it takes two, and a branch to decode. */
    private Map<Candidate, Integer> gainsOfTokens(int[] tokens) {
        int[] counts = new int[TOKENS];
        for (int token : tokens) {
            counts[token]++;
        }
        Map<Candidate, Integer> gains = new LinkedHashMap<>();
        for (int token = 0; token < TOKENS; token++) {
            if (token != Symbols.ESCAPE && counts[token] > 0) {
                Candidate symbol = candidateOf(token);
                gains.merge(symbol, counts[token] * (symbol.length == 1 ? Long.BYTES : symbol.length), Integer::sum);
            }
        }
        return gains;
    }

    /** The counts are zero before and after. */
    private void addGainsOfPairs(int[] tokens, char[] counts, Map<Candidate, Integer> gains) {
        for (int i = 1; i < tokens.length; i++) {
            counts[tokens[i - 1] * TOKENS + tokens[i]]++;
        }
        for (int i = 1; i < tokens.length; i++) {
            int pair = tokens[i - 1] * TOKENS + tokens[i];
            if (counts[pair] > 2 && tokens[i - 1] != Symbols.ESCAPE && tokens[i] != Symbols.ESCAPE) {
                Candidate first = candidateOf(tokens[i - 1]);
                if (first.length < Long.BYTES) {
                    Candidate both = first.followedBy(candidateOf(tokens[i]));
                    gains.merge(both, counts[pair] * both.length, Integer::sum);
                }
            }
            counts[pair] = 0;
        }
    }

    private Candidate candidateOf(int token) {
        return token < Symbols.CODES
                ? new Candidate(symbols.words[token], symbols.lengths[token])
                : new Candidate(token - Symbols.CODES, 1);
    }

    /** The code of the longest symbol with which a range starts, or {@link Symbols#ESCAPE}. */
    private int longestAt(byte[] text, int at, int end) {
        long next = at <= text.length - Long.BYTES
                ? Bytes.longAt(text, at)
                : Bytes.longAt(Arrays.copyOfRange(text, at, at + Long.BYTES), 0);
        int left = end - at;
        int code = (left > 1 ? byTwoBytes[(char) next] : byOneByte[(int) next & 0xFF]) & 0xFF;
        code = better(code, byShortKey[hash(next, SHORT_KEY)] & 0xFF, next, left);
        return better(code, byLongKey[hash(next, LONG_KEY)] & 0xFF, next, left);
    }

    /** The second code if its symbol is what comes next. It has no branch, which would be guessed wrongly. */
    private int better(int known, int longer, long next, int left) {
        int length = symbols.lengths[longer];
        int same = Math.min(left, Long.numberOfTrailingZeros(next ^ symbols.words[longer]) >>> 3);
        int misses = ((same - length) | (length - 1)) >> 31;
        return longer ^ ((longer ^ known) & misses);
    }

    /** Writes a value's codes, at most two for each byte, from a place on. Returns where they end. */
    int encode(byte[] text, int from, int to, byte[] codes, int start) {
        int end = start;
        for (int at = from; at < to; ) {
            int code = longestAt(text, at, to);
            codes[end++] = (byte) code;
            if (code == Symbols.ESCAPE) {
                codes[end++] = text[at++];
            } else {
                at += symbols.lengths[code];
            }
        }
        return end;
    }
}
