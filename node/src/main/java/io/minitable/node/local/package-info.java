/**
 * A cluster on one machine, with a process for each node. Its folder holds {@code cluster.properties}, a data folder for each
 * node, and {@code logs} and {@code run} beside them, so that a data folder can be deleted or replaced on its own.
 */
@NullMarked
package io.minitable.node.local;

import org.jspecify.annotations.NullMarked;
