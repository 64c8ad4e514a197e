# An upgrade replayed the controllers' log with other ids

**Found by** an independent tester (a model).

**How it showed.** On the first release (162becc) a table was made with `shard_splits`, a shard split, and four more tables were filled. After a clean stop
and an upgrade they were empty, or answered with each other's rows. Nothing was reported.

**Cause.** Ids are not in the log: each command takes the next ones. The second release (50f0e81a) marks the shards of a replayed `CREATE TABLE` as pinned.
The first release's later commands on those shards expect them unpinned, so they did nothing and took no ids. All later tables got lower ids, and the real
replicas looked like those of dropped tables.

**Fix.** A command is applied by the rules of the release that wrote it (`Release`). New commands have format 2, and only the second release's have
format 1 and entropy. Reading the code showed three more differences, which are mended too: the child that is listed after a split, a split that is planned
at a tablet's first key, and new fields that count against the catalog's size.

A folder that the second release has upgraded holds later commands that rest on its own replay, shifted or not. So while the first release's commands
are replayed, `SecondReading` keeps the second's state too, in checkpoints as well, and switches to it if a command of the second follows.

**Evidence.** Each release's simulator wrote 400 logs, with the result of each command and the state after each that changed ids, the catalog or the directory. The second release
also opened the first's 400, and went on with changes to tables and roles. Before the fix 131 of the first's logs gave other ids. After it none of the 1,200 differs, but for
fields that the first release lacked. Views, restores and a catalog at its size limit are in none of them, and were only read. So were the tablets' logs: every later change to how
an entry is applied depends on a field or a kind that older entries lack.

**Not done.** Setting replicas aside, and not deleting them. Every server that was down during a `DROP TABLE` returns with just such a replica, unsealed and of an id that was
given out. It would fill `kept_data` in plain use, and not help a table that gets another's rows.

**Cost.** The first release's commands are applied twice, once, and checkpoints among them are twice the size (unmeasured). An older release halts at a log that this one has written to.

**Left.** Rows that the second release has deleted in such an upgrade come back only from a backup.

**Test.** `ReleasedLogsTest`, with six of those logs.
