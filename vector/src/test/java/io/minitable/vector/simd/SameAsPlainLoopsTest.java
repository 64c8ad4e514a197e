package io.minitable.vector.simd;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.vector.block.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SameAsPlainLoopsTest {
    private final Random random = new Random(1);

    /** It also runs in a JVM of its own, whose vectors are narrower than the processor's. */
    public static void main(String[] arguments) {
        var test = new SameAsPlainLoopsTest();
        test.storedValuesAreTestedAndUnpacked();
        test.valuesArePackedAndFilledUpToTheEndOfTheirArray();
        test.quotientsNextToAMultipleAreExact();
    }

    @Test
    void theWidestVectorsGiveWhatPlainLoopsDo() {
        main(new String[0]);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void narrowerVectorsGiveTheSame(int bytes) throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:MaxVectorSize=" + bytes,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName())
                .redirectErrorStream(true)
                .start();
        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", output).isZero();
    }

    private long anyWord() {
        long word = -1;
        for (int thinnings = random.nextInt(6); thinnings > 0; thinnings--) {
            word &= random.nextLong();
        }
        return random.nextInt(4) == 0 ? ~word : word;
    }

    private static IntStream bitsOf(long word) {
        return IntStream.range(0, Long.SIZE).filter(bit -> (word >>> bit & 1) != 0);
    }

    private void storedValuesAreTestedAndUnpacked() {
        byte[] stored = new byte[1024];
        for (int i = 0; i < 1000; i++) {
            random.nextBytes(stored);
            int width = 1 << random.nextInt(4);
            int offset = random.nextInt(100);
            long bits = -1L >>> (Long.SIZE - Byte.SIZE * width);
            long[] values = bitsOf(-1)
                    .mapToLong(row -> Bytes.longAt(stored, offset + row * width) & bits)
                    .toArray();
            long low = Long.compareUnsigned(values[3], values[40]) < 0 ? values[3] : values[40];
            long span = values[3] + values[40] - 2 * low;
            long inside = bitsOf(-1)
                    .filter(row -> Long.compareUnsigned(values[row] - low, span) <= 0)
                    .mapToLong(row -> 1L << row)
                    .sum();
            assertThat(Ranges.ofStored(stored, offset, width, low, span)).isEqualTo(inside);
            assertThat(Ranges.of(values, 3, Long.SIZE, low, span)).isEqualTo(inside >>> 3);
            assertThat(Ranges.zeros(values, 0, 61, 3))
                    .isEqualTo(IntStream.range(0, 61)
                            .filter(row -> (values[row] & 3) == 0)
                            .mapToLong(row -> 1L << row)
                            .sum());

            long[] others =
                    bitsOf(-1).mapToLong(row -> values[row * row % Long.SIZE]).toArray();
            assertThat(Ranges.less(values, others, 0))
                    .isEqualTo(bitsOf(-1)
                            .filter(row -> values[row] < others[row])
                            .mapToLong(row -> 1L << row)
                            .sum());

            long word = anyWord();
            long[] out = new long[5 + Long.bitCount(word) + random.nextInt(40)];
            Packing.unpack(stored, offset, width, -7, word, out, 5);
            assertThat(Arrays.copyOfRange(out, 5, 5 + Long.bitCount(word)))
                    .isEqualTo(bitsOf(word).mapToLong(row -> values[row] - 7).toArray());
        }
    }

    private void valuesArePackedAndFilledUpToTheEndOfTheirArray() {
        for (int i = 0; i < 1000; i++) {
            long word = anyWord();
            int at = random.nextInt(Long.SIZE + 1);
            int[] wanted = bitsOf(word).map(bit -> Long.SIZE + bit).toArray();
            long[] values = LongStream.range(0, 128).toArray();
            Packing.pack(values, Long.SIZE, word, at);
            assertThat(Arrays.copyOfRange(values, at, at + wanted.length))
                    .isEqualTo(Arrays.stream(wanted).asLongStream().toArray());

            int[] out = new int[128];
            Packing.pack(IntStream.range(0, 128).toArray(), Long.SIZE, word, out, at);
            assertThat(Arrays.copyOfRange(out, at, at + wanted.length)).isEqualTo(wanted);

            int[] listed = new int[at + wanted.length + random.nextInt(40)];
            Packing.list(word, Long.SIZE, listed, at);
            assertThat(Arrays.copyOfRange(listed, at, at + wanted.length)).isEqualTo(wanted);
            int[] flags = bitsOf(-1).map(bit -> -(int) (word >>> bit & 1)).toArray();
            assertThat(Ranges.equal(flags, 3, Long.SIZE, -1)).isEqualTo(word >>> 3);

            long[] filled = new long[128];
            LongLoops.fill(filled, Long.SIZE, word, 1);
            assertThat(IntStream.range(0, 128)
                            .filter(place -> filled[place] == 1)
                            .toArray())
                    .isEqualTo(wanted);
        }
    }

    private void quotientsNextToAMultipleAreExact() {
        long limit = LongLoops.EXACT_IN_DOUBLES / 2;
        for (int i = 0; i < 1000; i++) {
            long divisor = random.nextLong(1, 2L << random.nextInt(50));
            long shift = random.nextLong() >> 4;
            long[] dividends = random.longs(64, 0, limit)
                    .map(any -> Math.clamp(any - any % divisor + random.nextInt(-1, 2), 0, limit - 1))
                    .toArray();
            long[] values =
                    Arrays.stream(dividends).map(dividend -> dividend - shift).toArray();
            assertThat(LongLoops.divide(values, 64, shift, divisor, -9)).isEqualTo(64);
            assertThat(values)
                    .isEqualTo(Arrays.stream(dividends)
                            .map(dividend -> dividend / divisor - 9)
                            .toArray());
        }
    }
}
