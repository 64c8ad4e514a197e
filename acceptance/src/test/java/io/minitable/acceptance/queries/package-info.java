/** Reads of samples and of the source: estimates, bounds, watermark settings, and what faults do to them. */
package io.minitable.acceptance.queries;
