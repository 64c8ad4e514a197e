/**
 * Minitable's SQL against a real PostgreSQL with the same rows. The fixed queries are in the resource folder {@code
 * dialect}, one to a line.
 */
package io.minitable.acceptance.dialect;
