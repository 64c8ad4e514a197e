/**
 * INSERT, UPDATE and DELETE.
 *
 * <p>A statement first computes and checks the change to every row. A change that was computed from a row applies only if the row still has
 * that commit timestamp, and otherwise is computed again from the newer row, or fails its block. {@code Delivery} then holds the changes for
 * their transaction in {@code SpooledRows}, commits them through {@code AtomicCommit}, or sends them row by row through {@code Sender}. One
 * gateway's sessions also take turns on a key, but only to waste fewer writes.
 */
@NullMarked
package io.minitable.gateway.write;

import org.jspecify.annotations.NullMarked;
