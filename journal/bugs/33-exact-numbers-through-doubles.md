# Exact numbers passed through doubles

**Found by** an independent tester (a model).

**How it showed.** `SET amounts = amounts || (id / 4.0)` changed the elements that were there. Texts cast to `numeric[]` were stored as other `bigint`s.
`round(stddev(w), 2)` of a `numeric(38,2)` gave 0.00 for 27.39, and `avg(ns) - min(ns)` in a `float8` column 0 for 4. None had a notice.

**Cause.** One quotient made a whole array one of doubles, and its cast back had no guard. Variances had no recipe above 14 digits. A cast to a float
took the double, even if all its digits had cancelled.

**Fix.** The cast of such an array is moved down to its parts (`NumericArrays`). Where it cannot be, each element has the guard that a single value has, and
fails with `22003` if it lacks digits. Wide squares are summed in limbs of 13 digits, and variances of quotients and of distinct values have recipes too. A cast to a float uses the recipe where more than three digits cancel.
A sample, which first tries doubles, runs again if the terms of a difference cancel, or if a variance has quotients above 10⁷.

**Cost.** Not measured. A variance of a numeric of over 14 digits takes three or six more sums, and runs in DuckDB on samples.

**Mended later.** Large quotients of both signs that cancelled inside one sum left wrong digits: when rounded on a sample or with `DISTINCT`, and when shown or cast to a float anywhere. The sum of the terms' sizes now
runs beside it. If that is over 10⁷ and 1,000 times the result, the query runs again with exact digits everywhere, and a `DISTINCT` sum fails with `22003`. That costs one more sum of doubles on the source and on whole samples, which was not timed.
`SameAsPostgresTest.quotientsThatCancelInsideASumAreExact` shows it.

A tester found that this made `sum(delta * ln(bytes))` 100 times slower, since many terms of both signs often cancel that far. The limit of 1,000 now holds only where the double is rounded or
compared, on a sample or with `DISTINCT`. Elsewhere it is 10⁶, so a sum that is shown with the notice can be wrong from about its tenth digit
(`NarrowRefusalsTest.aShownSumThatLosesFewDigitsIsNotWorkedOutAgain`).

**Left.** Arrays of quotients are compared as doubles, now with the notice.

**Tests.** In `SameAsPostgresTest`: `numericsHaveTheSameDigits` and `aggregatesOfQuotientsKeepWhatIsLeftWhenTheirDigitsCancel`.
