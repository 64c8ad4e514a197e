# The design journal

Each page has one decision: the problem, the options with their figures, and the guesses that were wrong. A page is true of
the commits that it names. For today's product and figures, see [the manual](../README.md#documentation).

The *prototypes* were small experiments that came before this code. The *design*, the *interface* and the *targets* are the
specification that it was built to. None of them is in this repository.

[`status.md`](status.md) has each target with its latest figure, and what is open. [`bugs/`](bugs) has a page for each bug: who found it, how it showed, its cause, the fix, what that cost, and what is left.

**Keeping samples exact**

- [What a tablet sends next to a replica that is behind](closing-gaps.md)
- [The key order of the change log](change-log-layout.md)
- [Timestamps and ages without a trusted date](cluster-clock.md)
- [Reading the source at one timestamp](source-snapshots.md)
- [Where an answer's age comes from](tick-interval.md)
- [Comparing source and sample without stopping writes](audit.md)
- [A young watermark: offers, and their confirmation](offered-watermarks.md)
- [Watermarks across tables](watermarks-across-tables.md)
- [Noticing that the source has gone back in time](lineages.md)
- [Merging tablets and shards](merges.md)
- [Forces, and controllers that go back in time](one-history.md)
- [Fencing a table before the command that erases it](table-fences.md)
- [Keeping samples by site](samples-by-site.md)

**Replication and placement**

- [How much of replication the library does](replication-on-microraft.md)
- [Paying for each turn: an own Raft core, and idle tablets](paying-for-each-turn.md)
- [Rejoining with an old or empty disk](disks-that-forget.md)
- [What a sync of the shared log costs](log-syncs.md)
- [Which servers hold a tablet together](copysets.md)
- [The controllers' work at 1,000 servers](controllers-at-scale.md)
- [One bad machine and the watermark](bad-machines.md)
- [Cut links, single failures, and blocks without a remedy](cut-links.md)
- [Going on after one lost disk, with no operator](one-lost-disk.md)
- [Why a leader may count the word of a life that has ended](inherited-promises.md)
- [One rule for rejoining: fences, tickets and arbiters](one-rule-for-rejoining.md)
- [Damage is not absence, and neither is restored memory](damage-is-not-absence.md)
- [One door for all that a replica drops](one-door.md)
- [Zones](zones.md)
- [One stalled server](stalled-servers.md)
- [One late server](late-servers.md)
- [Elections that do not pay](elections-that-do-not-pay.md)

**Writes and storage**

- [Batches of conditional upserts, and hot counters](batched-upserts.md)
- [Single statements, scattered batches, and a client of 600 servers](single-statements-and-scattered-batches.md)
- [How the client orders, batches and retries](client-batching.md)
- [A client that does not feed congestion](scarce-packets.md)
- [A client that is restored with its memory](restored-clients.md)
- [A client's order, and its retries under overload](client-order-and-overload.md)
- [Bursts: what is sent and never written](bursts.md)
- [Overload costs the writers, and not the analysts](overloaded-servers.md)
- [Writes through SQL](sql-writes.md)
- [Atomic commits in place of ordered ones](atomic-commits.md)
- [Locks where PostgreSQL takes them](transaction-locks.md)
- [A name has its meaning for an interval of timestamps](intervals-of-names.md)
- [Admitting commits](admitting-commits.md)
- [Tests and promises that are weaker than in 0.6.0](weaker-tests-of-0.7.md)
- [A commit's part on a tablet](commit-parts.md)
- [Locks that outgrow the heap, and a reload's timestamps](locks-on-disk.md)
- [A commit whose home has lost its history](lost-homes.md)
- [Commits and the frontier: readers, and sending ahead](commits-and-the-frontier.md)
- [A block's DDL in its commit](ddl-in-commits.md)
- [Loaders that write inside `BEGIN`](buffered-blocks.md)
- [Coordinating a commit: short cuts, locks and the lead](commit-coordinator.md)
- [One path for a write, built on the atomic commit](one-path-for-a-write.md)
- [Reading a transaction's own writes](reading-own-writes.md)
- [Checking atomic commits from outside](checking-commits.md)
- [Checking the promises of 0.6 from outside](checking-the-promises-of-0.6.md)
- [What atomic commits cost](cost-of-atomic-commits.md)
- [The layout in RocksDB, and the cost of a write](storage-layout.md)
- [Corrupt files and full disks](storage-faults.md)
- [Checks between a write and its last copy](checking-stored-bytes.md)
- [A disk that is really full](full-disk.md)
- [Sorted runs, shared turns, and a tablet server's memory](write-cost.md)
- [Reading clients' sockets once a turn](reading-in-turns.md)
- [What the turns had slowed, and what is left of a mutation's CPU](after-the-turns.md)
- [The tail of a write: hot keys, backfills and restarts](write-tail.md)
- [Reads off the loop, and compaction debt](reads-off-the-loop.md)
- [The store at 50 GB, balance by disk, and repair](full-servers.md)
- [The write path: fewer reads, waits and copies](reads-waits-and-copies.md)
- [Expiry and large deletes as one sweep](sweeps.md)

**The sample store**

- [The layout of a shard](sample-store.md)
- [Dashboards on shards of real size](dashboards-at-real-size.md)
- [The first release on its own ten panels](first-release-figures.md)
- [The main job on three releases](three-releases.md)
- [Column blocks in place of DuckDB](column-store.md)
- [Refreshing a panel instead of scanning again](refresh.md)
- [The scan executor](scan-executor.md)
- [Functions that the executor does not have](derived-columns.md)
- [Kept groups as a cache](reuse.md)
- [A query's memory, and the codes of distinct strings](query-memory.md)
- [The shard's side of the tail](shard-tail.md)
- [Filling and refilling a sample replica](refilling.md)
- [DuckDB through its JDBC driver](duckdb-driver.md)
- [A wrong count when memory ran out](memory-shortage.md)
- [Moving times, and the other reasons for which a repeat scanned](moving-times.md)
- [Groups that do not fit in memory](partitioned-groups.md)
- [Kernels in the Vector API](vector-kernels.md)
- [New panels on a shard](new-panels.md)
- [Counting values and merging groups by partition](counted-values.md)
- [Merging large results on the sample servers](exchange.md)
- [Repeats that still scanned, or fetched every row](repeats-that-scanned.md)
- [Serving many panels: seats, priorities, cold code and memory](serving-many-panels.md)
- [Panels on many shards](panels-on-many-shards.md)
- [Text, patterns and JSON without the worker](text-in-place.md)

**SQL and estimates**

- [Which parser](sql-parser.md)
- [Views, ALTER TABLE and nested types](schema-changes.md)
- [Seeing queries, and letting tools see the catalog](query-sight.md)
- [The PostgreSQL protocol and catalogs](sql-protocol.md)
- [PostgreSQL's answers from DuckDB](postgres-answers-from-duckdb.md)
- [Exact SQL and import: right, or refused](right-or-refused.md)
- [Numerics: exact, or refused](exact-numerics.md)
- [What runs on a shard, and what on the gateway](query-splitting.md)
- [Joins beside the rows, and keeping dimensions](broadcast-joins.md)
- [Refusing by the data, not by the shape of a query](refusing-by-the-data.md)
- [One rule for decisions on samples](kinds-of-values.md)
- [Rankings, lone groups and supports](rankings-and-lone-groups.md)
- [Intervals that hold on skewed data](intervals.md)
- [Outliers that no sample has](source-tails.md)
- [Tails that outlive leaders](tails-on-every-replica.md)
- [Tails through relays](tails-through-relays.md)
- [Tails before the first panel, and dashboards under `best`](tails-before-the-first-panel.md)
- [Bounds of ratios and other expressions](expression-bounds.md)
- [Keeping a greedy query from failing its neighbours](gateway-memory.md)
- [One account of a node's memory](memory-account.md)
- [Admitting queries, and sharing the cores](admission.md)
- [What a panel costs the gateway](gateway-cost.md)
- [Panels with very many groups or values](many-groups.md)
- [No statement stops a server](no-statement-stops-a-server.md)
- [Standing results](standing-results.md)
- [Differences that any replica can give, and hedging](differences.md)
- [A kept result is built only on the rows that it came from](digests.md)
- [Every kept result has a lifetime](lifetimes.md)
- [What a repeated panel costs a shard](cost-of-a-repeat.md)
- [Rounds, wake-ups and slow repeats](rounds-and-wake-ups.md)
- [The final step as a kept dataflow](final-step.md)
- [One compiler for scalars](scalars-in-java.md)
- [Lanes: overload without collapse](lanes.md)
- [Kept plans](kept-plans.md)
- [One path for a panel, and what a repeat costs](one-path-for-a-panel.md)
- [The automatic rate](automatic-rate.md)
- [A gate for estimates](estimates-gate.md)
- [Exact, bounded or refused](exact-or-refused.md)
- [Near ties are a limit of the design](near-ties.md)
- [Judging by cell, and the rate `best`](judging-by-cell.md)
- [Intervals from halves of the sample](intervals-from-halves.md)
- [One gate for the bounds that a figure may have](allowed-bounds.md)
- [Which DuckDB, and how much of it](duckdb-allow-list.md)
- [`auto` and `best` on unseen questions, in Superset, and under dashboards](unseen-questions-and-superset.md)
- [Estimates from samples by site](estimates-by-site.md)
- [Columns generated from the key](generated-columns.md)
- [Looking keys up in joins](drilling-down.md)
- [Saved results, temporary tables and owners](saved-results.md)
- [Keeping a table's history](table-history.md)
- [Columns that samples leave out](unsampled-columns.md)
- [Migrations, dumps and tools](ordinary-applications.md)
- [Percentile tables, patterns and other missing SQL](missing-sql.md)

**Running it**

- [What an operator's mistakes should cost](operating.md)
- [Backups, and fencing a restore's late writes](backups.md)
- [What a node may call healthy](what-healthy-means.md)
- [Failures that outlasted their fault](faults-that-outlasted-themselves.md)

**Testing and measuring**

- [The whole-system simulator](simulator.md)
- [Simulating commits](simulating-commits.md)
- [What the first large campaigns with disasters found](disaster-campaigns.md)
- [Checking every dashboard answer](checker.md)
- [A second checker, and what it broke](independent-check.md)
- [Panels that the read path had never seen](unseen-panels.md)
- [Benchmarking at true rates](true-rates.md)
- [Whole dashboards on kept results](dashboards-on-kept-results.md)
- [The first version that ran end to end](baseline.md)
- [That version against a tuned one](baseline-against-tuned.md)
- [Runs on many machines](real-machines.md)
- [Twenty shards of real size](twenty-shards.md)
- [Where the time goes](where-the-time-goes.md)
- [The time of the tests](time-of-the-tests.md)
- [Twenty shards on one machine](twenty-shards-on-one-machine.md)
- [The collector of sample servers and gateways](collectors.md)
- [A thousand tablet servers](a-thousand-servers.md)
- [The source on many machines](source-on-machines.md)
- [The first minute, and answers that were sent old](the-first-minute.md)
- [The slowest panels](the-slowest-panels.md)
- [Windows, lookups and calendars as joins](a-samples-own-groups.md)
- [Rolling distinct counts](rolling-distinct-counts.md)
- [Sides without objects](sides-without-objects.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [Leaving release 0.4 behind](leaving-the-fourth-release.md)
- [Leaving release 0.5](leaving-the-fifth-release.md)
- [Backups as the cluster's jobs](backups-as-jobs.md)
- [Settings and certificates that change while nodes run](live-settings.md)
- [A table's first sample, and reads of its source](the-first-watermark.md)
- [Old bugs, old data and the archive, checked before the fourth release](checks-before-a-release.md)
- [Old bugs' scripts, old data, and the first use of 0.6's features](old-scripts-and-first-users-of-0.6.md)
- [Figures of earlier code](earlier-figures.md)
- [A hundred questions about a crawl](a-hundred-questions.md)
- [The speed of the features beside the main job](other-features.md)
- [What TLS costs](tls-cost.md)
- [The write path against the first release, on quiet cores](write-path-against-the-release.md)
- [What the fixes since the second release cost](cost-of-the-fixes.md)
- [The promises that are weaker than the second release's](weaker-promises.md)
- [The promises and tests that are weaker than 0.4.0's](promises-and-tests-since-0.4.md)
- [The promises and tests that are weaker than 0.5.0's](promises-and-tests-since-0.5.md)
- [The promises and tests that the speed work weakened](promises-and-tests-beside-the-speed-work.md)
- [The promises and tests that offers and histories weakened](promises-and-tests-beside-offers-and-histories.md)
- [The promises and tests of 0.6, against those of 0.5.0](promises-and-tests-of-0.6.md)
