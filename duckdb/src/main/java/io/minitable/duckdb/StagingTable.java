package io.minitable.duckdb;

import io.minitable.sql.function.Sql;
import io.minitable.types.batch.CellType;
import java.util.List;
import java.util.StringJoiner;

/**
 * The temporary table behind a relation of loaded batches. The driver cannot append intervals or
 * nested values, so they are stored as text, and the relation is then a view that casts them back.
 */
record StagingTable(String relation, List<String> types) {
    String name() {
        return needsView() ? relation + "_as_text" : relation;
    }

    List<String> definitions() {
        var stored = new StringJoiner(", ");
        var restored = new StringJoiner(", ");
        for (int i = 0; i < types.size(); i++) {
            String type = types.get(i);
            stored.add("p" + i + " " + (CellType.of(type).travelsAsText() ? "VARCHAR" : type));
            restored.add("CAST(p" + i + " AS " + type + ") AS p" + i);
        }
        String table = "CREATE OR REPLACE TEMP TABLE " + Sql.identifier(name()) + " (" + stored + ")";
        if (!needsView()) {
            return List.of(table);
        }
        return List.of(
                table,
                "CREATE OR REPLACE TEMP VIEW %s AS SELECT %s FROM %s"
                        .formatted(Sql.identifier(relation), restored, "temp.main." + Sql.identifier(name())));
    }

    private boolean needsView() {
        return types.stream().anyMatch(type -> CellType.of(type).travelsAsText());
    }
}
