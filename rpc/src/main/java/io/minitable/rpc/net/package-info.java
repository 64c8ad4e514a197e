/**
 * The environment of a real process: threads, and TCP by Netty.
 *
 * <p>One thread does nearly all of a process's network I/O, and it is also the first role's loop, so a tablet server takes a
 * message from socket to Raft without a hand-over. All that is written to a peer in one turn leaves in one system call.
 * A node's calls on the bulk lane have another thread, since encoding and sending megabytes would hold up that loop. A
 * process that calls many peers also spreads the later ones over a few more threads.
 */
@NullMarked
package io.minitable.rpc.net;

import org.jspecify.annotations.NullMarked;
