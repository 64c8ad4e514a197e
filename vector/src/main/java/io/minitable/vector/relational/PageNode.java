package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.History;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Unsupported;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A page that comes from outside. From its {@link History} it tells which rows differ from those of the last run. Without one all do, unless it is the very same page. */
final class PageNode extends Node {
    private static final int MAX_STEPS = 8;

    private final Supplier<Page> source;

    /** The latest is first. Each begins at the version where the next one ends. */
    private final Deque<Step> steps = new ArrayDeque<>();

    private @Nullable Page page;
    private WeakReference<@Nullable Page> lastPage = new WeakReference<>(null);
    private @Nullable Object lineage;
    private long pageVersion;

    /** The rows that differ between two versions that were read one after the other, of which this is the lower. */
    private record Step(long lowerVersion, BitSet rows) {}

    PageNode(Dataflow flow, Supplier<Page> source) {
        super(flow, List.of());
        this.source = source;
    }

    /** One of constants, which never changes. */
    static PageNode constant(Dataflow flow, List<SqlType> types, List<List<Scalar>> constants) {
        Page rows = Page.of(
                types,
                constants.size(),
                constants.stream()
                        .<@Nullable Object[]>map(row -> row.stream()
                                .map(cell -> ((Constant) cell).value())
                                .toArray())
                        .iterator());
        Page page = rows.asConstant();
        return new PageNode(flow, () -> page);
    }

    private Page page() {
        page = page == null ? source.get() : page;
        return page;
    }

    /** Its live rows and its columns. */
    View view(List<Variable> variables) {
        for (int i = 0; i < variables.size(); i++) {
            if (!Encoding.areAlike(
                    variables.get(i).type(), page().columns().get(i).type())) {
                throw new Unsupported("type");
            }
        }
        History history = page().history();
        int keyCount = history == null ? 0 : history.keyCount();
        List<ColumnNode> columns =
                ColumnNode.heldBy(this, variables.stream().map(Variable::type).toList(), keyCount, this::page);
        return View.of(Mask.of("live", List.of(this), this::liveRows), variables, columns)
                .uniqueBy(history != null && history.hasUniqueKeys() ? columns.subList(0, keyCount) : List.of());
    }

    private BitSet liveRows() {
        long[] live = page().live();
        return live == null ? RowSets.first(page().rowCount()) : BitSet.valueOf(live);
    }

    @Override
    Changes update() {
        History history = page().history();
        flow.noteInput(page().rowCount());
        if (history == null && lastPage.refersTo(page())) {
            return Changes.NONE;
        }
        lastPage = new WeakReference<>(page());
        Changes changes = history == null || !history.lineage().equals(lineage) ? Changes.ALL : since(history);
        if (history == null || changes.isAll()) {
            steps.clear();
        } else if (history.version() != pageVersion) {
            steps.addFirst(new Step(Math.min(history.version(), pageVersion), changes.rows()));
            if (steps.size() > MAX_STEPS) {
                steps.removeLast();
            }
        }
        lineage = history == null ? null : history.lineage();
        pageVersion = history == null ? 0 : history.version();
        return changes;
    }

    private Changes since(History history) {
        var rows = new BitSet();
        if (history.version() >= pageVersion) {
            long[] changedAt = history.changedAt();
            for (int row = history.version() == pageVersion ? -1 : page().rowCount() - 1; row >= 0; row--) {
                if (changedAt[row] > pageVersion) {
                    rows.set(row);
                }
            }
            return new Changes(rows);
        }
        // Of two queries that ran side by side, the one with the older page can come second.
        for (Step step : steps) {
            rows.or(step.rows);
            if (step.lowerVersion <= history.version()) {
                return new Changes(rows);
            }
        }
        return Changes.ALL;
    }

    @Override
    void trim() {
        page = null;
    }
}
