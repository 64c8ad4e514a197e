/** A prototype of a log for each team of servers, to be measured beside a log for each tablet. */
@NullMarked
package io.minitable.lab.teams;

import org.jspecify.annotations.NullMarked;
