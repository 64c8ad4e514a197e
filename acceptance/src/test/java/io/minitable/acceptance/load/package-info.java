/** {@code minitable import}, on good files and bad. */
package io.minitable.acceptance.load;
