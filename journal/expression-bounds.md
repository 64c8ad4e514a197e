# Bounds of ratios and other expressions

## The problem

`minitable_low(sum(bytes) / 1e9)` was refused, as was any ratio or column of a subquery. Those are most of what dashboards show.

## Options

| method | for | against |
| --- | --- | --- |
| balanced halves of the sample | any expression; held 95% in a prototype | 5 to 9 times the cost. All halves lack the same outliers, so it would bring back the [false intervals](source-tails.md). |
| interval arithmetic on the aggregates' bounds | sound and simple | A share of 90% has a numerator and a denominator that move together. By arithmetic it is 6 times too wide. |
| the delta method, with asymmetric reaches | narrow | It lets a known outlier in the numerator cancel against the denominator's normal error. |
| **surplus in full, normal parts by their correlation** | | |

Only the last was built. Each aggregate's reach is split into 1.96 standard errors and the rest. The rests, which stand for skewness
and outliers, are all applied. From that point the normal parts move along the worst direction of their correlation ellipse, and the
expression is computed there, so a divisor's curve and its pole are seen. Correlations come from one more sum for each pair.

Where none can be measured, as between two subqueries, the worst is assumed. For two totals of positive values that is zero and not
−1, which by arithmetic takes a half share of a subquery's total from 2.4 to 1.7 times the normal width.

## Results

Twenty forms on 300 groups of 100 sampled rows, measured once with nothing fitted (`ExpressionBoundsTest`), held 94–100%. Widths
were 0.97 to 1.25 times the narrowest fixed width that holds 95%, and 1.64 for a difference of two subqueries. With ten rows, ratios
hold nearly 100%, because both sides' allowances for skewness are added.

## What went wrong

- A window's total was first to be bounded from the groups' own reaches, added in squares. For groups of one row the low reach is
  1 where 1.96 is needed. The total is now aggregated again from the rows, by the window's partition.
- The run-time test of estimates compares each half of the sample with the whole. A bound widens on a half, and so it was refused as
  drifting. Judging its estimate instead turned `200 BETWEEN low AND high` into an equality, which drifts too. A half's bound is now
  drawn in by √2, and a truth that is made of bounds is not compared.
