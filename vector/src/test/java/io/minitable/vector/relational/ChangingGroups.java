package io.minitable.vector.relational;

import com.google.common.primitives.Longs;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Kept groups as a gateway has them, by a text and a hash part, of which some change, leave or come at each step. */
final class ChangingGroups {
    static final List<Table.Field> FIELDS = List.of(
            new Table.Field("k", SqlType.TEXT),
            new Table.Field("part", SqlType.BIGINT),
            new Table.Field("n", SqlType.BIGINT),
            new Table.Field("x", SqlType.DOUBLE),
            new Table.Field("d", SqlType.numeric(36, 2)));

    private static final int PARTS = 4;

    private final RandomGenerator random;
    private final Object lineage = new Object();
    private final ColumnAppender keys = new ColumnAppender(SqlType.TEXT, 0);
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private final List<Long> changedAt = new ArrayList<>();
    private final BitSet live = new BitSet();
    private long version;

    ChangingGroups(int rowCount, long seed) {
        random = new SplittableRandom(seed);
        IntStream.range(0, rowCount).forEach(_ -> add());
    }

    private void add() {
        int group = rows.size() / PARTS;
        keys.add(group == 3 ? null : "www.host" + Integer.toHexString((group * 0x9E3779B1) >>> 4));
        rows.add(new Object[0]);
        changedAt.add(0L);
        change(rows.size() - 1);
    }

    /** Its doubles have few bits, so their sums are exact in any order. */
    private void change(int row) {
        rows.set(row, new @Nullable Object[] {
            row % PARTS,
            (long) (1 / (random.nextDouble() + 1e-4)),
            random.nextInt(9) == 0 ? null : (Object) (random.nextInt(4_096) / 64.0),
            BigDecimal.valueOf(random.nextInt(-500, 500), random.nextInt(300) == 0 ? -20 : 2)
        });
        live.set(row, random.nextInt(3) > 0);
        changedAt.set(row, version);
    }

    Page after(int changes) {
        version += Integer.signum(changes);
        for (int i = 0; i < changes; i++) {
            if (random.nextInt(4) == 0) {
                add();
            } else {
                change(random.nextInt(rows.size()));
            }
        }
        List<SqlType> types = FIELDS.stream().skip(1).map(Table.Field::type).toList();
        List<Column> columns =
                new ArrayList<>(Page.of(types, rows.size(), rows.iterator()).columns());
        columns.addFirst(keys.finish());
        return new Page(
                rows.size(),
                columns,
                Arrays.copyOf(live.toLongArray(), Bitmaps.words(rows.size())),
                new History(lineage, version, 2, true, Longs.toArray(changedAt)));
    }
}
