/**
 * Named time zones, conversions between their local times and instants, and series of calendar steps in them.
 */
@NullMarked
package io.minitable.types.time;

import org.jspecify.annotations.NullMarked;
