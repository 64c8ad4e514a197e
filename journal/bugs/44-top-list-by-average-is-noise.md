# A top list by an average over thin groups was noise

**Found by** review of the estimator's rules, and shown by an independent tester (a model).

**How it showed.** At 1%, the 20 hosts with the highest error rate had none of the true 20. They were hosts with one sampled row, listed at 1.00 for a true 0.02.

**Cause.** A listing of groups was never checked, however it was cut. That is sound for the largest groups. In any other order of estimates, thin groups have the most extreme values by chance.

**Fix.** A list that is cut by an average, a ratio, a percentile or the smallest total is refused if over a quarter of its winners are thin. That covers `LIMIT`, a condition on a rank, and `DISTINCT ON`.
A limit that cuts nothing, as BI tools add, passes. The hint is `HAVING minitable_sample_rows() >= 30`.

**Rejected on paper.** Refusing whenever thin groups take part: nearly every table has some, and they mostly lose. And the usual limit of 5%, by which one rare language would refuse a top ten.

**Cost.** The gateway runs such a list's last step twice. The rounds that leave groups on the shards are kept. The manual no longer says that groups can always be ranked and cut.
With all the new refusals, on tables of 600,000 rows, the refused panels of `bench/corpus` went by weight from 0.76% to 0.85% at 5%, and from none to 0.79% at 50%.
The second corpus stayed at 4.74% and 2.11%, which is over the aim of 2%, and the third at 0.92%.
`LeadingGroupsTest` compares such lists with and without rounds, so it runs them both with this check and without. It allows no other refusal, and none at 100%.

**Left.** Groups with a little over 10 sampled rows can still win by chance. `HAVING avg(x) > c` and other orders were [mended later](checks-of-samples-miss-and-overreach.md), and so were [equal groups that pass a bar by luck](99-leads-in-estimates.md).

**Test.** `TopListsTest`, whose 8 refused cases were answered before.
