package io.minitable.vector.page;

/**
 * How a page of merged groups is related to those that earlier queries read. Within one <i>lineage</i>, rows are only added at the end,
 * a row keeps its keys, and a coded column keeps its dictionary.
 *
 * @param lineage is compared with {@code equals}, and holds on to nothing
 * @param version never falls within a lineage. Two pages of one version show the same
 * @param keyCount how many of the first columns are keys
 * @param hasUniqueKeys whether no two rows agree in all of them
 * @param changedAt for each row, the version in which it was added, or its values last changed, or it last left or came back. A later
 *     one does no harm
 */
@SuppressWarnings("ArrayRecordComponent")
public record History(Object lineage, long version, int keyCount, boolean hasUniqueKeys, long[] changedAt) {}
