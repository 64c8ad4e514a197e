/**
 * Keeps tablets readable as they were at one timestamp, for exact queries. The store has no old versions, so a pin is a
 * snapshot of it from a moment earlier, and the few changes between the two.
 *
 * <p>Invariants: a fixed pin shows exactly the tablet's writes at or below its timestamp, and no later entry commits at or
 * below that. Pins are in memory only and never affect what an entry writes, so a replica may drop one at any time.
 */
@NullMarked
package io.minitable.tablet.pin;

import org.jspecify.annotations.NullMarked;
