# The automatic rate overlooked an infinity that was not sampled

**Found by** an independent tester (a model).

**How it showed.** `sum(w)` gave 174,451 from a 10% sample, where the source gives `Infinity` or `NaN`. A value of 1e300 sent the query to the source.

**Cause.** A tablet's tail took only rows whose priority was finite, and `FollowTails` listed only finite values. So no bound learnt of the row.

**Fix.** Such rows have an infinite size, and are drawn and thinned apart from the others, so a column full of `NaN` keeps its finite outliers. They pass through the query's filters and groups like any outlier, and open the bound of their own group.
With that alone, `avg(ln(w))` was still finite, since a logarithm was taken to need no tail. Under `auto`, it now has no bound if the tail of one of its float columns has such a value. So do `sign`, `sin` and their like.

**Cost.** A column with many such rows takes up to twice the memory for its tail on a tablet server, and a quarter more in a reply. Under `auto`, a logarithm of a float column asks for its tail.
If the column has such a value, a sum of its logarithm or of its cast to an exact type has no bound, even where a condition on another column leaves the row out.

**Limits.** A tail keeps about 1,000 such rows. Beyond that they are drawn by chance, as equal finite outliers are. At a fixed rate, the bounds of a logarithm's sum still assume finite values.
A second tester found that `sum(c / y)` and `sum(exp(-y))` still overlook a `NaN` in `y` under `auto`, since `GrowthReader` follows no tail of a divisor or exponent. That is open, and no fix was tried.
No field is new: by reading, a gateway of 0.4 leaves these rows out of its lists, and a tablet server of 0.4 sends none.

**Tests.** `InfiniteValuesTest`, `TabletTailTest` and `SurveyorTest`. Two of the latter's cases had asserted the fault: that the tail leaves out `NaN`, and that a mean which is `NaN` has a finite bound.

**Since 0.6,** the divisors, exponents and logarithms are [mended](../exact-or-refused.md#values-that-are-not-finite).
