/** Version 3 of the PostgreSQL protocol, on Netty.
 *
 * Netty's threads cut the byte stream into frames, and run the shortcuts that waiting sessions offer. Otherwise a session's own thread parses them and blocks on its {@link io.minitable.gateway.wire.Connection}, which bounds the bytes waiting in each direction. */
@NullMarked
package io.minitable.gateway.wire;

import org.jspecify.annotations.NullMarked;
