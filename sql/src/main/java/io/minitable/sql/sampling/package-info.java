/**
 * Decides which samples hold a row. Tablets, sample servers and audits all ask here, and the answer depends on the key
 * alone. Stored samples and logs rest on it, so it never changes.
 */
@NullMarked
package io.minitable.sql.sampling;

import org.jspecify.annotations.NullMarked;
