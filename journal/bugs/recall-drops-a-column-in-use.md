# A node that returned late dropped a column that was in use

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes but one came back from copies from before a column's type was changed by the manual's recipe, and took 1,000 more rows. When the last node started, all 2,000 values of the column were gone, and nothing was listed.

**Cause.** Controllers took a remembered `DROP COLUMN` over unconditionally. That is right only if the tablets have been through it too, and no command brings a column back.

**Fix.** They take it over only if every tablet's leader reports that it has logged those columns. Otherwise the table leaves service with the column, and is listed in `kept_data`. A table that is out of service loses no column either.

**Considered.** Taking the drop over unless the table was written since. That hides the copies' own values, whose new column is empty.

**A fault of the fix,** which an independent tester (a model) found. The wait ran from the start of the leader's term, so controllers that were started 10 s before the others took a sound table
out of service. It now runs from the first reminder, and lasts a minute while no tablet has said that it lacks the drop (`theDropIsTakenOverThoughTheControllersStartFirstAndTheTabletsLast`).

That only moved the limit: servers that started over a minute late still left the table out of service, and `recover_table` gave the old column, all NULL, under the name. The cause was that silence
decided for good. A kept table now holds both of its forms, with and without the column, and the replicas decide whenever they come (`LoggedColumns`). If most voters of each tablet have the drop, the table returns by itself.
`recover_table` uses the same evidence, and is refused while one replica that lacks the drop could be outvoted.

Review found that a second node's reminder, of another version, took a recovered table out again, for a dropped column or a dropped table. A recovered table now notes what was overruled.

An independent tester (a model) found two faults in that. A waiting table returned after `DROP TABLE IF EXISTS` of its name had succeeded, or after a view that had taken the name was dropped, since only the name's present state counted.
Either now changes the reason for which it is kept, so it waits for `recover_table`. And the minute of patience ran for one table after another, while nobody could log in. All now begin at the first reminder.

**Considered.** Waiting for ever. The nodes that remind count as down meanwhile, so one lost tablet would stop the cluster.

**Cost.** A leader waits up to a minute for those reports, and the nodes that remind it count as down meanwhile. A table that returns later has its samples rebuilt, and does not return by itself if its name has been taken.
The recall is a new command in the controllers' log, with a flag for the present rules, and old ones replay as they did.

**Test.** `LateReminderTest`.
