# A backfill that ended on one replica made the older sample depend on that server

**Found by** an independent tester (a model), on real processes.

**How it showed.** One sample server was paused while a 100% sample was backfilled. It resumed, and the other died. The 1% sample, which the survivor had complete and current,
was refused as stale until the survivor's own backfill ended.

**Cause.** A table has one watermark, and only replicas with all the ready bands count for it. A band became ready with one replica, and stayed so.

**Fix.** When no replica in reach has all of a ready band, and the smaller bands are 3 s ahead of the watermark, the keeper withdraws that band and those above it.
They are listed as backfilling, and become ready again by the usual rule. The watermark only rises.

**Considered.** Waiting for both replicas before a band is ready. No sample could then be made while a sample server is down.

**Cost.** A read of the withdrawn sample fails at once with `55000`, where it used to wait and give `57P03`. The keeper's command has one new field, and old ones replay unchanged.

**Test.** `LoneBackfillTest`.
