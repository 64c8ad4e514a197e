/**
 * A role's whole view of the world: its loop, its workers, and its calls to other nodes.
 *
 * <p>A role's state belongs to one {@link io.minitable.rpc.Loop}, and everything that it starts calls back on that
 * loop, so it needs no locks. It takes time, threads, randomness and the network from its
 * {@link io.minitable.rpc.Environment} and from nowhere else, so the simulator can run it unchanged.
 */
@NullMarked
package io.minitable.rpc;

import org.jspecify.annotations.NullMarked;
