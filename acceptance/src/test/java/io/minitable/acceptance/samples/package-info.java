/** Faults that could make a sample drift from its source, and the repair of one that has. */
package io.minitable.acceptance.samples;
