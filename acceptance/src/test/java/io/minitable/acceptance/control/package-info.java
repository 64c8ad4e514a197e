/** Splits, moves, repairs and restarts that the controllers have to see through, and disks that forget. */
package io.minitable.acceptance.control;
