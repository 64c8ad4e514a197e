/**
 * Keeps what a sample may lack of each column. Its limits let a query decide on a maximum or a minimum. The tail of a
 * numeric column is a few thousand rows, drawn by their size, from which the bounds of a sum learn of outliers.
 *
 * <p>Nothing is stored, and nothing is done for a table until a gateway asks, unless it is large and has a sample. A tablet's leader then scans it once, in pieces, the other
 * replicas copy the result, and all follow the changes that they apply. That happens off the loop, which only queues the changes of each
 * log entry. So a new leader has its tails already, a new or restarted replica copies them, the halves of a split share them, and a merge
 * scans only the few rows that it adds. A tablet is reported as missing only while no replica has them. Each reply says for which
 * timestamps it holds.
 */
@NullMarked
package io.minitable.tablet.tail;

import org.jspecify.annotations.NullMarked;
