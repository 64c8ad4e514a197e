package io.minitable.vector.derive;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageBuilder;
import io.minitable.vector.scan.Unsupported;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.UUID;

/** Turns the rows of a join's small side into columns. Strings are coded. */
final class SideColumns {
    private SideColumns() {}

    static Page of(List<SqlType> types, Broadcast side) {
        List<String> cellTypes = types.stream().map(DuckDbSql::type).toList();
        if (!side.batches().stream().allMatch(batch -> batch.getTypesList().equals(cellTypes))) {
            throw new Unsupported("a join's side of other types");
        }
        PageBuilder page = builder(types, side.rowCount());
        side.batches().forEach(page::add);

        return finish(page);
    }

    /** A column of one row. */
    static BlockColumn of(Constant constant) {
        SqlType type = constant.type();
        PageBuilder page = builder(List.of(type), 1);
        page.add(new Object[] {
            switch (constant.value()) {
                case String text when type.is(PgType.TEXT) || type.is(PgType.VARCHAR) -> text;
                case Number _, Boolean _, LocalDate _, LocalDateTime _, Instant _, UUID _, byte[] _ -> constant.value();
                case null -> null;
                default -> throw new Unsupported("a constant of an odd type");
            }
        });
        return finish(page).columns().getFirst().toBlockColumn();
    }

    /** It refuses the types that expressions cannot be given. */
    private static PageBuilder builder(List<SqlType> types, int rowCount) {
        types.forEach(Carrier::of);
        return new PageBuilder(types, rowCount);
    }

    private static Page finish(PageBuilder builder) {
        Page page = builder.finish();
        if (page.columns().stream().anyMatch(column -> column.highs() != null)) {
            throw new Unsupported("a numeric of many digits");
        }
        return page;
    }
}
