package io.minitable.gateway.admin;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.gateway.write.HeldCommit.Target;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;

/**
 * The commit of a query string or a pipeline: of its rows, and of the truncations with which it has begun. No rival may make that fail.
 * If one has changed a table meanwhile, the statements count as made after that change, as they would if they had been sent a moment later.
 */
public final class ImplicitCommit {
    /** A table can be truncated again while the commit starts over. */
    private static final int MAX_CATALOGS_TRIED = 100;

    private ImplicitCommit() {}

    /** Returns the commit timestamp, or 0 if no row was written. */
    public static long run(HeldBlock block, StatementContext context) {
        HeldDefinitions truncations = block.definitions();
        if (!truncations.steps().isEmpty()) {
            int attempts = 0;
            do {
                try {
                    return BlockCommit.run(block, context);
                } catch (MinitableException failure) {
                    if (!failure.is(SqlState.SERIALIZATION_FAILURE)) {
                        throw failure;
                    }
                }
            } while (++attempts < MAX_CATALOGS_TRIED && truncations.follow(context.confirmedCatalog()));
            // A rival has done more than truncate those tables. The truncations came before all the rows, so they can
            // go ahead by themselves.
            new Erasures(
                            context,
                            truncations.steps().stream()
                                    .map(HeldDefinitions.Step::name)
                                    .distinct()
                                    .toList())
                    .truncate();
        }
        return commitRows(block, context);
    }

    private static long commitRows(HeldBlock block, StatementContext context) {
        List<Target> targets = block.due().values().stream().map(Target::of).toList();
        for (int attempt = 1; ; attempt++) {
            try {
                return HeldCommit.commitImplicit(context, targets);
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.UNDEFINED_TABLE) || attempt == MAX_CATALOGS_TRIED) {
                    throw failure;
                }
                Catalog now = context.confirmedCatalog();
                List<Target> moved =
                        targets.stream().map(target -> following(target, now)).toList();
                if (moved.equals(targets)) {
                    throw failure;
                }
                targets = moved;
            }
        }
    }

    private static Target following(Target target, Catalog now) {
        return HeldBlock.successorOf(target.table(), now)
                .map(table -> new Target(target.written(), table))
                .orElse(target);
    }
}
