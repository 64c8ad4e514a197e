/**
 * How the watermark keeper and the shard manager share the controllers' Raft group.
 *
 * <p>Everything here runs on the controller's loop. Replicated state changes only in
 * {@link io.minitable.control.plugin.ControlPlugin#apply}, and depends only on the command and the state before it.
 */
@NullMarked
package io.minitable.control.plugin;

import org.jspecify.annotations.NullMarked;
