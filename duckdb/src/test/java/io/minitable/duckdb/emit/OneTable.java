package io.minitable.duckdb.emit;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** The front end, from text to DuckDB SQL, over the table {@code t}. */
final class OneTable {

    private static final Table TABLE = new Table.Stored(
            "t",
            1,
            TableSchema.of(
                    List.of(
                            Column.of("id", ColumnType.INTEGER),
                            Column.of("name", ColumnType.varchar(9)),
                            Column.of("at", ColumnType.TIMESTAMPTZ),
                            new Column("price", ColumnType.numeric(8, 2), false, BigDecimal.TEN)),
                    "id"));

    /** Noon of the day on which summer time began. */
    static final Namespace NAMESPACE =
            new FixedNamespace(List.of(TABLE), ZoneId.of("Europe/Berlin"), Instant.parse("2024-03-31T12:00:00Z"));

    private OneTable() {}

    static BoundQuery query(String sql, Parameters parameters) {
        return Binder.bindQuery(Parser.parseQuery(sql), NAMESPACE, parameters);
    }

    static BoundWrite write(String sql, Parameters parameters) {
        return Binder.bindWrite((Statement.Write) Parser.parse(sql).getFirst(), NAMESPACE, parameters);
    }

    /** Describes each statement, binds it to be executed, and prints it if it is a query. */
    static List<String> compile(String sql) {
        List<String> printed = new ArrayList<>();
        for (Statement statement : Parser.parse(sql)) {
            if (statement instanceof Query query) {
                Binder.bindQuery(query, NAMESPACE, Parameters.toDescribe(List.of()));
                BoundQuery bound = Binder.bindQuery(query, NAMESPACE, Parameters.NONE);
                printed.add(DuckDbSql.query(withoutScans(
                        ExactDigits.of(bound.relation(), bound.variables()).relation())));
            } else if (statement instanceof Statement.Write write) {
                Binder.bindWrite(write, NAMESPACE, Parameters.NONE);
            }
        }
        return printed;
    }

    private static Relation withoutScans(Relation relation) {
        return Trees.rewrite(
                relation, each -> each instanceof Relation.Scan scan ? new Relation.Raw("t", scan.columns()) : each);
    }
}
