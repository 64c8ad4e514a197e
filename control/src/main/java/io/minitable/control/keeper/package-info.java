/**
 * The watermark keeper. A table's watermark is the highest timestamp at which every key has a replica that can be read,
 * in all the ready bands.
 *
 * <p>Only the watermarks and the bands' readiness are replicated. Watermarks only rise, and they are read linearizably, so no
 * client sees one go back. The replicas' reports live on the leader alone. An old or wrong report can make a read wait
 * or fail, but not err, because each replica judges every read for itself.
 *
 * <p>A rise is offered to gateways before it is committed. They may read at an offer, but show nothing of it until the keeper has confirmed it.
 */
@NullMarked
package io.minitable.control.keeper;

import org.jspecify.annotations.NullMarked;
