/**
 * Gives the numerics of a result the very digits that PostgreSQL would.
 *
 * <p>The engine computes a quotient as a double, and gives all of a column's decimals one scale. So for such a column
 * it is asked for a <em>recipe</em> instead: a text with the exact operands and the operators in postfix order, such as
 * {@code 7;3;/}. A recipe is NULL exactly when its value is. The gateway works it out as it sends the row. Where
 * the value is compared, rounded, grouped or sorted, the engine works it out, on whichever server has the rows.
 */
@NullMarked
package io.minitable.sql.digits;

import org.jspecify.annotations.NullMarked;
