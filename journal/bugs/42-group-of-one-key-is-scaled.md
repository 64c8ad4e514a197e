# A group of one key was multiplied by 1/f

**Found by** an earlier check, after which the manual excused it. An independent tester (a model) showed five forms.

**How it showed.** At 1%, `GROUP BY id + 1`, `lower(url)`, `concat('https://', url)` and the right key of a left join gave a count of 100 for each single row. So did a
window `ORDER BY id GROUPS CURRENT ROW`, with no notice at all.

**Cause.** A group was known to have one key only if it was grouped by the key, its text or its `md5`.

**Fix.** More forms are known to lose nothing, and are exact: arithmetic with constants, `concat`, `reverse`, a key that equals a subquery's one value, and a frame of peers.
No list can be whole, since `lower(url)` tells keys apart in one table and not in another. So `KeyPart` also follows whatever is computed from the key. Totals of such groups get a check,
`LoneKeys`, which refuses if over 90% of them have one sampled key. It counts keys, not rows, so a join that repeats rows does not hide them. Windows get it too. Sums over all such groups stay answered, since they are fair.

**Cost.** Small groups of several keys, such as `id / 10` at 1%, look the same in a sample and are refused too. Below 100%, a top list by an expression of the key brings all
its groups to the gateway, since the check needs them. That was not measured.

**Mended later.** A unique column outside the key was scaled. Each row in a group of its own, and one sampled row from each group of a few, are the same sample, but the scaled total is far off for both. So a listing of totals
is refused if it has 20 or more groups and none has a second sampled row. That is read from the answer's first rows, and costs no probe. Who asks for bounds is answered. So are series over time, since two panels of `bench/corpus` were refused now and then.

**Left.** Fewer than 20 such groups, as under a small `LIMIT`, or such groups beside one of several rows, such as NULL's, are scaled, with the notice about few rows. Telling that takes all the groups, and so would end the cutting of groups on the shards.
A window's check counts rows, so copies of a row hide from it.

**Test.** `GroupsOfOneKeyTest`. Its 20 exact and refused cases failed before. `MisleadingEstimatesTest.aGroupByAUniqueColumn` failed before, and `aFewGroupsOfAUniqueColumn` is expected to fail.
