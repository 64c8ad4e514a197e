/**
 * Keeps the tail of each numeric column: a few thousand rows, drawn by their size, from which the bounds of a sum learn
 * of outliers that no sample has.
 *
 * <p>Nothing is stored, and nothing is done for a table until a gateway asks. A tablet's leader then scans it once, and
 * follows its changes. Both happen off the loop, which only queues the changes of each log entry. A split, a move or a
 * restart costs another scan, and until it ends the range is reported as missing.
 */
@NullMarked
package io.minitable.tablet.tail;

import org.jspecify.annotations.NullMarked;
