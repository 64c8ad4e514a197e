# Behind PgBouncer, two kinds of `SET` reach other clients

**Found by** an independent tester (a model).

**How it shows.** If a session's first message sets a stricter `minitable.max_staleness`, later clients that have set nothing get it, and with it `72000`. After any client's `SET client_min_messages = warning`, the others' sample reads lack the watermark's notice.

**Cause.** `HandOvers.stricterOpening` takes the first message for [the pool's own query](pools-own-settings-are-lost.md). `PooledSettings` does not carry `client_min_messages`.

**Fix.** From cluster version 0.5, `DateStyle` carries the level. A client whose `DateStyle` is the gateway's own plain report has set nothing, and gets nothing.

**Open for JDBC,** which connects with `ISO`. The gateway gets the same bytes whether the first message was the pool's or a client's, so it keeps the stricter limit. A mark in every session's first report would
not help, since JDBC replaces it. Of the five settings that PgBouncer restores, JDBC leaves only `standard_conforming_strings` to the pool, and PgBouncer compares that without case, so it can carry nothing.
Dropping the limit would give back the stale answers of [the other bug](pools-own-settings-are-lost.md), whose test sends the same messages and demands the opposite.

**Cost.** A driver that connects with exactly `ISO, MDY` now loses a `connect_query`'s stricter limit, as the manual warns.

**Test.** `PoolerLeaksTest`. Its case of JDBC is a `@KnownBug`.
