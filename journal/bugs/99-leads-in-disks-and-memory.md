# Leads in disks and memory

**Found by** independent testers (models), who had no time to follow them. "By reading" means that nothing was run for this verdict.

| lead | verdict |
| --- | --- |
| A store that hangs beside a sound log keeps its leaders. | [Mended](96-other-disk-faults.md). With one of the leader's files hung, a query that met it was answered in 8 s, and the tablet had another leader (one run). |
| An exact read that meets a store's reset gets `XX000`. | [Mended](75-unreadable-sector-on-a-leader.md): gets, scans and queries give `57P03`, and another replica is asked. All 21 queries around a reset were answered (one run). |
| A missing `MANIFEST` ends the server at each start. | [Mended](96-other-disk-faults.md); `UnreadableFilesTest`. |
| A merge does not finish in 15 s while a server is full, hung or dead. | Not run again. A merge that has frozen a tablet [finishes by itself](76-merge-needs-the-controllers.md). |
| A new table's leaders start on a full server. | [Mended](new-table-led-by-a-full-server.md). |
| One wrong date moves the clock. | [Mended](92-one-date-moves-the-clock.md). |
| A compaction gives a bad value a good checksum. | [Mended](37-flipped-bit-in-a-block.md). |
| A drop frees nothing on a full sample server. | [Mended](dropped-sample-on-a-full-disk.md). |
| A failed sync drops dirty pages. | [Mended](89-failed-sync-and-old-echoes.md). |
| A restart within 3 s of a drop forgets to free its rows. | [Mended](70-drop-frees-nothing.md): a start looks for rows that no tablet owns. |
| Torn sectors within one write, and power loss at high rates. | Never seen to fail, and not tried here. |
| `SUPERUSER` is lost beside `IN ROLE`. | [Mended](role-statements.md). |
| 50,000 `tablet_splits` take all tables down. | [Mended](78-many-shards-unseat-the-controllers.md): such a table is refused. |
| A prepared `SELECT *` of 1,600 columns, and savepoints' copies of settings, are not counted. | Both count as `kept` now, by reading (`Prepared.sizeBytes`, `Transaction`). |
| Many extremes of stored texts end a sample server. | Not so. 24 queries at once took 10,000 extremes of 9.6 kB each: 22 were answered, 2 got `53200`, and no node ended (one run). |
| Many large sample results at once end the gateway. | Not so. 40 cursors on results of 96 MB were all answered (one run). |
| A full catalog refuses `REVOKE`. | It cannot, by reading: `RoleChanges.edit` asks for room only if the role grows. |
| The console computes a verifier's 9,999,999 iterations at each login. | It cannot, by reading: it logs in through pgJDBC 42.7.15, which refuses over 100,000. |

`PatientCursor` and the change log's walk each forwarded the same calls to another cursor. They now share `ForwardingCursor`.
