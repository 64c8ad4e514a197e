package io.minitable.vector.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 63, 64, 65, 1000})
    void aPageComesBackAsItWas(int rowCount) {
        var random = new SplittableRandom(rowCount);
        List<SqlType> types = List.of(SqlType.BIGINT, SqlType.DOUBLE, SqlType.TEXT, SqlType.numeric(38, 2));
        for (int bits = 0; bits <= Long.SIZE; bits++) {
            List<Object[]> rows = new ArrayList<>();
            for (int i = 0; i < rowCount; i++) {
                long number = bits == 0 ? -5 : random.nextLong() >> (Long.SIZE - bits);
                Object[] row = {
                    number,
                    number / 3.0,
                    "é".repeat((int) (number & 7)),
                    BigDecimal.valueOf(number, 1).pow(2)
                };
                row[random.nextInt(row.length)] = null;
                rows.add(row);
            }
            assertThat(decoded(PageCodec.encode(Page.of(types, 0, rows.iterator())), types))
                    .containsExactlyElementsOf(rows);
        }
    }

    @Test
    void longStringsAreSpreadOverSeveralPages() {
        List<Object[]> rows = IntStream.range(0, 9)
                .mapToObj(i -> new Object[] {i == 4 ? null : String.valueOf(i).repeat(2 << 20)})
                .toList();
        List<ByteString> pages = PageCodec.encode(Page.of(List.of(SqlType.TEXT), 0, rows.iterator()));
        assertThat(pages).allMatch(page -> page.size() < 5 << 20);
        assertThat(decoded(pages, List.of(SqlType.TEXT))).containsExactlyElementsOf(rows);
    }

    private static List<Object[]> decoded(List<ByteString> pages, List<SqlType> types) {
        List<Column> like = Page.of(types, 0, Collections.emptyIterator()).columns();
        List<Object[]> rows = new ArrayList<>();
        pages.forEach(page -> PageCodec.decode(page, like::get).rows().forEachRemaining(rows::add));
        return rows;
    }
}
