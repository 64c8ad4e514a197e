# A commit's drain wedged a full disk

**Found by** an independent tester (a model). An atomic `DELETE` of sampled rows on a full disk was acknowledged, and its drain used up the reserve. Reads and `DROP TABLE` then failed, past a restart.

**Cause.** Each deleted row went into the change log, and nothing paced that. The records lay below the log's last cut, so they were neither counted nor cut. The drop's fence waited for the drain.
The room that a stage had found could also go to other writes before the drain.

**Fix.**

- A commit that stores over 1 MB on a server is staged and held only while all drains fit above the reserve, with their change records. From the hold on, other writes do not get that room (`DrainRoom`).
- Deletes reserve nothing. Near the reserve, each replica proposes or applies a large drain only as fast as it flushes, and frees its change log. A full disk cuts the log every second.
- A fence waits for no drain, and a merge of the change log on a full disk may read two thirds of what is free.

| tried, with a sixteenth of the default sizes | result |
| --- | --- |
| The pace of ordinary deletes, which counts only files | The drain was in memory before any file showed it, and the store stopped with 5 MB free. |
| Counting memory too | Flushes made files of 8.6 MB, which no merge had room for. The drain never ended. |
| Pacing only the leader | Two followers ran down to 0 MB free. |

Reserving the change records of deletes would refuse the one statement that frees a full disk.

**Result.** At those sizes, 125 MB of rows drained through 29 MB of free space in 26 s on one server, and in 13 to 44 s on three, and the table could be read and dropped.
A follower sometimes stood still for 30 s meanwhile, with a file too large to merge. The larger merge is meant for that.

**Cost.** On a full disk the keys stay locked, and exact reads of them wait, for as long as the drain takes. A hold can fail with `53100`. The leader knows only its own disk, so a fuller follower falls behind.

**Tests.** The three tests of holds and drains in `FullDisksTest`, which `PlantedPartBugTest` sees fail.
