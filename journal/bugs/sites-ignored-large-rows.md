# Bounds across sites ignored the source's largest rows

**Found by** review.

**How it showed.** `auto` passed the mean of each site's largest value, 74% off.

**Cause.** Large sites were looked for only in the sample of rows, which lacks a lone giant too.

**Fix.** The column's tail is followed as if each row were a site, and the bound also reaches what may hide from it.

**Left.** A site's ratio of two amounts has no such tail, so its bound is open. At a fixed rate a total across sites [can still be far off](fixed-rates-passed-far-off-figures.md).

**Cost.** The first such query scans the table for the column's tail.

**Test.** The cases by crate in `AbsentFiguresTest`.
