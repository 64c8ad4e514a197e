# Backups as the cluster's jobs

## The problem

A model's trial as an operator found that [the first design](backups.md) did not suit 600 servers. Each backup would upload about 4 TB. It died with a clean restart of its gateway,
and failed if drained servers were stopped. Nothing scheduled, expired or verified one, or said that one was missing.

## Finding what changed

Only the last was built. The others fell on paper.

| option | verdict |
| --- | --- |
| Reuse the parts that did not change | A part has about 80,000 rows, so scattered changes to 1% of them touch every part. |
| Log all changes until the next backup | The only way to save the reading too. It taxes every write, and the log must survive moves, merges and forces. |
| Write the rows that are newer than the base, and find deletes from its list of keys | Wrong once a tablet goes back in time: an older row returns, and is not newer. Every fork of lineage would have to be detected, and one that was missed would be a silently wrong backup. |
| Store a key and a hash for each row | Right across forks. But it is a second format with layers of its own, and for narrow rows it is a large share of the rows' size. |
| **Read the base's rows, and compare bytes** | No case for forks at all, and a full backup is the same code with an empty base. Each increment also checks every file that it goes on using, and rewrites a tablet whose base has rotted. |

Its cost is that an increment downloads the base. As a check of the tests we planted the comparison of timestamps. `ChainTest` failed on its first seed, and `IncrementalChainTest` passed six backups
and failed on the seventh, which follows the force.

The manifest used to list every part. With 600,000 parts and a layer a day it would outgrow a message, so each tablet now has an index file, and the manifest one entry for it.
With 2,000 tablets and integer keys the manifest had 27 kB, and an index of one part 162 bytes. The unit of work became a tablet, so a server's death now repeats a tablet and not a part.

## Who runs a job

| option | verdict |
| --- | --- |
| The controllers' leader | 20,000 pins and tasks on the loop that also raises watermarks. |
| A tablet server | The same on a Raft voter, and those are the nodes that are drained. |
| Any gateway, starting over after a takeover | A rolling restart of 36 gateways could start one backup over many times. |
| **Any gateway, taking the pins over** | Pins outlive their reader by 30 s. The plan is a file, and an index shows that its tablet is done, so the controllers keep nothing that grows with the data. |

Pins are still in memory. A drain therefore waits for them, which can take as long as the backup. If all the pins of a tablet are lost, the backup starts over.

The replacement of three servers in a slow backup would have hung on where the leaders happened to be, since each server has its own pace. Tablets are now dealt evenly to their replicas. That was not timed by itself.

## Deleting safely

The first sketch had the controllers know every chain. They cannot know an increment that another cluster took, and they can be restored from an old copy. So an increment leaves a claim among its base's files.
A deletion looks for claims, deletes the manifest, and looks again, while an increment claims first and then reads the manifest. One of them sees the other.

"Keep the newest" would keep a backup that has rotted or was deleted by hand. A schedule instead verifies a later backup after an old one has come due, and only then drops that. It costs about one more read for each chain.

Controllers that go back in time forget later backups, which then never expire, and a later change of `keep`.

## Figures

`bench/backups`, with the whole cluster on 4 cores of its own, and a disk that other work shared. Old is 8ddfd5cc, and new an early form of 61540b8a. They ran in turn, once for each size, with three rounds in a run. The first round is cold. Seconds:

| step | 100,000 rows, old | new | 2 million rows, old | new |
| --- | --- | --- | --- | --- |
| full backup | 0.8, 0.2, 0.2 | 0.77, 0.43, 0.34 | 2.6, 1.3, 1.4 | 3.0, 1.8, 1.9 |
| increment after about 1% of updates and deletes | | 0.32, 0.23, 0.20 | | 3.3, 1.5, 1.4 |
| its bytes, of the full one's | | 1.0% | | 0.8% |
| verification | | 0.19, 0.09, 0.07 | | 3.2, 2.2, 2.2 |
| restore of the full backup | 3.1, 1.6, 1.4 | 1.9, 1.1, 1.3 | 18.1, 12.9, 12.6 | 16.2, 15.3, 14.1 |
| restore of the increment, which ran first | | 3.8, 1.5, 0.9 | | 22.5, 14.1, 13.4 |
| `COPY`, which did not change | 4.7, 2.7, 1.3 | 4.2, 2.1, 1.1 | 33.2, 19.5, 16.5 | 29.4, 22.0, 17.0 |

Every restore was checked but the very last, after which the run met its time limit.

**A full backup is slower**, by up to 0.2 s on the small table and 0.5 s on the large. A job adds five commits on the controllers, two synced plans and an index for each tablet, and a checksum of the rows. We did not profile it, so how much of the
loss grows with the rows is unknown. The large restore is 12 to 19% slower once warm, in a run whose `COPY` was 3 to 13% slower too. One run of each cannot tell those apart.

The limit of a long backup is its pace, 64 MB a second on each server, and a verification shares that pace.

## Not shown

The largest runs had 2 million rows, or 2,000 nearly empty tablets. The claims for 20,000 tablets are arithmetic. There a plan has several megabytes, and one tablet server parses it on its loop a few times in each backup.

The first test of the drain passed with the waiting taken out, because its backup ended before the drain would have. It now holds the backup back until the replicas have left.
