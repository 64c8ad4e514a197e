# Leads in the controllers, backups and recovery

**Found by** independent testers (models) and review, who had no time to follow them.

## A lost table's id could pass for a dropped one's

**Shown** on virtual time, with real controllers and modelled tablet servers. Controllers that are restored with their memory and date notice no break. If they carried out over 16 commands that take ids before any node
that ran on reached them, the replicas of a table that they had forgotten were all deleted. A forgotten column was never recalled either.

**Cause.** A drop was inferred: the id was below the counter, in no listed gap, and not in the catalog. The catalog lists only the last 16 gaps, since it travels to every node. Versions were judged in the same way.

**Fix.** The controllers keep annals, which are in their snapshot and not in the catalog. Replicas are deleted only if those record the table's end, and any other unknown table is listed in `kept_data`. The annals also take each gap between
versions that leaves the catalog. So a node with a lost catalog is asked for it, and gets no newer one from the controllers before.

| option, compared by argument | verdict |
| --- | --- |
| List every gap in the catalog. | It would grow with each split, on every node. |
| Merge old gaps. | Ids and versions of this history would pass for forgotten ones. |
| Keep a gap until every node has been heard. | A node that joined in the lost history is not known. |

**Cost.** A new field in the snapshot, of at most 2.3 MB by calculation. A flag in a leader's first command begins the annals, so older logs replay as they did. The leader's review now always walks all replicas, as it did after any full restart. Nothing was timed.

**Left.**

- The annals hold 65,536 records of each kind. An older end leaves its replicas listed and kept. After more versions than that, a lost catalog is not recalled, and its tables are kept without their names.
- Ids from before the annals are judged by the old rule.
- The lost catalog has the same blind spot, and no annals. If its history made over 16 tables or splits, a table that the restored controllers made meanwhile looks like one that it dropped. That table leaves service with all its rows, until `recover_table`.
  By reading, its roles and views can likewise win over ones that were changed meanwhile. To tell, one would need the point where the histories parted, which neither side has recorded.

**Test.** `LongAfterARestoreTest`, of which three cases failed before and one is the expected failure of the last point, and `ControlStateTest.anIdOfALostHistoryNeverPassesForThatOfADroppedTable`.

## The others

| lead | verdict |
| --- | --- |
| Controllers that are restored with their memory reuse an id. | Possible, about once in ten billion for each id, as [one-history.md](../one-history.md) works out. Not changed. |
| An old copy with `force_recovery` wins the race, and halts the healthy controllers. | Mended before: [the value names the last force](88-force-setting-works-twice.md). |
| A tablet that has not started counts as sealed. | [Shown and mended before](90-unstarted-tablet-counts-as-sealed.md). |
| A sample that is added during a merge of shards cuts a smaller one's history short. | [Shown and mended](99-leads-in-replication.md). |
| A backup leaves out a forgotten table with no notice. | [Mended](91-unreported-losses.md). |
| A cancelled drain begins later. | It cannot, since its permit lapses and it is withdrawn. `LateCommandsTest.aCancelledDrainDoesNotFollowAnUndrain` |
| Controllers are copied in the middle of a restore. | `ForgottenRestoreTest` stages it. |
| Damaged backup files, and a backup from a later clock. | `RestoreTest` stages both. |
| A rolling restart, and `discard_table`. | `OperationsTest` and `OneHistoryTest` stage them. |
| A backup fails if its gateway dies, or all of a tablet's servers restart. | It fails with an error and loses nothing, as the manual says. Not changed. |
| `TRUNCATE` with a tablet that has no leader stops the table. | It gives `40003`, as the manual says. Serving the new table before the seal would lose writes to the old one. Not changed. |
| Small tablets had not merged 25 s after an upgrade. | Not followed. It loses nothing, and makes no answer wrong. |
| One of 981 writes that a force lost was in no kept file. | Not followed. A kept file has only a key's last version, so a later write of unknown outcome would explain it. |
