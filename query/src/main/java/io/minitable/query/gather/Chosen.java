package io.minitable.query.gather;

import io.minitable.query.gather.Round.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups that a query may use, each with all its parts. {@code areAll} says that there are no others. */
record Chosen(List<Group> groups, boolean areAll) {
    /** Some of a round's groups. */
    Chosen(List<Group> groups, Round among) {
        this(groups, among.isWhole() && groups.size() == among.groups().size());
    }

    List<@Nullable Object[]> rows() {
        return Round.partsOf(groups);
    }
}
