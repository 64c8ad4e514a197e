/**
 * Ships the sampled rows of the tablets that this node leads to the sample replicas.
 *
 * <p>A <i>feed</i> is one band of one tablet on its way to one replica. Each tick, every feed sends a live segment, and
 * the replica answers with its gaps. The feeds that are in step are abridged to positions in a list.
 * A gap is closed from the cheapest place that has the history: the next live segment
 * starts earlier, a catch-up reads the stored change log, or a snapshot reads the rows.
 *
 * <p>No segment passes a commit whose changes are not yet in the change log, unless the replica has been sent them <i>ahead</i>.
 *
 * <p>Every message is read from applied history and carries its lineage, and no segment starts before its log is complete. Nothing else here
 * matters to exactness: a feed's state only saves work, and the replica's next answer corrects it. Nothing is queued.
 * A peer has at most one segment of each kind and a few chunks in flight, and no write ever waits for one.
 */
@NullMarked
package io.minitable.tablet.forward;

import org.jspecify.annotations.NullMarked;
