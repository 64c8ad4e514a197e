package io.minitable.query.gather;

import io.minitable.query.gather.Round.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The groups that a query may use, each with all its parts. {@code areOfFew} says that one round has brought all the groups. */
record Chosen(List<Group> groups, boolean areOfFew) {
    /** Some of a round's groups. */
    Chosen(List<Group> groups, Round among) {
        this(groups, among.isWhole());
    }

    List<@Nullable Object[]> rows() {
        return Round.partsOf(groups);
    }
}
