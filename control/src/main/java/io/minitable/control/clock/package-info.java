/**
 * The cluster clock: the controllers' leader keeps the time, and every node keeps bounds on it.
 *
 * <p>Invariants: the clock never goes back; it never runs slower than real time, except across a break, which is
 * recorded; no time above the committed ceiling is given out or proposed. Wall clocks can only make a break, add to an
 * age, or move the clock forward: to the controllers' median at a start, and later to a date on which most agree.
 * A timestamp has an age only in the era, the stretch of one clock without a break, in which it was given.
 */
@NullMarked
package io.minitable.control.clock;

import org.jspecify.annotations.NullMarked;
