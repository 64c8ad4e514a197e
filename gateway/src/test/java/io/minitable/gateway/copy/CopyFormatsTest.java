package io.minitable.gateway.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.types.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class CopyFormatsTest {
    private static final List<String> COLUMNS = List.of("a", "b");
    private static final CopyOptions TEXT = CopyOptions.of(Map.of());
    private static final CopyOptions CSV = CopyOptions.of(Map.of("format", List.of("csv")));
    private static final CopyOptions ODD_CSV = CopyOptions.of(
            Map.of("format", List.of("csv"), "delimiter", List.of(";"), "escape", List.of("\\"), "null", List.of("N")));

    @Provide
    Arbitrary<List<List<String>>> awkwardRows() {
        return Arbitraries.strings()
                .withChars("\\.N,;\"\t\r\n x例")
                .ofMaxLength(4)
                .injectNull(0.1)
                .list()
                .ofSize(2)
                .list()
                .ofMaxSize(5);
    }

    @Property(seed = "1")
    void whatIsWrittenIsReadBackHoweverItIsCut(
            @ForAll("awkwardRows") List<List<String>> rows, @ForAll @IntRange(min = 1, max = 9) int pieceBytes) {
        for (CopyOptions options : List.of(TEXT, CSV, ODD_CSV)) {
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            rows.forEach(row -> file.writeBytes(new DelimitedWriter(options, COLUMNS).row(row)));
            assertThat(read(new DelimitedReader(source(file.toByteArray(), pieceBytes), options, COLUMNS)))
                    .isEqualTo(rows);
        }
    }

    @Property(seed = "2")
    void arbitraryBytesGiveRowsOrASqlState(@ForAll @Size(max = 60) byte[] bytes) {
        byte[] afterHeader = HexFormat.of()
                .parseHex(BinaryReader.HEADER + "0002" + HexFormat.of().formatHex(bytes));
        for (RowReader reader : List.of(
                new DelimitedReader(source(bytes, 7), TEXT, COLUMNS),
                new DelimitedReader(source(bytes, 7), CSV, COLUMNS),
                new BinaryReader(source(afterHeader, 7)))) {
            try {
                assertThat(read(reader)).hasSizeLessThanOrEqualTo(bytes.length);
            } catch (MinitableException refused) {
                assertThat(refused.state().code()).isIn("22P04", "22021", "54000");
            }
        }
    }

    @Test
    void aSpreadsheetsFileIsReadAsItLooks() {
        assertThat(read("\uFEFF\"x\",\"two\r\nlines\"\r\n,\"\"\r\nlast,row", CSV))
                .containsExactly(List.of("x", "two\r\nlines"), Arrays.asList(null, ""), List.of("last", "row"));
    }

    @Test
    void aStrayCarriageReturnMakesNoRow() {
        assertThat(read("a\rb\r", TEXT)).containsExactly(List.of("a"), List.of("b"));
        assertThat(read("a\r\nb\n", TEXT)).containsExactly(List.of("a"), List.of("b"));
        assertThatThrownBy(() -> read("a\nb\rc\n", TEXT)).hasMessageContaining("lone carriage return");
        assertThatThrownBy(() -> read("a\rb\nc\n", CSV)).hasMessageContaining("lone carriage return");
    }

    @Test
    void textEscapesAreResolved() {
        assertThat(read("\\101\\x42\\q\t\\\\N\n\\.\n", TEXT)).containsExactly(List.of("ABq", "\\N"));
    }

    @Test
    void rowsAfterTheEndMarkerAreAnErrorRatherThanLost() {
        assertThatThrownBy(() -> read("a,b\n\\.\nc,d\n", CSV)).hasMessageContaining("after the end marker");
    }

    @Test
    void anUnclosedQuoteIsReportedAtTheLineOnWhichItsRowBegan() {
        RowReader reader = new DelimitedReader(source("\"a\nb\",c\n\"d,e\nf,g\n".getBytes(UTF_8), 3), CSV, COLUMNS);
        assertThatThrownBy(() -> read(reader)).hasMessageContaining("unterminated");
        assertThat(reader.line()).isEqualTo(3);
    }

    private static List<List<String>> read(String file, CopyOptions options) {
        return read(new DelimitedReader(source(file.getBytes(UTF_8), 2), options, COLUMNS));
    }

    private static List<List<String>> read(RowReader reader) {
        return Stream.generate(reader::next)
                .takeWhile(Objects::nonNull)
                .map(fields -> fields.stream()
                        .map(field -> field == null ? null : Utf8.decode(field))
                        .toList())
                .toList();
    }

    private static ByteSource source(byte[] bytes, int pieceBytes) {
        Iterator<byte[]> pieces = IntStream.iterate(0, start -> start < bytes.length, start -> start + pieceBytes)
                .mapToObj(start -> Arrays.copyOfRange(bytes, start, Math.min(start + pieceBytes, bytes.length)))
                .iterator();
        return new ByteSource(() -> pieces.hasNext() ? pieces.next() : null);
    }
}
