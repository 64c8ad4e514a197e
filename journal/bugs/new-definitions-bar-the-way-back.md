# Before `finish_upgrade`, a new gateway stored what 0.4.0 cannot run

**Found by** an independent tester (a model), on real processes of both builds.

**How it showed.** A generated column with `\b` or `\e` in a pattern was accepted at cluster version 0.4. Tablet servers of 0.4.0 then failed the table's writes and scans, and after going back so did its gateways.
Ten of the test queries, stored as views, also failed on a gateway of 0.4.0: `json_agg` of a function's rows, `INTERSECT` of `char(n)`, `OVERLAPS` with an untyped start, and others.

**Cause.** New functions are gated by the cluster version, but a fix that makes more text valid is not.

**Fix.** A column that is made under 0.4 has [that release's meanings](upgrade-changed-generated-values.md), and these now include its refusal of the two escapes, with `0A000`. The tester's 800 random columns without them read alike after going back.

**Open for views,** which only gateways bind, and which hold no data. No fix was built. Only the binder of 0.4.0 can say what it takes, and gating the ten by hand would leave all that the test queries lack.
Refusing every new view until `finish_upgrade` would close it, but stop scripts that work on both releases.

**Tests.** `GeneratedColumnsTest.whatTheFormerReleaseCannotComputeWaitsForTheEndOfTheUpgrade`. The test of the views went when 0.6 stopped working beside 0.4.
