# Old bugs' scripts, old data, and the first use of 0.6's features

Commits, replication and the read path were redesigned after 0.5.0, and the scripts that show earlier bugs had not run since. Nobody but their authors had used histories, unsampled columns or the statements for ordinary applications.
A tester (a model) that wrote none of the code did both, and repeated the upgrade. The load average was mostly between 20 and 380, so no time here is a measurement.

## The scripts

They are kept outside this repository, and each starts a cluster of its own. There are 209 cases: 193 of bugs that were mended before 0.5.0, and 16 of its open losses, wrong answers and crashes.
**184 ran, 179 passed, and none showed a regression.** Each ran once, with only the first compiler tier, so a rare race may have passed. The machine had no room for the other 25, or for a second run on the last commit.

| commit | which | ran | passed |
| --- | --- | --- | --- |
| 91271f74 | The losses and wrong answers of 0.5.0; blocks, writes, estimates, imports and most of recovery | 83 | 81 |
| 33bde9ad | SQL, samples, clients, disks, Raft, operations and some backups | 89 | 88 |
| 559c96fa | Loaders, guards and some backups | 12 | 10 |

So most did not run on the later changes to late leaders, the hold on clients' writes, and query strings beside an `ALTER TABLE`.

| did not pass | why | what covers it |
| --- | --- | --- |
| `cancelled-write-lands-after-the-next-statement` | It cancels an `INSERT` once its first row shows, and an atomic one shows none before its end. | With `minitable.atomic = off` it passed all 8 rounds. `InterruptedWritesTest.nothingPassesAWriteThatTimedOut` asserts the same order in both modes, after a timeout. |
| `known-a1-b2-old-replicas-answer-after-a-force` | Its force is refused, as in 0.5.0. | `ForceLossesTest` has the refusal, and a client that is cut off with the old replicas. |
| `large-delete-deletes-twice-after-a-kill` | It was stopped after ten minutes. | The 8 of its 10 rounds that had ended lost nothing. |
| `safe-to-stop-counts-a-full-disk`, `safe-to-stop-forgets-that-it-relays` | Their set-up failed while they shared two cores with other clusters. The second one's statements timed out, and the first does not print its error. | **They were not repeated, and show nothing.** |

Two first attempts are not in those counts. On starved cores, `rows-lost-ahead-of-their-copies` got `57P03` for its undisturbed commit, and `commit-hits-a-table-renamed-into-place` could not connect in 2 s. Both passed with more CPU, on the same commit.
The Hibernate script ran with 6.4, and its bug needs 7.4. It did show that the block now reads its own write.

**Not run:**

- The crashes and stalls of 0.5.0: `old-catalogs-end-the-gateway`, `one-merge-stalls-every-sum`, `one-slow-moment-refuses-a-host`, `auto-list-scans-at-every-refresh`, `node-under-a-hardened-supervisor` and `short-s3-outage-fails-backup`.
- Those that exhaust a node: `max-of-joined-text-ends-the-sample-servers`, `many-distinct-counts-end-the-sample-servers`, `heavy-panels-on-long-texts-end-a-sample-server`, `lookups-end-the-tablet-servers`, `restore-of-a-deep-chain-kills-the-servers`, `many-shards-unseat-the-controllers`,
  `paging-sessions-end-the-gateway`, `many-writers-end-the-gateway`, `console-listing-ends-the-gateway`, `prepare-ends-the-gateway`, `update-by-keys-ends-the-gateway` and `wide-result-row-ends-the-gateway`.
- Operations: `safe-to-stop-though-others-know-only-it`, `two-replaced-machines-block-ddl`, `recalled-table-never-expires`, `renewed-certificate-dies-with-its-authority`, `lost-zone-raises-no-warning`, `slow-pace-outlasts-its-reset` and `long-stop-withdraws-ready-samples`.

## The first use

The tester read only the README and `docs/*.md`, and used ten nodes of 91271f74. Its table had 40,000 parcels, a compound key, a generated column, two unsampled columns, and a 10% history each minute. One session upserted, updated and deleted throughout.

A recorder kept a digest of each time's rows, and its counts, sums, mean, median and bounds. **Each time read the same at every later check,** 16 in the end. Four were also compared with the live sample at `read_at`, and were equal. The other times had left the sample's reach by then. The checks came after:

- splits of the tablets and shards of the table and of the history, an added column, and changes of `unsampled` in both directions;
- a stop of every node, a kill of every node, and both sample servers starting empty;
- a restore of the history alone under a new name, and of an incremental backup into an empty cluster;
- dropping all the table's samples.

The minute without a cluster was listed as `missed`, and audits found no mismatch. About 60 bad calls and statements were all refused, most with a hint or the reason.

| tried | result |
| --- | --- |
| A sum's bounds over a time that had an unsampled outlier, after it was overwritten, truncated and restored | They stayed wide, and `auto` refused the sum. |
| An unsampled column through a view, `to_jsonb`, `NATURAL JOIN`, `COPY` and a 100% sample | Each was refused. `auto` read the source. |
| A dump of PostgreSQL 18 with three tables and a view, by `psql` and by `pg_restore -j2` | Its rows were equal to PostgreSQL's, also after the restarts and the restore. |
| `ADD PRIMARY KEY` beside a writer, twice, and with its gateway killed | The table stayed as it was, with every acknowledged row. |
| pgbench, in its three protocols | Its three balances agreed. Three clients without `--max-tries` failed 42% of their transactions. |
| Alembic: three revisions up, down and up | They applied. One that adds a column and fills it is refused, with the remedy. |
| `ANALYZE`, `VACUUM`, `CREATE TEMP VIEW` | They worked. A killed gateway's temporary view held its table for 16 to 25 s. |

pgbench, Alembic and the temporary views ran beside the churn, but met no fault while they ran.

**One wrong answer.** After `stop_history` and `keep_history`, a daily history had two times on that day. The manual's own filter, `as_of::date = …`, then counted 9,480 of 5,000 rows. f4f32975 mends it, and the same steps give one time on 559c96fa.

**Where the manual misled,** mended in 66de1f84:

- "PostgreSQL's dumps load." A table with a `CHECK` is not made at all, sequences and indexes fail, and so does `psql -1`.
- "Alembic works." Its default integer key is a `serial`, and no page said that there are no sequences.
- "A figure has bounds if its rows are of one time." The query has to name the time, even if there is only one.

**Small faults that are left:**

- Some refusals on a history give a hint that cannot help: `SET minitable.sample = 'off'`, large scans, or `create_sample`.
- Right after a column is sampled again, `minitable.shards` may not yet show a `building` shard, though the column is refused. That was seen once in three changes.
- A history's column stayed refused for over 30 s after the last time without it had expired.
- `ADD PRIMARY KEY` gives every row a new `_commit_ts`, which the manual only implies.

## Upgrades

`StoredFormatsTest` opens a killed and a stopped folder of each of the five releases, and a backup of the four that had backups. Each is of one node with one replica, at rest, and each backup is a full one. The tester read that test, did not run it, and tried none of the first four releases.

**What that lacks was tried for 0.5.0,** with eleven nodes that 3efabbc9 then opened, once after a kill and once after a stop. They had every column type, a hidden key, expiry, samples by site, a merge and splits, a buffered reload, views, a role's settings, `ALTER SYSTEM` and a backup schedule.
Three writers, a large `DELETE`, a new sample and a backup had been started just before the end, though the `DELETE` had erased nothing yet. All rows and views read the same, `_commit_ts` included, before and after `finish_upgrade`. No acknowledged write was lost, and the audits were clean.
An incremental backup of 0.5.0 restored whole, and so did an increment that 0.6 took on top of it.

**A Java program on the 0.5 client** ran through the roll forward, back, forward and `finish_upgrade`. Four threads checked each put, insert, update, delete, read and scan against a map, and a fifth counted by compare-and-set.
Afterwards came 60 atomic commits on its counter, a split, a merge, a history, added columns and an unsampled one.

| commit | the program | the final checks |
| --- | --- | --- |
| 91271f74 | 22,863 operations without an error. But a 0.5 client that opened the table while it had the unsampled column was refused, which was a known bug. | All 7,074 SQL writes were kept, the counter was right, and the audits were clean. |
| 559c96fa | 30,087 operations without an error, and that client was served too (e66ef15c). | **Not reached.** On two cores, the run met its limit of 15 minutes after the unsampled column. Stored rows had read the same after each roll and after `finish_upgrade`, but the SQL writes, the counter and the audits were not checked. |

## A fresh clone and the archive

On a fresh clone of 559c96fa, the launcher's build, `bin/minitable demo` and the README's SQL worked. So did the archive of `bin/release` outside the checkout, with the README's SQL, the console, the manual's Java example, `export` and `import`.
