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
    public boolean hasReturnedRows(String table) {
        return handedOut.containsKey(table);
    }

    @Override
    public boolean replacesRows(long tableId) {
        return rowsOf(tableId).replacesRows();
    }

    @Override
    public boolean isNoCopy(long tableId) {
        return handedOut.entrySet().stream()
                .allMatch(returned -> rowsOf(tableId).count() < returned.getValue()
                        && countCopies(returned.getKey(), tableId) >= returned.getValue());
    }

    private long countCopies(String source, long exceptId) {
        return due.keySet().stream()
                .filter(id -> id != exceptId
                        && !nameOf(id).equals(source)
                        && rowsOf(id).addsRows(context))
                .mapToLong(id -> rowsOf(id).count())
                .sum();
    }

    private String nameOf(long tableId) {
        return requireNonNull(due.get(tableId)).table().name();
    }

    private HeldRows rowsOf(long tableId) {
        return requireNonNull(due.get(tableId)).rows();
    }
}
