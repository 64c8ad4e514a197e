/**
 * The environment of a real process: threads, and TCP by Netty.
 *
 * <p>One thread does all of a process's network I/O, and it is also the first role's loop, so a tablet server takes a
 * message from socket to Raft without a hand-over. All that is written to a peer in one turn leaves in one system call.
 * Only a node's calls on the bulk lane have another thread, since encoding and sending megabytes would hold up that loop.
 */
@NullMarked
package io.minitable.rpc.net;

import org.jspecify.annotations.NullMarked;
