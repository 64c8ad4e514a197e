# Some fixes wait for `finish_upgrade`

**Found by** review.

**How it shows.** While the cluster version is 0.4, failed reloads, leaps of the date, forces and restored controllers can lose data as they did in 0.4.

**Cause.** Each of those fixes has the controllers or the tablet servers remember something: a table's successor, the measured date, the clients that a force waits for, or a list of changes.

**Why it stays.** Until `finish_upgrade`, any node may run 0.4 or go back to it. That release refuses a command or a file with a field that it does not know (`KnownFields`), so none of this can be stored or replicated.
Nor would a record beside the log do: a controller of 0.4 may lead at any time, and a gateway of 0.4 may take any statement, and neither would heed it. Refusing reloads, expiry and forces meanwhile would break the upgrade without a stop, and would not bind those nodes either.

**Test.** None, since the behaviour is that of the released code. `VersionGatesTest` checks that each new field waits.
