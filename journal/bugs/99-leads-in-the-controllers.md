# Leads in the controllers, backups and recovery

**Found by** independent testers (models) and review, who had no time to follow them.

## A lost table's id can pass for a dropped one's

**Open,** and shown on the state machine alone. Controllers that are restored with their memory notice no break. If they then carry out over 16 commands that take ids, the first gap leaves the catalog. A forgotten table
whose id lay in it counts as dropped, so a server that returns with its replicas would delete them. That needs the controllers' dates to have gone back too, and every node that ran on to be out of reach meanwhile, since either tells them.

Listing every gap would let the catalog grow with each split. Merging old gaps would take ids and versions of this history for forgotten ones. Neither was built.

**Test.** `ControlStateTest.anIdOfALostHistoryNeverPassesForThatOfADroppedTable`, which is expected to fail.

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
