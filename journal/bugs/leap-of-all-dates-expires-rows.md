# Rows expired early if every date leapt ahead

**Found by** review.

**How it showed.** All machines restarted with dates ten years ahead. A minute later, a row that had six minutes left was gone. A rule that was set after the leap, or restored, deleted every row at its first sweep.
The same leap ended a schedule's backups, and one wrong date ended a server's files of dropped writes.

**Cause.** All three went by dates, or by the cluster's clock, which follows the dates. Rows only followed a leap more slowly.

**Fix.** The controllers keep a *measured date* beside the clock. It moves only as a running node's monotonic clock does. They commit it with each ceiling, and nodes that ran through an outage of the controllers add that time.
Whatever is deleted by its age goes by one rule, `MeasuredDate.doubtedMicros`: unmeasured time counts only while its total is within a thousandth of the life, at least one minute and at most ten.
Beyond that none of it counts, `cluster status` warns, and `accept_date` sets the measured date to the controllers' own. The bound is on the total, so many small leaps do not add up.

**Why an operator.** Stop all nodes for a day, or for a second while every date is set a day ahead. Each node then starts with the same disk, date and messages. So whatever catches up by itself after the stop also expires early after the leap.

| option, compared by argument | verdict |
| --- | --- |
| Each tablet holds back at a new era. | It cannot tell a leap from the time since its last sweep, and a new or restored table has no mark. |
| Stop expiry after a leap. | Disks would fill meanwhile. Going on at the measured date keeps only the rows of one stop for longer. |
| Forgive each small leap. | A date that runs fast makes one every second. |
| No slack. | Every restart of a whole cluster would raise a warning. |

**Cost.** Once the stops of the whole cluster add up to more than the slack, rows expire that much late until `accept_date`. Backups from before a stop are kept longer by its length. A reading of the clock takes about 4 more bytes.

**Left.** A leap within the slack is believed. The fix needs cluster version 0.5, and takes the clock as true at `finish_upgrade`.

**Test.** `SweepsTest`, from `aLeapOfEveryDateExpiresNoRowThatIsNearlyDue` on, `SchedulerTest` and `DroppedWritesTest`. The last used a leap of the date to age a file, and now gives the file an older name.
