/**
 * Answers a repeated aggregate from the changes since its last answer, instead of from all the rows.
 *
 * <p>A query's <em>shape</em> is all of it but its watermark, its window's bounds, its {@code cut} and its {@code finish}.
 * For each shape that is in use, <em>cells</em> are kept, on the heap or in a table: a cell has a group, a signed count of
 * rows, and running totals that can be subtracted exactly. Rows near either end of the window get a cell for their exact
 * time, so the window can move within its <em>reach</em> without reading the base. A refresh adds the cells of the changes.
 *
 * <p>Invariants: a refreshed answer equals a scan's, or the scan is done instead; no window is ever rounded; cells from
 * below a floor are never used; the cells of all shapes together stay within a budget.
 */
@NullMarked
package io.minitable.sample.refresh;

import org.jspecify.annotations.NullMarked;
