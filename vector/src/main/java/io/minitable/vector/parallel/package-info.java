/** Spreads the units of one large piece of work over threads. A shard lends its scan threads to it, and a gateway its spare cores. */
@NullMarked
package io.minitable.vector.parallel;

import org.jspecify.annotations.NullMarked;
