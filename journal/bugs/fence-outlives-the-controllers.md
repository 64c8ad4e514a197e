# A table takes no writes if the controllers fail during its `TRUNCATE`

Open, and narrowed.

**Found by** review.

**How it shows.** The controllers fail after they have fenced the tablets for `TRUNCATE`, `DROP TABLE` or `DROP COLUMN`. Writes are refused with `53000` until they return. Nothing is lost.

**Cause.** The tablets cannot know whether the command is in the log. If it is, it would erase what they acknowledged meanwhile.

**What was done.** A tablet that had just fallen silent still counted as led, so the others were fenced and waited for it, for up to 20 s. Every tablet's majority now has to answer before the first fence is raised.
That costs a round trip, and leaves the time from the first fence to the command's end, unless a tablet fails within it.

**Why no timeout or vote ends it.** While the controllers' log decides, take the moment at which all tablets are fenced and the controllers stop. The tablets have had the same messages whether or not the entry is on two disks.
So they must wait in both cases.

| option, compared by argument | verdict |
| --- | --- |
| A fence that lapses unless a second message confirms it. | It would pass the test below, and only move the same window behind that message. |
| A tablet without the fence calls the command off. | That covers only the time between the first fence and the last. Servers would need every route of the table, and the refusal would have to outlast splits, merges and forces. |
| The log holds only the intent, and the tablets commit among themselves. | It would end the fault. They would have to carry out the command too, so `TRUNCATE` could no longer make a new table id, on which samples, pins and clients rely. Not built. |

**Test.** `TableFencesTest.norDoesOneThatHasJustFallenSilentThoughTheControllersFailMeanwhile`, and `writesGoOnIfTheControllersFailBeforeTheyLogTheCommand`, marked `@KnownBug`.
