# A count of two tables that are joined by their site was always NULL

**Found by** an independent tester (a model), with 14,000 sampled sites of nearly equal size.

**Cause.** The upper bound of a total across sites needs the large sites, from a sample of rows. Those were not followed through a join with another table's rows of sites, so the bound was open, and the twofold check failed.

**Fix.** Each table's sample of rows is a tail of its own, in which a row counts for one partner more than the other's sample shows, scaled up (`JoinedSites`). A join of the two samples of rows would miss a site that is large in only one table.

**Cost.** Such a count reads both samples of rows, twice. That was not timed.

**Left.** A sum of one table's column over such a join, and a join of three, still have no upper bound.

**Test.** The joins with `visits` in `EstimatesGateTest`: answered on even sites, and withheld on skewed ones.
