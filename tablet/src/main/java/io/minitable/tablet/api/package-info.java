/**
 * What the forwarder, the audit and exact queries may ask of the tablets on their own node.
 *
 * <p>Everything here is applied, and so committed, history: it is true on any replica, leader or
 * not. A tablet's {@code settled} is the timestamp up to which its change log is complete: no captured row
 * can ever change at or below it. Call everything on the node's loop, except a {@link
 * io.minitable.tablet.api.TabletView}.
 */
@NullMarked
package io.minitable.tablet.api;

import org.jspecify.annotations.NullMarked;
