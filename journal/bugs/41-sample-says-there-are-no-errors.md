# A sample said that there are no errors

**Found by** an independent tester (a model).

**How it showed.** With 5 failed rows in 100,000, none of them sampled, `(errors = 0)::int`, `'status: ' || CASE …`, a `CASE` of three branches and
`HAVING 100.0 * errors / count(*) = 0` all said that none had failed. The plain forms were refused. `NOT IN` the top groups, and a subquery over groups that was NULL, said the like.

**Cause.** The guard walked down from the top of a column through `NOT`, `AND`, `OR` and one form of `CASE`. Any division in a `CASE` switched it off. It knew of counts and sums,
and not of their ratios.

**Fix.** Every test is now judged where it stands, from two facts.

- `Claims` goes down the expression, and says which of a test's outcomes reach the analyst: both in a column, true in a filter, false under `NOT`, and none where a `CASE` only fills a gap with a number.
- `Absence` goes up, and says what an estimate comes to when a kind of row is missing: NULL, 0, or for a share also 1, carried through arithmetic.

`Witnesses` joins them. A test that one more row would turn fails the query if the estimate is at that edge. So these forms are refused only when the sample lacks the rows, and
are answered otherwise. A subquery that takes a label from groups must find one, and `NOT IN` the top groups needs well-filled groups in all the places.

**Rejected on paper.** Refusing all such forms by their text. `CASE WHEN count(*) = 0 THEN 'n/a' ELSE … / count(*) END` is common, and nearly always has its rows.

**Cost.** A `CASE` that guards a division with a text, such as `'n/a'`, is refused if some group's divisor is zero. So is a shown test of the sign of a difference of totals that is exactly zero.
The checks make DuckDB run the last step, for a few milliseconds, which was not measured.

**Left.** Ties and words for NULL were [mended later](checks-of-samples-miss-and-overreach.md). A group's `bool_or` still gives the sample's value, with its notice. `NOT IN` groups that were cut by `rank()` is not checked for empty places.

**Test.** In `GeneratedPanelsTest`, all 45 seeds of `aSampleNeverSaysThatThereAreNoErrors` and all 10 cases of `norDoesItSaySoInOtherWords` failed before.
`guardsAndTestsThatFoundTheirRowsAreAnswered` holds the other side.
