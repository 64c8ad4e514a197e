package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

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
    private final Set<String> queried;
    private final Map<String, Long> handedOut;
    private final Set<String> ended = new HashSet<>();
    private final Set<String> deletedFrom = new HashSet<>();

    BlockFacts(
            StatementContext context,
            Map<Long, Written> due,
            List<Definition> definitions,
            Set<String> queried,
            Map<String, Long> handedOut) {
        this.context = context;
        this.due = due;
        this.queried = queried;
        this.handedOut = handedOut;
        definitions.stream().filter(each -> each.formerId() != 0).forEach(each -> ended.add(each.name()));
        due.values().stream()
                .filter(each -> each.rows().removesRows())
                .forEach(each -> deletedFrom.add(each.table().name()));
    }

    @Override
    public boolean isEnded(String table) {
        return ended.contains(table);
    }

    @Override
    public boolean losesRows(String table) {
        return isEnded(table) || deletedFrom.contains(table);
    }

    @Override
    public boolean isQueried(String table) {
        return queried.contains(table);
    }

    @Override
    public boolean getsNewRows(long tableId) {
        return rowsOf(tableId).addsRows(context);
    }

    /** A client may add what it has seen to a total. What a DELETE returns it can copy only afterwards. */
    @Override
    public boolean mayTakeRows(long tableId, String source) {
        return (queried.contains(source) && rowsOf(tableId).computesFromRows())
                || (handedOut.containsKey(source) && getsNewRows(tableId));
    }

    @Override
    public boolean canFollowErasure(long tableId, String source) {
        HeldRows rows = rowsOf(tableId);
        Long returned = handedOut.get(source);
        if (rows.yieldsToRivals() || returned == null) {
            return !rows.yieldsToRivals();
        }
        return (rows.count() == 1 || !getsNewRows(tableId))
                && due.keySet().stream().anyMatch(other -> other != tableId && mayCopy(other, source, returned));
    }

    private boolean mayCopy(long tableId, String source, long rows) {
        Written written = requireNonNull(due.get(tableId));
        return !written.table().name().equals(source) && written.rows().count() >= rows && getsNewRows(tableId);
    }

    private HeldRows rowsOf(long tableId) {
        return requireNonNull(due.get(tableId)).rows();
    }
}
