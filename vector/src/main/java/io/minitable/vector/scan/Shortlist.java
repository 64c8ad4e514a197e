package io.minitable.vector.scan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of each partition of a list, and some spare ones that move up when those are removed.
 *
 * <p>Invariant: a partition has every row that comes before its <i>bar</i>, and none that comes after. Without a bar it has all
 * its rows.
 */
final class Shortlist {
    private final Comparator<CopiedRow> order;
    private final long count;
    private final long capacity;
    private final Map<CopiedRow, Partition> partitions;

    private static final class Partition {
        final List<CopiedRow> rows = new ArrayList<>();

        @Nullable
        CopiedRow bar;
    }

    /**
     * Makes an empty one.
     *
     * @param partitioning finds rows equal if they belong to one partition
     * @param count the rows that are wanted of each partition
     * @param capacity those and the spare ones
     */
    Shortlist(Comparator<CopiedRow> partitioning, Comparator<CopiedRow> order, long count, long capacity) {
        this.partitions = new TreeMap<>(partitioning);
        this.order = order;
        this.count = count;
        this.capacity = capacity;
    }

    /** Takes the new rows of each partition, or as many of its first new rows as the capacity. */
    void add(Collection<CopiedRow> rows) {
        Set<Partition> grown = new HashSet<>();
        for (CopiedRow row : rows) {
            Partition partition = partitions.computeIfAbsent(row, _ -> new Partition());
            if (partition.bar == null || order.compare(row, partition.bar) <= 0) {
                partition.rows.add(row);
                grown.add(partition);
            }
        }
        for (Partition partition : grown) {
            partition.rows.sort(order);
            if (partition.rows.size() >= capacity) {
                partition.rows.subList((int) capacity, partition.rows.size()).clear();
                partition.bar = partition.rows.getLast();
            }
        }
    }

    /** Ignores the rows that it does not have. */
    void remove(Collection<CopiedRow> rows) {
        Multiset<CopiedRow> gone = HashMultiset.create(rows);
        rows.stream()
                .map(partitions::get)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(partition -> partition.rows.removeIf(gone::remove));
        partitions.values().removeIf(partition -> partition.rows.isEmpty() && partition.bar == null);
    }

    /** Whether it knows the wanted rows of every partition. */
    boolean suffices() {
        return partitions.values().stream()
                .allMatch(partition -> partition.bar == null || partition.rows.size() >= count);
    }

    /** The bar of a list that has no partitions. */
    @Nullable
    CopiedRow onlyBar() {
        return partitions.isEmpty() ? null : partitions.values().iterator().next().bar;
    }

    Stream<CopiedRow> rows() {
        return partitions.values().stream().flatMap(partition -> partition.rows.stream());
    }

    List<CopiedRow> winners() {
        return partitions.values().stream()
                .flatMap(partition -> partition.rows.stream().limit(count))
                .toList();
    }

    /** A partition's key and its bar may be rows that it no longer has. */
    long sizeBytes() {
        return rows().mapToLong(CopiedRow::sizeBytes).sum()
                + 2
                        * partitions.keySet().stream()
                                .mapToLong(CopiedRow::sizeBytes)
                                .sum();
    }
}
