/**
 * Seeded scenes in which sessions overlap. The seed chooses the statements, their order and their mishaps. The machine's speed decides the
 * races, so each verdict allows every way in which a race may end.
 */
package io.minitable.acceptance.overlap;
