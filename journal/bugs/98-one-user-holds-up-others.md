# One login's heavy queries hold up its dashboards, and a new ceiling did not bind it

**Found by** review of the journal's own measurements.

**How it showed.** Beside twelve heavy sessions of the analysts' own user, the dashboards' p99 was 11 s. `ALTER ROLE … SET` did not limit the sessions that were open, and an admin who was demoted kept no limits at all.

**Cause.** Servers are shared by user, not by session. A session copied its role's ceilings when it logged in.

**Fix.** Each statement takes the role's present ceilings, and a ceiling stands in for any value above it. The session keeps its own choice, which holds again if the ceiling is lifted.

**A gap in the fix,** which an independent tester (a model) found. Prepared lookups and batches run without the dispatcher, and kept their old plans and limits. They now take the ceilings with each new catalog
(`aNewCeilingBindsAPreparedLookup`).

**Rejected.** Refusing each statement of a session that is above a new ceiling. A pool's connections would fail until someone ended them, where a new login simply gets the ceiling.

**Cost.** A comparison of two small maps for each statement; not timed.

**The delay.** A user's queries waited in one line for each size of sample. Now a query from a session whose last one was quick may pass those of its login, eight at most for each that is passed, so none starves.
That reorders bursts, and the published figures were not measured again. Single runs on an overloaded machine, with 800,000 rows and heavy sessions that group by a nearly unique column on the 100% sample:

| longest wait of a short query | 12 heavy sessions | 150 | 150, with the fix |
| --- | --- | --- | --- |
| another user, or the 1% sample | 0.4 s | 0.5 s | 0.7 s |
| the same user and sample | 0.3 s | 42 s | 3.3 s |

No query failed, no node ended, and short queries took under 0.1 s once the heavy ones had ended. In the middle column the short query was its session's first, and in the last it was not; without the fix that makes no difference.
The 11 s beside twelve sessions, which were seen on 20 million rows, did not show at this size.

**A session's first query** still waited behind all of its login's: 62 s in such a run. Sessions that have not ended a query yet now pass too, in turn, after the quick ones and within the same eight. Not timed.

**Left.** A query after a slow one of its session waits in order, and a new session waits behind other new ones. Nothing tells it from theirs before it has run.

**Test.** `RoleLimitsTest.aNewCeilingBindsAnOpenSession`, which was expected to fail before. `TurnsTest.aSessionOfQuickQueriesPassesItsLoginsBacklogButCannotStarveIt`, `aNewSessionDoesNotWaitForAllOfItsLoginsBacklog` and the one beside it.
