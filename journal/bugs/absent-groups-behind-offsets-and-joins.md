# Absent groups behind offsets and joins

**Found by** an independent tester (a model), under `auto`, with one unsampled row of a new day.

**Mended.** `ORDER BY day DESC OFFSET 1` dropped the day before. `AbsentGroups` took a limit of 1,000 or more for a listing, whatever its offset. Such a query is now judged as one with a small limit is, and may need a floor.

**Open, with no fix tried:**

- A floor on the left side of a join passes for the right side's finer groups. `CheckJoins` keeps only the left side's support.
- Groups that are left-joined to a calendar and then filtered give the day before the latest. Probably the padded rows no longer count as groups.
- A running total passes for a size in a top list, though an absent group's is not small.
- Named groups need a floor if they are ordered by ascending count or `percent_rank`, have labels from a join, or if the list repeats a value.
- `-make_interval(secs => avg(x))` and groups by `unnest(array_remove(ARRAY[a, b], NULL))` are refused needlessly.

**Tests.** `AbsentFiguresTest` has one for the offset, and a `@KnownBug` for the first, second and fourth of the others.

**Since 0.6,** the first three of the open cases are [mended](../exact-or-refused.md#picks-among-groups).
