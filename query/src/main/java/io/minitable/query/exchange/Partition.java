package io.minitable.query.exchange;

import com.google.common.base.Preconditions;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.HashBuckets;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One of {@code count} parts of the rows, by the bucket of a value. Each row is in exactly one, and a NULL is in the last. */
record Partition(Scalar by, int index, int count) {
    Partition {
        Preconditions.checkArgument(index >= 0 && index < count && count <= HashBuckets.COUNT);
    }

    /** The smallest part that there can be. It has no NULLs. */
    static Partition oneBucket(Scalar by) {
        return new Partition(by, HashBuckets.COUNT / 2, HashBuckets.COUNT);
    }

    /** The fragment over only these rows. A column is tested first. Any other value is tested last, since it may fail on the rows that the fragment drops. */
    Fragment of(Fragment whole) {
        if (count == 1) {
            return whole;
        } else if (by instanceof Variable column && Columns.isStored(column)) {
            return whole.withFilter(Stream.concat(Stream.of(condition()), whole.filter().stream())
                    .toList());
        }
        return whole.withSteps(whole.filter(), Trees.append(whole.steps(), new Step.Filter(condition())));
    }

    private Scalar condition() {
        Scalar bucket = PlanFunction.HASH_BUCKET.call(SqlType.SMALLINT, by);
        Stream<Scalar> buckets = IntStream.range(firstBucketOf(index), firstBucketOf(index + 1))
                .mapToObj(number -> new Constant((short) number, SqlType.SMALLINT));
        Scalar isInside =
                new Scalar.Call("in", Stream.concat(Stream.of(bucket), buckets).toList(), SqlType.BOOLEAN);
        return index < count - 1
                ? isInside
                : new Scalar.Call("or", List.of(Scalars.call("is null", by), isInside), SqlType.BOOLEAN);
    }

    private int firstBucketOf(int partition) {
        return partition * HashBuckets.COUNT / count;
    }
}
