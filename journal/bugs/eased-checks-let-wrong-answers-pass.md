# Checks of samples that were eased let wrong answers pass

**Found by** an independent tester (a model), who compared [those fixes](checks-of-samples-miss-and-overreach.md) with the code before them.

| how it showed | cause | fix |
| --- | --- | --- |
| `GROUP BY id / 2 ORDER BY count(*) DESC LIMIT 5` gave 200 for groups of 2, and a `HAVING` on such groups gave no row of 22,321. | The test for groups of one key was moved above limits and filters. Those pick by the very totals that are in doubt. | It is undone, since the old refusal was the milder fault. |
| A group with 1,500 rare values had a distinct count of about 400. | A small survey of the table's values capped it, though a quarter of them were seen only once. | The cap holds only if the survey saw each value twice. |
| `CASE WHEN errors > 0 THEN … ELSE '✅' END` said that there were none. | Any text without letters passed for a filler of gaps. | Only a dash, a zero and `n/a` do. |

**What lost.** Asking for 10 sampled keys in the groups that are shown mended the top list, but a filter that leaves no group shows none to judge.

**Cost.** A top list by an expression of the key was refused again beside many groups of one key, until [a narrower excuse](42-group-of-one-key-is-scaled.md) was found.

**Mended later.** [A tie behind arithmetic](41-sample-says-there-are-no-errors.md), and [a sum that cancels](33-exact-numbers-through-doubles.md) under `UNION`, `SELECT DISTINCT` or `unnest`.

**Tests.** `RareRowsTest` and `CancellingSumsTest`.
