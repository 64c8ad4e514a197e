package io.minitable.estimate;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import java.util.List;
import java.util.Optional;

/** Moves a {@link Probe} from rows to groups of rows that agree in all that it reads. Its totals are sums, so each is multiplied by the group's rows. */
public final class ProbesOfGroups {
    private ProbesOfGroups() {}

    /** The condition of the probe for groups of so many rows. It is empty if the probe takes averages, or compares variants. */
    public static Optional<Scalar> weighted(Scalar marker, Scalar rowCount) {
        var attached = new Filter(Values.ONE_ROW, marker);
        return Probe.at(attached)
                .filter(probe -> probe.statistics().isEmpty()
                        && Probe.variantsAt(attached).isEmpty())
                .map(probe -> new Probe(
                        probe.test(),
                        probe.rows(),
                        probe.bucket(),
                        probe.totals().stream()
                                .map(total -> times(total, rowCount))
                                .toList(),
                        List.of()))
                .map(probe -> probe.attached().scalars().getFirst());
    }

    /** Counts keep the form by which {@link ThinGroups#limitOf} knows them. */
    private static Scalar times(Scalar total, Scalar rowCount) {
        if (total.equals(Scalars.integer(1))) {
            return rowCount;
        }
        return FinalFunction.IF.is(total) && Scalars.isNull(total.children().getLast())
                ? Numbers.onlyIf(
                        total.children().getFirst(), times(total.children().get(1), rowCount))
                : Reals.times(total, rowCount);
    }
}
