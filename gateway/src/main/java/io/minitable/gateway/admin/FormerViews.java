package io.minitable.gateway.admin;

import com.google.common.base.Ascii;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.ViewBinder;
import java.util.List;

/**
 * Migrates the views and functions of release 0.4, which did not record that {@code 'docs'::regclass} depends on {@code docs}. The name
 * means the same relation until that is renamed or dropped, so it is recorded just before. That also covers those that a restore brings.
 */
final class FormerViews {
    private FormerViews() {}

    /** To be called before any of these relations gives up its name. */
    static void recordLiterals(StatementContext context, List<String> relations) {
        Catalog catalog = context.confirmedCatalog();
        for (ViewDescriptor view : catalog.views().all()) {
            if (relations.stream().anyMatch(relation -> mayName(view, relation))) {
                List<ViewDescriptor.Source> missing = ViewBinder.unrecordedLiterals(view, context.namespace());
                if (!missing.isEmpty()) {
                    context.awaitChange(
                            context.services().controllers().commands().addSources(view, missing));
                }
            }
        }
    }

    /** It spares most views a binding. A name with any other character may be written with escapes. */
    private static boolean mayName(ViewDescriptor view, String relation) {
        return !relation.matches("\\w+") || Ascii.toLowerCase(view.getSql()).contains(Ascii.toLowerCase(relation));
    }
}
