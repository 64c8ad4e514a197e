/**
 * PostgreSQL's types with their modifiers, and the rules by which one becomes another.
 */
@NullMarked
package io.minitable.types;

import org.jspecify.annotations.NullMarked;
