package io.minitable.estimate;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Template;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** The reasons for which a query is {@link Unsettled}: a sample would answer it with a misleading number. */
public enum Refusal {
    THIN_GROUPS(
            "the answer depends on groups with too few sampled rows, or on rows being absent from a group",
            "Use a larger sample or coarser groups. For the number of groups use count(DISTINCT ...)"),
    DRIFT(
            "the answer depends on the sample's rate, so it is no fair estimate: half of the sample gives another",
            "Sampling noise decides which groups count. Use a larger sample or coarser groups"),
    THIN_WINNERS(
            "the first groups in this order have too few sampled rows, and lead by chance",
            "Add HAVING minitable_sample_rows() >= 30, use a larger sample or coarser groups"),
    THIN_PASSERS(
            "the groups that meet this condition have too few sampled rows, and meet it by chance",
            "Add HAVING minitable_sample_rows() >= 30, use a larger sample or coarser groups"),

    LONE_ROWS(
            "nearly every group has one sampled row, and a sample cannot tell whether it has others to scale for",
            "Select minitable_low() and minitable_high() beside the estimate, use a larger sample or coarser groups"),
    UNBOUNDED_FIGURE(
            "a distinct count, or a total across sampled sites, may be off more than twofold",
            "Select minitable_low() and minitable_high() beside it, use a larger sample, give a table with samples by site one of rows too"),
    FEW_SITES(
            "too few of the sampled sites match to stand for the others",
            "Select minitable_low() and minitable_high() beside the estimate, use a larger sample"),
    CLOSE_RIVALS(
            "the groups are so nearly equal that sampling noise decides which are the largest, the smallest or over a threshold",
            "List the groups with their bounds, use a larger sample or coarser groups"),
    ABSENT_GROUP(
            "a group that is too rare to be sampled could be the first, meet the condition, or be another's neighbour",
            "Drop the rare groups first, as by HAVING count(*) >= 10000, give the query a fixed rate"),
    PARTIAL_LIST(
            "a sample has only a part of the rows or values that the query lists",
            "Aggregate them, use LIMIT without ORDER BY, restrict the primary key, allow large scans, give the query a fixed rate"),
    PARTIAL_EXTREME(
            "a sample's minimum or maximum may not be the table's",
            "Use a percentile, restrict the primary key, allow large scans, give the query a fixed rate"),
    NO_WITNESS(
            "no sampled row matches, and a sample cannot tell that none exists",
            "List the count with minitable_high(count(...)), use a larger sample"),
    UNSETTLED_TEST(
            "no sampled row settles a test: rows outside the sample could change its outcome",
            "Show the aggregate itself, or a count with minitable_high(count(...)), use a larger sample"),
    POSITION(
            "a sample cannot find the row at a given position, as with OFFSET",
            "Most rows before it are not sampled. Use a percentile, or a condition on the sorted column"),
    SUBTOTALS_OF_COPIES(
            "a sample cannot estimate subtotals of a distinct count over rows that a join, unnest or UNION ALL repeats",
            "Ask for each level of ROLLUP, CUBE or GROUPING SETS apart"),
    AGGREGATE_OF_SELECTION(
            "a sample cannot estimate an aggregate over limited rows, positions of rows, a list of sampled values, or a mix of sampled and unsampled rows",
            "Aggregate the table's rows directly, and for the number of distinct values use count(DISTINCT ...)"),
    AGGREGATE_OF_PADDING(
            "a sample cannot tell which rows of the other table have no match in an outer join",
            "Aggregate columns of the sampled table, as in count(key), use an inner join"),
    AGGREGATE_OF_DISTINCT("a sample cannot estimate a sum or an average of distinct values", "Leave out DISTINCT"),
    CHECKSUM("a sample cannot estimate bit_xor, which every row changes", "Use TABLESAMPLE for the sampled rows' own"),
    NEIGHBOUR("a sample lacks the row before or after each of its rows", "Use lag and lead over groups, such as hours"),
    AT_EXTREME(
            "too many of the sampled rows or groups pass or fail a test only because a MIN, a MAX or a like value is the sample's",
            "Compare with a constant, use a wider range or a larger sample"),
    EQUALITY("a sample cannot tell that an estimated count or sum equals another value", "Compare with < or >"),
    LENGTH_OF_LIST(
            "the length of an array of sampled values is no estimate of their number",
            "Use count(...) or count(DISTINCT ...)"),
    THRESHOLD(
            "a sample cannot apply a threshold on a count that falls between one source row and one sampled row",
            "Each sampled row counts as many. Use a threshold above that"),
    JOIN(
            "two samples can be joined only on their whole primary keys, or on the columns that they are sampled by",
            "Other pairs of rows are rarely both sampled. Join on the key or with a small table that has no sample"),
    ANTI_JOIN(
            "a sample cannot tell that a row has no match in a sampled table",
            "Most matching rows are outside the sample. Join the sampled table to the other one instead"),
    NULL_IN_LIST(
            "a sample cannot tell whether the subquery of a NOT IN has a NULL, which would make it true for no row",
            "Use NOT EXISTS, add IS NOT NULL to the subquery"),
    RECURSION("a sample cannot be read in a recursive query", "Read only small tables there"),
    KEY_OUTSIDE_SAMPLE("a key is outside the sample, which cannot tell whether its row exists", "Look up sampled keys"),
    GROUPS_OUTSIDE_SAMPLE(
            "groups are looked up by key in a sampled table, whose sample lacks the rows of most of them",
            "Give that table a 100% sample, so that it is read whole"),
    INDIRECT_LOOKUP(
            "the query picks one key in a way that does not show whether it is in the sample",
            "Compare the table's key columns directly with constants of their types"),
    SUBTOTALS_OF_KEYS(
            "a sample cannot mix groups of one key, which are exact, with estimated subtotals",
            "Leave the primary key out of ROLLUP, CUBE and GROUPING SETS");

    /** The engine can raise only a SQLSTATE and a text. So each reason has a code of its own there, which no client sees. */
    private static final String ENGINE_CODES = "0AU";

    /** The name of any other function that refuses starts with this one's. */
    private static final Builtin RAISE = Builtin.ofFinalStep(
            "refuse query", true, call -> valueOf(call.text(0)).raisedInSql(), _ -> row -> {
                throw valueOf(row.text(0)).error();
            });

    private final String message;
    private final String advice;

    Refusal(String message, String advice) {
        this.message = message;
        this.advice = advice;
    }

    @SuppressWarnings("EnumOrdinal") // The code never leaves the query.
    private SqlState inEngine() {
        return new SqlState("%s%02d".formatted(ENGINE_CODES, ordinal()));
    }

    /** An expression of any type that refuses the query when it is computed. */
    Scalar raised(SqlType type) {
        return new Call(RAISE, List.of(Constant.text(name())), type);
    }

    String raisedInSql() {
        return Template.error(inEngine().code(), name());
    }

    /** Whether the expression itself may raise a refusal when it is computed. */
    public static boolean mayBeRaisedBy(Scalar expression) {
        return expression instanceof Call call && call.name().startsWith(RAISE.name());
    }

    /** The engine's failure, or the {@link Unsettled} outcome that it stands for. */
    public static MinitableException restored(MinitableException failure) {
        return Stream.of(values())
                .filter(reason -> failure.is(reason.inEngine()))
                .<MinitableException>map(Refusal::error)
                .findAny()
                .orElse(failure);
    }

    public Unsettled error() {
        return new Unsettled(this, message, advice + ", or SET minitable.sample = 'off'.");
    }
}
