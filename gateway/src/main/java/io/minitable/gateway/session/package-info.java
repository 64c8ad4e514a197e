/** SQL sessions: one thread for each client, which logs it in and then runs its statements in order.
 *
 * Only cancellation reaches a session from another thread, but while it waits for its client, a {@link io.minitable.gateway.session.Shortcut} may act for it. */
@NullMarked
package io.minitable.gateway.session;

import org.jspecify.annotations.NullMarked;
