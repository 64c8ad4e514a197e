package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Knows which {@code GROUP BY}s, called <em>origins</em>, each relation of groups is joined from, and what a group of each that has no
 * sampled row does to that relation. An origin is taken to lack groups until a floor on its <em>own</em> size shows otherwise.
 *
 * <p>In {@code calendar LEFT JOIN (… GROUP BY day) d}, an absent day is a blank in a row that is there. After {@code WHERE d.n > 0} its
 * row is missing. After {@code WHERE d.n > 10000} the source lacks that row too.
 */
final class GroupOrigins {
    private final Scaling scaling;

    /** By the {@linkplain Lineage#support support} of a relation, which stays the same until its groups are grouped again. */
    private final Map<Variable, List<Origin>> bySupport = new HashMap<>();

    /** What an absent group leaves. */
    private enum Absence {
        MISSING_ROW,
        /** An outer join keeps its row, and the blank there is judged if it is shown. */
        BLANK,
        /** It is under a floor. */
        NOTHING
    }

    /** The query is read from its tables up, so the absence is that of the operator which is being read. */
    static final class Origin {
        private final Set<Variable> columns;
        private Absence absence = Absence.MISSING_ROW;

        private Origin(Lineage groups) {
            this.columns = Set.copyOf(groups.ownColumns());
        }

        void noteFloor() {
            absence = Absence.NOTHING;
        }
    }

    GroupOrigins(Scaling scaling) {
        this.scaling = scaling;
    }

    /** Takes in each operator's result. Groups that have no origin yet are their own. */
    void note(Lineage rows) {
        if (rows.support() != null) {
            bySupport.put(rows.support(), of(rows));
        }
    }

    List<Origin> of(Lineage rows) {
        if (!rows.shape().isGroups()) {
            return List.of();
        }
        List<Origin> known = rows.support() == null ? List.of() : bySupport.getOrDefault(rows.support(), List.of());
        return known.isEmpty() ? List.of(new Origin(rows)) : known;
    }

    /** Gives a join the origins of both its sides. */
    void noteJoin(Lineage joined, Lineage left, Lineage right) {
        if (joined.support() != null) {
            bySupport.put(
                    joined.support(),
                    Stream.concat(of(left).stream(), of(right).stream()).toList());
        }
    }

    /** The origins whose absent groups an outer join turns into blanks. That takes a row of the kept side for each group of the other. */
    List<Origin> paddedBy(Join join, Lineage left, Lineage right) {
        Lineage padded = join.kind() == JoinKind.LEFT ? right : left;
        boolean isOneToOne = (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.RIGHT)
                && padded.key()
                        .isFixedBy(
                                Scalars.conjuncts(join.condition()).stream()
                                        .map(CheckJoins::strict)
                                        .toList(),
                                padded.relation().columns());
        return isOneToOne ? of(padded) : List.of();
    }

    static void noteBlanks(List<Origin> padded) {
        padded.stream()
                .filter(origin -> origin.absence == Absence.MISSING_ROW)
                .forEach(origin -> origin.absence = Absence.BLANK);
    }

    /** Notes that rows are dropped by these values. A blank among them may cost its row. */
    void notePick(Lineage rows, List<Scalar> values) {
        lacking(rows, values).forEach(origin -> origin.absence = Absence.MISSING_ROW);
    }

    /** The origins whose absent groups bear on a decision by these values: those that cost a row, and those whose blanks it reads. */
    List<Origin> lacking(Lineage rows, List<Scalar> values) {
        return of(rows).stream()
                .filter(origin -> origin.absence == Absence.MISSING_ROW
                        || (origin.absence == Absence.BLANK && values.stream().anyMatch(value -> reads(value, origin))))
                .toList();
    }

    boolean reads(Scalar value, Origin origin) {
        return reads(value, origin, new HashSet<>());
    }

    private boolean reads(Scalar value, Origin origin, Set<Variable> visited) {
        return Trees.variables(value).stream()
                .filter(visited::add)
                .anyMatch(column -> origin.columns.contains(column)
                        || scaling.inquiry()
                                .figures()
                                .definitionOf(column)
                                .filter(definition -> reads(definition, origin, visited))
                                .isPresent());
    }

    /** Whether the value is made of one group's own columns, and of what all rows share. A running total is not, nor is a joined group's. */
    boolean isOwn(Scalar value, Origin origin) {
        return reads(value, origin) && isOwnOrShared(value, origin, new HashSet<>());
    }

    private boolean isOwnOrShared(Scalar value, Origin origin, Set<Variable> visited) {
        return switch (value) {
            case Variable column ->
                origin.columns.contains(column)
                        || scaling.isUniform(column)
                        || !visited.add(column)
                        || scaling.inquiry()
                                .figures()
                                .definitionOf(column)
                                .filter(definition -> isOwnOrShared(definition, origin, visited))
                                .isPresent();
            case Scalar.Window _, Scalar.Aggregate _ -> false;
            case Scalar.Subquery _ -> scaling.isUniform(value);
            default -> value.children().stream().allMatch(part -> isOwnOrShared(part, origin, visited));
        };
    }
}
