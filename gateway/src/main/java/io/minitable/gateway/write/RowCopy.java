package io.minitable.gateway.write;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.sql.tree.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Fills a table that nobody can see yet, from a stream of rows of any length. They need not be committed together, so they take no locks. */
public final class RowCopy {

    /** So much is spooled at a time. */
    private static final int ROUND_BYTES = 16 << 20;

    private RowCopy() {}

    /** Fails with 23505 if two rows have one key, in the words that PostgreSQL has for a new primary key. */
    public static void run(StatementContext context, Rows rows, Table.Stored target) {
        Sender.Revision refusal = (missed, _) -> {
            throw SqlState.UNIQUE_VIOLATION.error("could not create unique index \"%s_pkey\": Key %s is duplicated"
                    .formatted(
                            target.name(),
                            NewRows.describe(
                                    context, target.schema(), missed.getFirst().key())));
        };

        context.session().transaction().outOfSight(() -> {
            for (@Nullable Object[] row = rows.next(); row != null; ) {
                try (Spool round = Spool.of(context)) {
                    for (long bytes = 0; row != null && bytes < ROUND_BYTES; row = rows.next()) {
                        Change insertion = NewRows.insertion(target.schema(), Arrays.asList(row));
                        round.add(insertion);
                        bytes += insertion.sizeBytes();
                    }
                    long _ = Sender.send(context, context.source(target), round, refusal, _ -> {});
                }
            }
        });
    }
}
