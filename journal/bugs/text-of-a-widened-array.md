# Appending to an array changed the text of its elements

**Found by** an independent tester (a model).

**How it showed.** `array_to_string(amounts || 1.234, ',')` gave and stored `1.500,1.234`, where PostgreSQL has `1.50,1.234`.

**Cause.** The array is cast to the larger scale, and `LostScales` looked for mixed scales only in single values.

**Fix.** The text of an array whose scale was widened is refused with `0A000`, as the manual says. The first fix covered only concatenations. Review found the same in `CASE`,
`coalesce`, `lag`, `VALUES` and `UNION`, and for arrays of integers. Now every such cast counts, except one that the user wrote, which the binder marks.

**Cost.** None beyond those refusals.

**Test.** `NarrowRefusalsTest.isRefused`, and the lines of arrays in `refused.sql` and `queries.sql` of `SameAsPostgresTest`.
