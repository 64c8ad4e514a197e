/**
 * A node's account of the memory that grows with requests, connections and results. Whoever holds such memory has a claim on it.
 * Small claims are never refused. Replication, heartbeats and cancels take none, so they never wait.
 */
@NullMarked
package io.minitable.rpc.memory;

import org.jspecify.annotations.NullMarked;
