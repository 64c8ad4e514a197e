# A node that returned late dropped a column that was in use

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes but one came back from copies from before a column's type was changed by the manual's recipe, and took 1,000 more rows. When the last node started, all 2,000 values of the column were gone, and nothing was listed.

**Cause.** Controllers took a remembered `DROP COLUMN` over unconditionally. That is right only if the tablets have been through it too, and no command brings a column back.

**Fix.** They take it over only if every tablet's leader reports that it has logged those columns. Otherwise the table leaves service with the column, and is listed in `kept_data`. A table that is out of service loses no column either.

**Considered.** Taking the drop over unless the table was written since. That hides the copies' own values, whose new column is empty.

**A fault of the fix,** which an independent tester (a model) found. The wait ran from the start of the leader's term, so controllers that were started 10 s before the others took a sound table
out of service. It now runs from the first reminder, and lasts a minute while no tablet has said that it lacks the drop (`theDropIsTakenOverThoughTheControllersStartFirstAndTheTabletsLast`).

**Cost.** A leader waits up to a minute for those reports, and the nodes that remind it count as down meanwhile. A table with a forgotten drop and a tablet without a leader leaves service though its drop was real.
The recall is a new command in the controllers' log, and old ones replay as they did.

**Test.** `LateReminderTest`.
