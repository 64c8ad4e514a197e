/**
 * Makes a process into a node: its data folder, its roles, its sockets and its HTTP port. Start reading at
 * {@link io.minitable.node.NodeCommand}, then {@code Node.start}.
 *
 * <p>A folder keeps the name and address that it was made with, so ports are tried before it is made. A node listens
 * beyond loopback only with certificates.
 */
@NullMarked
package io.minitable.node;

import org.jspecify.annotations.NullMarked;
