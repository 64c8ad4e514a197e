package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions.Definition;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a block's prepared writes, its definitions and its reads say of its tables. */
final class BlockFacts implements CommitOrder.Facts {
    private final StatementContext context;
    private final Map<Long, Written> due;
    private final Map<String, Long> handedOut;
    private final Set<String> ended = new HashSet<>();

    BlockFacts(
            StatementContext context,
            Map<Long, Written> due,
            List<Definition> definitions,
            Map<String, Long> handedOut) {
        this.context = context;
        this.due = due;
        this.handedOut = handedOut;
        definitions.stream().filter(each -> each.formerId() != 0).forEach(each -> ended.add(each.name()));
    }

    @Override
    public boolean isEnded(String table) {
        return ended.contains(table);
    }

    @Override
    public boolean mayGetCopies(long tableId, String source) {
        return handedOut.containsKey(source)
                && !nameOf(tableId).equals(source)
                && rowsOf(tableId).addsRows(context);
    }

    /** It gets one for each row, or those that the other tables lack. */
    @Override
    public boolean getsCopies(long tableId, String source) {
        if (!mayGetCopies(tableId, source)) {
            return false;
        }
        long rows = rowsOf(tableId).count();
        long returned = requireNonNull(handedOut.get(source));
        long spare = copiesOf(source) - returned;
        return rows >= returned || (spare >= 0 && spare < rows);
    }

    /** Rows that a DELETE has returned, and that have no copies, may live on in a later write alone. No rival may make that miss. */
    void requireSureTotals(List<CommitOrder.Action> actions) {
        String uncopied = null;
        for (CommitOrder.Action action : actions) {
            if (action instanceof CommitOrder.Remove remove && lacksCopies(remove.tableId())) {
                uncopied = nameOf(remove.tableId());
            } else if (action instanceof CommitOrder.Send(long tableId, long round)
                    && uncopied != null
                    && rowsOf(tableId).yieldsToRivals(context, round)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "another session could make this block's update of \"" + nameOf(tableId)
                                + "\" fail after the rows that DELETE returned from \"" + uncopied + "\" are gone",
                        "Nothing was done. Read the rows with SELECT, and leave out RETURNING. If the update is a total"
                                + " of them, put it before the DELETE.");
            }
        }
    }

    private boolean lacksCopies(long tableId) {
        return rowsOf(tableId).removesRows() && copiesOf(nameOf(tableId)) < handedOut.getOrDefault(nameOf(tableId), 0L);
    }

    private long copiesOf(String source) {
        return due.keySet().stream()
                .filter(tableId -> mayGetCopies(tableId, source))
                .mapToLong(tableId -> rowsOf(tableId).count())
                .sum();
    }

    private String nameOf(long tableId) {
        return requireNonNull(due.get(tableId)).table().name();
    }

    private HeldRows rowsOf(long tableId) {
        return requireNonNull(due.get(tableId)).rows();
    }
}
