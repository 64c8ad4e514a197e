# Failing seeds that had not been traced

**Found by** the simulator, in [the campaign at eb8409f4](../disaster-campaigns.md). Each was replayed on that commit.

| seeds | cause | state |
| --- | --- | --- |
| 14062191, 14088859 | A tablet absorbed its neighbour and split, and was then forced from a replica that had seen neither. The force gave up the child, and left the absorbed keys in no tablet. | Mended by 84d415d6. Both seeds pass with that commit's classes alone. `MergesTest` |
| 14017392, 14051329 | A new node's command was carried out before its first heartbeat had been answered. It then rejected the catalog, since it did not know its cluster yet, and gave `40003`. | Mended. A read of the catalog waits up to 5 s for that heartbeat. `FirstCommandTest` |
| 14000069 | The seed keeps changes for 1 s, and sends snapshots at 2 kB/s. The changes expired in the 2 s that it took to find a relay, and the snapshot of 128 rows ended 5.06 s after the writes. | No fault of the product, whose defaults are 15 min and 128 MB/s. The limit is unchanged, so such a seed still fails. |
| 37153 | Its build was never committed, so it cannot be replayed. | Not traced. [One cause of false losses](misrouted-write-is-listed-as-lost.md) has been mended since. |

**Cost.** None.
