package io.minitable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.minitable.core.SqlState;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Numbers that are computed from texts: hashes, checksums, edit distances, and the value of a string of bits. */
final class TextDigests {
    private static final int MAX_EDITED_CHARACTERS = 255;

    /** The rotations of Bob Jenkins's lookup3, in the order of its steps. */
    private static final List<Integer> MIXING = List.of(4, 6, 8, 16, 19, 4);

    private static final List<Integer> FINISHING = List.of(14, 11, 25, 16, 4, 14, 24);
    private static final int BLOCK_BYTES = 3 * Integer.BYTES;

    private TextDigests() {}

    static void register(Registry registry) {
        for (String signature : List.of(
                "hashtext(text) int4",
                "hashtextextended(text, int8) int8",
                "crc32,crc32c(bytea) int8",
                "levenshtein(text, text) int4",
                "levenshtein(text, text, int4, int4, int4) int4",
                "bits as int4(text, int4) int4",
                "bits as int8(text, int4) int8")) {
            registry.define(signature, InWorker.DIGEST::call);
        }
        registry.implement("hashtext(text)", row -> (long) (int) hash(row.text(0), 0));
        registry.implement("hashtextextended(text, int8)", row -> hash(row.text(0), row.whole(1)));
    }

    static Object apply(List<String> given) {
        String text = given.get(1);
        return switch (given.getFirst()) {
            case "hashtext" -> (int) hash(text, 0);
            case "hashtextextended" -> hash(text, Long.parseLong(given.getLast()));
            case "crc32" ->
                Hashing.crc32().hashBytes(HexFormat.of().parseHex(text)).padToLong();
            case "crc32c" ->
                Hashing.crc32c().hashBytes(HexFormat.of().parseHex(text)).padToLong();
            case "bits as int4" -> (int) bits(text, Integer.parseInt(given.getLast()));
            case "bits as int8" -> bits(text, Integer.parseInt(given.getLast()));
            default -> {
                int[] costs = given.size() > 3
                        ? given.stream().skip(3).mapToInt(Integer::parseInt).toArray()
                        : new int[] {1, 1, 1};
                yield distance(
                        text.codePoints().toArray(), given.get(2).codePoints().toArray(), costs[0], costs[1], costs[2]);
            }
        };
    }

    /** PostgreSQL's variant of lookup3, as a little-endian server computes it. The low half is the hash without a seed. */
    private static long hash(String text, long seed) {
        byte[] bytes = text.getBytes(UTF_8);
        int[] state = new int[3];
        Arrays.fill(state, 0x9e3779b9 + bytes.length + 3_923_095);
        if (seed != 0) {
            state[0] += (int) (seed >>> Integer.SIZE);
            state[1] += (int) seed;
            mix(state);
        }
        int wholeBlocks = bytes.length - bytes.length % BLOCK_BYTES;
        for (int i = 0; i < bytes.length; i++) {
            int word = i % BLOCK_BYTES / Integer.BYTES;
            // A short last block leaves the lowest byte of the third word alone.
            int place = i % Integer.BYTES + (i >= wholeBlocks && word == 2 ? 1 : 0);
            state[word] += Byte.toUnsignedInt(bytes[i]) << (Byte.SIZE * place);
            if (i % BLOCK_BYTES == BLOCK_BYTES - 1) {
                mix(state);
            }
        }
        for (int step = 0; step < FINISHING.size(); step++) {
            int other = state[(step + 1) % 3];
            state[(step + 2) % 3] = (state[(step + 2) % 3] ^ other) - Integer.rotateLeft(other, FINISHING.get(step));
        }
        return ((long) state[1] << Integer.SIZE) | Integer.toUnsignedLong(state[2]);
    }

    private static void mix(int[] state) {
        for (int step = 0; step < MIXING.size(); step++) {
            int other = state[(step + 2) % 3];
            state[step % 3] = (state[step % 3] - other) ^ Integer.rotateLeft(other, MIXING.get(step));
            state[(step + 2) % 3] += state[(step + 1) % 3];
        }
    }

    /** The first bits of {@code x1f} or {@code b0101}, with zeros after them if they are too few. */
    private static long bits(String text, int count) {
        boolean isHex = text.regionMatches(true, 0, "x", 0, 1);
        String digits = text.replaceFirst("(?i)^[xb]", "");
        if (!digits.matches(isHex ? "\\p{XDigit}*" : "[01]*")) {
            throw SqlState.INVALID_TEXT_REPRESENTATION.error(
                    "a string of bits has a character that is no " + (isHex ? "hexadecimal" : "binary") + " digit");
        }
        int width = isHex ? 4 : 1;
        return Long.parseUnsignedLong(Strings.padEnd(digits, Long.SIZE, '0'), 0, Long.SIZE / width, 1 << width)
                >>> (Long.SIZE - count);
    }

    private static int distance(int[] from, int[] to, int insertion, int deletion, int substitution) {
        if (Math.min(from.length, to.length) > 0 && Math.max(from.length, to.length) > MAX_EDITED_CHARACTERS) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "levenshtein argument exceeds maximum length of " + MAX_EDITED_CHARACTERS + " characters");
        }
        // For each start of the target, the cost of making it from as much of the source as has been read.
        int[] costs = IntStream.rangeClosed(0, to.length)
                .map(length -> length * insertion)
                .toArray();
        for (int character : from) {
            int diagonal = costs[0];
            costs[0] += deletion;
            for (int i = 1; i <= to.length; i++) {
                int kept = diagonal + (character == to[i - 1] ? 0 : substitution);
                diagonal = costs[i];
                costs[i] = Ints.min(kept, costs[i] + deletion, costs[i - 1] + insertion);
            }
        }
        return costs[to.length];
    }
}
