/**
 * Regular expressions as PostgreSQL matches them, for those that RE2 cannot or would match otherwise: lookaround, back references, and
 * parts that compete for the same text.
 *
 * <p>Nothing here backtracks to find a match. A part of a pattern maps a set of places in the text to the set where it can end, or start, so a
 * match costs a few passes over bitmaps. The match is then cut among the parts by their preferences for long or short.
 */
@NullMarked
package io.minitable.sql.function.posix;

import org.jspecify.annotations.NullMarked;
