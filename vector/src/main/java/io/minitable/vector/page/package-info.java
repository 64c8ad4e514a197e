/**
 * Relations that are held on the heap, a column at a time. They are what a gateway makes of its reads, and what its final step
 * computes on.
 *
 * <p>Invariant: what a {@link io.minitable.vector.page.Page} or a {@link io.minitable.vector.page.Column} shows does not change while
 * its reader has it, so any thread may read it. Its arrays and its dictionary may be shared with a
 * later one that has more rows.
 */
@NullMarked
package io.minitable.vector.page;

import org.jspecify.annotations.NullMarked;
