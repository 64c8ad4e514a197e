/**
 * INSERT, UPDATE and DELETE.
 *
 * <p>A statement first computes and checks the change to every row. A change that was computed from a row applies only if the row still has
 * that commit timestamp, and otherwise the whole statement is run again, under locks. {@code Delivery} holds the changes for their
 * transaction in {@code SpooledRows}, commits them through {@code AtomicCommit}, or sends them row by row through {@code Sender}.
 * docs/internals/transactions.md has the invariants.
 */
@NullMarked
package io.minitable.gateway.write;

import org.jspecify.annotations.NullMarked;
