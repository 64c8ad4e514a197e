/**
 * What sample servers and tablet servers share to answer partial queries: the host that admits, runs,
 * pages and cancels them. Gateways take {@link io.minitable.scheduling.Turns turns} by the same rules.
 *
 * <p>Invariants: whatever a query holds is released exactly once, however it ends, and slow queries do not keep quick
 * ones waiting.
 */
@NullMarked
package io.minitable.scheduling;

import org.jspecify.annotations.NullMarked;
