/**
 * Keeps tablets readable as they were at one timestamp, for exact queries. The store has no old versions, so a pin is a
 * snapshot of it from a moment earlier, and the few changes between the two.
 *
 * <p>Invariants: a fixed pin shows exactly the tablet's writes at or below its timestamp, and no later entry commits at or
 * below that. That includes the rows of commits, which are put into place after their timestamp.
 *
 * <p>So reads wait twice. First for the held parts that they find on arrival, which may have been acknowledged. Then, with a timestamp
 * chosen, for the parts that may lie at or below it. No part that is held later is among either, so both waits end.
 *
 * <p>Pins are in memory only and never affect what an entry writes, so a replica may drop one at any time.
 */
@NullMarked
package io.minitable.tablet.pin;

import org.jspecify.annotations.NullMarked;
