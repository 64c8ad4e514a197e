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

**Mended later.** [Ties and words for NULL](checks-of-samples-miss-and-overreach.md) came first. An independent tester (a model) then found ties behind arithmetic, and labels of a group's own extreme. Each has one rule now, not a list of forms.

| what said "no errors" | rule |
| --- | --- |
| `ok * 100 < total * 100`, `ok BETWEEN 0 AND total - 1`, `sum(w) > sum(v)` | `Ties`: where two related estimates are equal, the whole test is computed again with one row more and one less in one of them. If that turns it, it is refused. A `Basis` keeps its factor and offset, so this holds through subqueries. Two are related if one has all the other's rows, if they are amounts of the same rows, or if both are of the whole table. |
| `CASE WHEN max(status) >= 500`, `max(status) / 100 >= 5`, `HAVING NOT bool_or(failed)` | An extreme has a reach: the way in which one more row may move it by any amount. It is followed through monotone functions, windows and extremes of extremes. A test may claim only the outcome that a sampled row proves. An extreme that follows from the group's key has none, which the first try had missed. |
| `NOT IN` groups that `rank()` had cut | Its places must be filled, as those of a `LIMIT`. |

That refuses more. `HAVING max(ts) < …` was answered for well-filled groups, and is now refused whenever a group passes, since one unsampled row makes that wrong. So is a label such as `max(name) = 'x'` of a column that is constant in each group,
where the query does not show that. Two counts of the whole table tie by chance about once in 35 times at 100 sampled rows each, by the normal approximation. No panel of `bench/` is newly refused.

**Left.** A group's `bool_or` or `max` that is shown as it is has the sample's value, with its notice, as the manual says. In a listing of groups, a tie of two counts is believed unless one's conditions are among the other's, since
such counts often tie by chance. The [fourth pass](checks-of-samples-fourth-pass.md) narrowed that, and says what is left.

**Test.** In `GeneratedPanelsTest`, all 45 seeds of `aSampleNeverSaysThatThereAreNoErrors` and all 10 cases of `norDoesItSaySoInOtherWords` failed before.
`guardsAndTestsThatFoundTheirRowsAreAnswered` holds the other side. In `RareRowsTest`, 33 of the 35 cases of `aTieSaysNothingThroughArithmetic` and `aDecisionThatAnUnsampledRowWouldTurnIsRefused` failed before the later rules.
