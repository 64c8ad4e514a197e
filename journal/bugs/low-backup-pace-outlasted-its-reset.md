# A low pace of backups outlasted its `RESET`

**Found by** an independent tester (a model), on real processes.

**How it showed.** With rows of 900 kB and a pace of 16 kB a second, a backup stayed stalled for minutes after `RESET`, and so did the next.

**Cause.** The limiter turns bytes into a time to wait when it grants them, keeps that debt when its rate changes, and sleeps through a cancel.

**Fix.** `Pace` pays in steps of a twentieth of a second, and reads the setting and the cancel before each.

**Cost.** None.

**Test.** `PaceTest`.
