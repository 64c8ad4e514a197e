/**
 * Runs the ordinary kinds of final query in Java, since a statement in the engine costs milliseconds before its first row.
 *
 * <p>It gives the engine's answer or none. It raises no error of a query and decides no close case: an overflow, a
 * division by zero, a NaN in arithmetic, a rare operator and a result that outgrows its input are all {@linkplain
 * LeftToEngine left to the engine}, which runs the whole query again on the same reads. Functions that it lacks are
 * {@linkplain EngineFunctions asked of the engine}, and remembered. A large read is cut into {@linkplain Parts parts}, which
 * pass through the operators on all the cores.
 *
 * <p>In its rows an exact number is a Long or a BigDecimal of its type's scale, a floating numeric is a Double, and either
 * kind of timestamp is a LocalDateTime in UTC. All other values are as the engine gives them.
 */
@NullMarked
package io.minitable.query.evaluate;

import org.jspecify.annotations.NullMarked;
