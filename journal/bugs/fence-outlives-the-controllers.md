# A table takes no writes if the controllers fail during its `TRUNCATE`

Open.

**Found by** review.

**How it shows.** The controllers fail after they have fenced the tablets for `TRUNCATE`, `DROP TABLE` or `DROP COLUMN`. Writes are refused until they return.

**Likely cause.** The tablets cannot know whether the command is in the log. If it is, it would erase what they acknowledged meanwhile.

**Not yet tried.** Let the tablets decide the outcome, so that they can call off a command that has not reached them.

**Test.** `TableFencesTest.writesGoOnIfTheControllersFailBeforeTheyLogTheCommand`, marked `@KnownBug`.
