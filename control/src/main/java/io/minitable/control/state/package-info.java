/**
 * The controllers' replicated state machine.
 *
 * <p>Invariants: only the leader runs a command, and the log holds the records that it changed;
 * a refused command changes nothing that can be seen; tables, bands,
 * shards and tablets draw their ids from one counter, so no id is ever reused. The counter skips ahead whenever the state may
 * have gone back in time, and only a table whose id it gave out counts as dropped.
 */
@NullMarked
package io.minitable.control.state;

import org.jspecify.annotations.NullMarked;
