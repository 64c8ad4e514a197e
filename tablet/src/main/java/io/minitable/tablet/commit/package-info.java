/**
 * What a tablet's leader does for atomic commits beyond its own log. A held part that waits too long asks the commit's home for the
 * outcome, and a home tells the parts that the coordinator has missed. So every commit ends, as all or none, without its coordinator.
 * Stages that meet a lock wait here too.
 *
 * <p>Nothing here is replicated. A new leader begins again from the parts and outcomes that its tablet has.
 */
@NullMarked
package io.minitable.tablet.commit;

import org.jspecify.annotations.NullMarked;
