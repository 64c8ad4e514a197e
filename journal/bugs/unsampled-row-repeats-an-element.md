# An unsampled row repeated an element

**Found by** review, and then shown on real processes.

**How it showed.** One of 60,000 rows had the same tag 20,000 times. `auto` counted 20,050 for 40,000 on a 10% sample, and the high bound was 20,899.

**Cause.** An array's elements were taken to be distinct if those of the sampled rows were. A count over `unnest` is a sum of each row's copies, and no tail tracks those.

**Fix.** Such groups have bounds only if the elements cannot repeat, as with a series or an object's keys, or if the query's own text keeps the array short, as `ARRAY[a, b]` does.
Otherwise the bounds are open, so `auto` reads the source or refuses. The notice names `count(DISTINCT key)`, which a repeat cannot move.

**Not chosen.** Allowing for five unseen rows of the largest size that can be stored, as a mean of lengths does. That is far wider than any count on a table that we can test.
Tails of arrays' lengths would keep the answers, but need a new format on the tablet servers.

**Cost.** Useful answers on `bench/questions` fell from 29 to 27, in one run each on the same million pages. Both of the lost ones had been right.

**Test.** `AbsentFiguresTest.anUnsampledRowMayRepeatAnElement` and `elementsThatCannotRepeatOftenAreCountedOnASample`.
