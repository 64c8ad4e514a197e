# A dimension was sampled beside top groups

**Found by** an independent tester (a model).

**How it showed.** At 10%, the top ten hosts joined to a table of hosts with a 100% sample gave one row. `FROM ev, (SELECT sum(quota) FROM langs)`
gave 60,000 for 36,000. No notice came. Without the 100% samples, which the manual advises, all was right.

**Cause.** `Dimensions.choose` preferred the plan that samples every table, as the cheaper, unless it was or might be refused. A join to top groups or to a single
row has no check, so that plan was kept.

**Fix.** The default is turned round. The estimator reports which scans make up one sample: those that meet on their keys, or in a `UNION ALL`. Only a dimension
that is in such a set with a larger table stays a sample. That is decided for each scan, so a join on keys in one part of a query does not sample a dimension in another.

**Rejected on paper.** Reading every dimension whole. It is simpler, but sends up to 3 million rows to the shards for a join on keys, which needs none.

**Cost.** Such queries now read the dimension whole, unless the gateway has kept it. Not measured.

**Test.** `GeneratedPanelsTest.aDimensionIsWholeBesideTopGroups` compares seeded panels with the source. 39 of its 45 failed before.
