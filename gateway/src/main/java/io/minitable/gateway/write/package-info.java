/** INSERT, UPDATE and DELETE.
 *
 * A statement first computes and checks the change to every row, and only then sends them. A change that was computed from a row applies only if the row still has that commit timestamp; otherwise it is computed again from the newer row. So each row's write is linearizable. One gateway's sessions also take turns on a key, but only to waste fewer writes. */
@NullMarked
package io.minitable.gateway.write;

import org.jspecify.annotations.NullMarked;
