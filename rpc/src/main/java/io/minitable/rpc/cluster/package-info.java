/**
 * What every node and client knows of the cluster, and learns from the controllers: the catalog, the clock and the
 * watermarks.
 */
@NullMarked
package io.minitable.rpc.cluster;

import org.jspecify.annotations.NullMarked;
