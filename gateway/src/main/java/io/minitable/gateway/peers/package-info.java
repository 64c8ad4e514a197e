/** How a gateway asks all the gateways, itself included. One that does not answer is left out, and is named. */
@NullMarked
package io.minitable.gateway.peers;

import org.jspecify.annotations.NullMarked;
