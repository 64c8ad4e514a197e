/**
 * Runs relational operators over {@linkplain io.minitable.vector.page.Page pages}: a gateway's final step, and the checks of its estimates.
 *
 * <p>Queries are lowered to one {@link io.minitable.vector.relational.Dataflow}, a graph whose nodes are single columns and sets of rows.
 * Three rules keep the work small:
 *
 * <ul>
 *   <li>Equal nodes exist once. A filter renumbers nothing, and only yields a <i>mask</i> of the rows that pass. So the variants of a
 *       check, which filter one read in different ways, share its group numbers, its join's pairs and the functions of its keys.
 *   <li>A column is computed only at the rows that are asked for. Under {@code ORDER BY n LIMIT 10}, all but {@code n} cost ten rows.
 *   <li>A row keeps its number from one run to the next, and each node tells which rows may have changed. Only those are done again.
 * </ul>
 *
 * <p>Invariant: a column is asked only for rows in a mask of the relation that it belongs to, so no other row can raise an error.
 * What has no operator here, or outgrows its input or its memory, is {@link io.minitable.vector.scan.Unsupported}.
 */
@NullMarked
package io.minitable.vector.relational;

import org.jspecify.annotations.NullMarked;
