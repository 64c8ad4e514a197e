/** Reads JSON, and writes the normal form in which a {@code jsonb} is stored and shown, which is PostgreSQL's. */
@NullMarked
package io.minitable.core.json;

import org.jspecify.annotations.NullMarked;
