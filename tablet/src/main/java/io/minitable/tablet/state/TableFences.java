package io.minitable.tablet.state;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table fence stops writes while the controllers decide on a command that would erase them, such as TRUNCATE, or take their name. It is part of the
 * tablet's record, so both halves of a split have it, and a merged tablet has those of both halves.
 *
 * <p>The fence of a rename, or of a commit that replaces the table, stops reads too. Otherwise a reader could see the commit's rows in another table, and
 * then the old rows of this one, which is sealed a moment later.
 *
 * <p>Each has an id, and is lifted by that id. So lifting the fence of a TRUNCATE that was given up leaves that of its repetition.
 */
public final class TableFences {
    private TableFences() {}

    public static boolean areChangedBy(TabletCommand command) {
        return command.getRaisedFencesCount() > 0 || command.getLiftedFencesCount() > 0;
    }

    static TabletRecord after(TabletRecord record, TabletCommand command) {
        List<Long> raised = command.getRaisedFencesList();
        return record.toBuilder()
                .clearFences()
                .addAllFences(standing(record.getFencesList(), raised, command))
                .clearReadFences()
                .addAllReadFences(
                        standing(record.getReadFencesList(), command.getFencesReads() ? raised : List.of(), command))
                .build();
    }

    private static List<Long> standing(List<Long> before, List<Long> raised, TabletCommand command) {
        return union(before, raised).stream()
                .filter(id -> !command.getLiftedFencesList().contains(id))
                .toList();
    }

    /** Fails if the tablet is sealed, or has a fence that stops reads. Clients repeat a read that has met such a fence. */
    public static void requireOpenToReads(TabletRecord record) {
        if (record.getSealed()) {
            throw Tablet.sealedError();
        }
        if (record.getReadFencesCount() > 0) {
            throw SqlState.OVERLOADED.error(
                    "the table cannot be read until the controllers have decided on a commit that replaces or renames it",
                    "Check that most of the controllers are up, and try again.");
        }
    }

    static List<Long> union(List<Long> some, List<Long> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    /** Clients try again at the same server after this SQLSTATE, so a write waits for the command's outcome. */
    static MinitableException refusal() {
        return SqlState.OVERLOADED.error(
                "the table takes no writes until the controllers have decided on a TRUNCATE, a DROP or a rename",
                "Nothing was written. Check that most of the controllers are up, and try again.");
    }
}
