# Behind PgBouncer, two kinds of `SET` reach other clients

Open.

**Found by** an independent tester (a model).

**How it shows.** If a session's first message sets a stricter `minitable.max_staleness`, later clients that have set nothing get it, and with it `72000`. After any client's `SET client_min_messages = warning`, the others' sample reads lack the watermark's notice.

**Likely cause.** `HandOvers.stricterOpening` takes the first message for [the pool's own query](pools-own-settings-are-lost.md). `PooledSettings` does not carry `client_min_messages`.

**Not yet tried.** Tell a client that has set nothing from one that carries nothing, and carry the level. Both need a new form of `DateStyle`, behind a cluster version.

**Test.** `PoolerLeaksTest`, marked `@KnownBug`.
