package io.minitable.gateway.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.SqlState;
import io.minitable.rpc.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InParallelTest {
    private static final int ROWS = 5_000;
    private static final int ROW_BYTES = 1_000;

    private final List<Integer> delivered = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 255, 256, 3_000, ROWS - 1})
    void theFirstFailureComesAfterAllTheRowsBeforeItInOrder(int firstBad) {
        InParallel<Integer, Integer> converter = new InParallel<>(
                new MemoryAccount(1 << 30),
                row -> {
                    if (row >= firstBad) {
                        throw SqlState.INVALID_PARAMETER_VALUE.error("row " + row);
                    }
                    return row;
                },
                delivered::add);

        assertThatThrownBy(() -> {
                    IntStream.range(0, ROWS).forEach(row -> converter.add(row, ROW_BYTES));
                    converter.finish();
                })
                .hasMessage("row " + firstBad);
        assertThat(delivered).isEqualTo(IntStream.range(0, firstBad).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {ROW_BYTES, 1 << 20})
    void holdsOnlyAFewMegabytes(int rowBytes) {
        InParallel<Integer, Integer> converter =
                new InParallel<>(new MemoryAccount(1 << 30), row -> row, delivered::add);
        for (int added = 1; added <= ROWS; added++) {
            converter.add(added, rowBytes);
            assertThat((long) (added - delivered.size()) * rowBytes).isLessThanOrEqualTo(4 << 20);
        }
        converter.finish();
        assertThat(delivered).hasSize(ROWS).isSorted();
    }
}
