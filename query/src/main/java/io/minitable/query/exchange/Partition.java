package io.minitable.query.exchange;

import com.google.common.base.Preconditions;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One of {@code count} parts of the rows, by the buckets of some values. Each row is in exactly one. */
record Partition(List<Scalar> by, int index, int count) {
    Partition {
        Preconditions.checkArgument(!by.isEmpty() && index >= 0 && index < count && count <= HashBuckets.COUNT);
    }

    /** The smallest part that there can be. It is not that of NULL, which may have many of the rows. */
    static Partition oneBucket(List<Scalar> by) {
        return new Partition(by, HashBuckets.COUNT / 2, HashBuckets.COUNT);
    }

    /** The fragment over only these rows. Columns are tested first. Other values are tested last, since they may fail on the rows that the fragment drops. */
    Fragment of(Fragment whole) {
        if (count == 1) {
            return whole;
        } else if (by.stream().allMatch(value -> value instanceof Variable column && Columns.isStored(column))) {
            return whole.withFilter(Stream.concat(Stream.of(condition()), whole.filter().stream())
                    .toList());
        }
        return whole.withSteps(whole.filter(), Trees.append(whole.steps(), new Step.Filter(condition())));
    }

    private Scalar condition() {
        Scalar sum = by.stream()
                .map(value -> call("coalesce", PlanFunction.HASH_BUCKET.call(SqlType.SMALLINT, value), number(0)))
                .reduce((one, other) -> call("+", one, other))
                .orElseThrow();
        Scalar bucket = by.size() == 1 ? sum : call("&", sum, number(HashBuckets.COUNT - 1));
        Stream<Scalar> buckets =
                IntStream.range(firstBucketOf(index), firstBucketOf(index + 1)).mapToObj(Partition::number);
        return new Scalar.Call("in", Stream.concat(Stream.of(bucket), buckets).toList(), SqlType.BOOLEAN);
    }

    private int firstBucketOf(int partition) {
        return partition * HashBuckets.COUNT / count;
    }

    private static Scalar call(String function, Scalar one, Scalar other) {
        return new Scalar.Call(function, List.of(one, other), SqlType.SMALLINT);
    }

    private static Scalar number(int value) {
        return new Constant((short) value, SqlType.SMALLINT);
    }
}
