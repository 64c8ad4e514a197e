/** Values as PostgreSQL writes and reads them, in text and in binary.
 *
 * Parsing what was formatted gives the same value. Input that PostgreSQL would read differently is refused, never guessed at. */
@NullMarked
package io.minitable.types.value;

import org.jspecify.annotations.NullMarked;
