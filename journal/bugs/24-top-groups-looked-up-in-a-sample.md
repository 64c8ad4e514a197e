# Top groups lost their rows to another sample

**Found by** an independent tester (a model).

**How it showed.** The top ten hosts, joined by key to a table of hosts that has only a 10% sample, gave one row, with no refusal and no notice.

**Cause.** The check that a lookup finds enough keys was left out whenever the keys came from a sample. That is right only if they are sampled keys themselves.

**Fix.** `Lookups` judges every lookup by where its keys come from.

| keys | rule |
| --- | --- |
| sampled keys | None: they are in every sample. |
| the `min` or `max` of the same table | Some row must be found. |
| top groups, or groups with estimates | The rows may be aggregated if 10 are found, and never listed. |
| any others | 10 must be found. |

The old limit of 10 alone would have let a top 30 through at 50%, with half of its rows. Lookups are now also seen through `= ANY (ARRAY(…))`,
`IS NOT DISTINCT FROM`, `EXISTS` and the key's text.

**Cost.** These listings are refused, with the hint to give the other table a 100% sample.

**Left.** An outer join that keeps the sampled table's rows lists the sample's. Joins on other unique columns were [mended later](checks-of-samples-miss-and-overreach.md).

**Test.** `GeneratedPanelsTest.topGroupsLoseNoRowToAnotherSample`. 37 of its 45 panels failed before.
