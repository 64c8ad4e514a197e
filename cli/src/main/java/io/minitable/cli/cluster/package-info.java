/** {@code minitable cluster}: starts and stops a cluster on this machine, and shows the state of any cluster. */
@NullMarked
package io.minitable.cli.cluster;

import org.jspecify.annotations.NullMarked;
