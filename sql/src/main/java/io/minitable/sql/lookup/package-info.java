/**
 * Finds out which keys of a table an exact query can use, from the other sides of its joins and subqueries: semi-join reduction. In
 * {@code links JOIN docs ON target = url WHERE src LIKE 'a/%'}, only the targets of that site's links are read of {@code docs}.
 *
 * <p>Invariant: leaving out the other rows of a scan does not change the result. The query itself is not rewritten, so too many keys
 * cost only time.
 */
@NullMarked
package io.minitable.sql.lookup;

import org.jspecify.annotations.NullMarked;
