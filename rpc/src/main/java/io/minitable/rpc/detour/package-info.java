/**
 * Routes round cut links. A process that cannot reach a peer calls it through a third node that can, so a partial partition looks
 * to every role like a second's delay.
 *
 * <p>Invariants: a call takes one path, and is never repeated here; a path has at most one relay; a node relays only to addresses that
 * it has called itself or has been told are nodes; a node that is only a controller relays only to its like.
 */
@NullMarked
package io.minitable.rpc.detour;

import org.jspecify.annotations.NullMarked;
