# Twenty shards of real size

## The question

Every figure for dashboards came from two shards, on the argument that every shard sees every query. That leaves out what only many
shards have: the slowest of twenty sets each panel's time, and a gateway merges ten times the groups. One machine cannot hold
400 million sampled rows twice, nor give each shard 8 cores.

So: do 20 shards of 20 million rows keep the times of two, for 300 and 3,000 analysts, while a sample server dies and a rate is added?
The smallest cluster for that is 20 machines of 8 cores, which also hold the source, beside four gateways, three controllers and one for the analysts.
Three machines come first, to try the launcher and to time the load.

## The answer: no

[The manual](../docs/scale.md#twenty-shards) has the set-up and the third run, which is described at the end. Each run had other machines, whose speeds vary: on one, the host took
3.5 of its 8 cores. Their traffic is tunnelled. So the two runs show kinds of trouble, and do not measure each change by itself.

| second minute at 1%, 300 analysts | e1e024f7 | 22c18646, with the mends of [a thousand servers](a-thousand-servers.md) |
| --- | --- | --- |
| missed panels | 15 of 4,500 | none of 3,010 |
| age p50 | 107 to 128 ms | 68 to 83 |
| age p99 at 0.01%; 0.1%; 1% | 381; 889; 7,176 | 246; 330; 680 |
| dashboard p50; p99 | 307; 22,676 | 142; 5,308 |
| `active_riders`, a count of distinct riders out of 100 million: p50; worst | 2,048; 31,982 | 156; 12,517 |
| `local_hour_heatmap`, which shifts each row by its city's zone | 1,057; 11,272 | 64; 174 |
| stalls of over 100 ms on the sample servers' loops | 35 in 80 s | none in 60 s |
| cores used by a sample server; a gateway | 0.7; 1.4 | 0.8; 0.9 |

The first run refused three panels only because we had given the million drivers no sample. The second answers them, so its load is heavier.

## What the first run showed

- **The machines were nearly idle, and the answers slow.** The lightest panels took 50 ms even on the smallest sample, since each round waits for the slowest of twenty.
- **Sample servers kept results that nothing counted.** After a full collection one held 5.7 GB of `long[]`, while its gauge of kept results said 0.27. Mixed
  collections then took 100 to 290 ms, and each was every panel's. Kept results are now counted, and the second run tried ZGC.
- **3,000 analysts queued at the gateways beside idle cores.** Eight seats, each held for about 100 ms of waiting on shards, gave 83 panels a second of the 125 asked.
- **A table whose key begins with a skewed column could not be split evenly.** One city had 14% of the rows, and splits took only the first column. They now take a prefix of the key.
- **A backfill is bound by its pace,** not by CPU: 420,000 rows a second on each tablet server. Each band scans by itself, and about a third of the chunks failed and were read again. That is not mended.

## What the second run showed

- **ZGC's first minutes are worse than G1's.** Loops stalled for over 100 ms 775 times in 100 s, with allocation stalls of 2.6 s, and 19 panels were missed before the 1% sample was ready.
  The stalls fell on the servers, and in the seconds, in which the committed heap grew from 2 GB towards 14, with 1.5 GB live. We suspect the cost of committing memory on virtual machines.
  `-Xms` would test that, and was not tried. Such stalls came back under 3,000 analysts.
- **Hedges feed an overload.** A gateway sent 3 a second when calm, 46 in those first minutes, and 175 under 3,000 analysts. We did not count how many became scans on the other replica.
- **3,000 analysts still overload it,** with one sample server dead. Each gateway finished 93 panels a second on 5.2 cores, its 4.2 GB of merged groups were full, and it evicted 7 a second.
- **A dead server's shards are cold on their other replicas.** Age p99 was 2.7 s in the half minute after.

## The answers are not checked at this size

PostgreSQL cannot take 400 million rows in the time that a cluster is worth holding, so `--ask-source` compares panels with exact queries at their watermarks. On 300,000 rows in four shards, 51 answers agreed.
We had reckoned on 5 to 8 s for each at full size. We stopped the second run's check after two and a half minutes. It had reported one timeout and no difference, and we do not know how many queries had ended. In the first, at least two ended, after 17 and 69 s, and agreed.

The audit ran for 110 s of the first run, compared at least 118 million of the 800 million rows in replicas, and found no mismatch. At 63,000 rows a second on each server it needs over ten minutes.
The next run should allow half an hour for both.

Both runs together took about 190 core-hours, of which loading was a third. The flight recordings of the first were lost with its machines.

## The third run's question

Since the second run, these roles are back on G1, late shards are no longer hedged, a slow merge is followed by a quick rerun, and a full intake is offered a chunk again.
Each of those troubles showed only at this size, so one machine cannot say whether they are gone. Do 300 and 3,000 analysts now get their times, while a rate is added and a server dies?
And are the answers right? PostgreSQL was to check those of the 0.01% sample from every stage, and exact queries those of the 1% sample at the end. The plan has 28 machines again.

## The third run: worse, and again unchecked

This was ebc373cb, and took 108 core-hours. [The manual](../docs/scale.md#twenty-shards) has each stage. The host took up to 4.5 of a machine's 8 cores.

| | second run, ZGC | third run, G1 |
| --- | --- | --- |
| second minute: missed panels; age p99 | none; 680 ms | at least 5; 5 to 10 s |
| its stalls of over 100 ms on sample servers | none in 60 s | 502 in 90 s, beside 486 such pauses of the collector |
| its cores for a sample server; a gateway | 0.8; 0.9 | 2.0; 1.8 |
| a server dies: misses; age p99; dashboard p99 | 2; 2.7 s; 8.4 s | 3; 3.2 s; 8.9 s, with no changes |
| a rate is added: its time; misses | 109 s; 4 | 176 s; none |
| 3,000 analysts: misses | 2,909 of 54,740 | at least 1,116 of 30,000 |
| rows that backfills read, of 1.6 billion needed | about 2.4 billion | 2.33 billion |

- **G1 is probably the wrong collector on twenty shards,** though it was the better one on two. Its pauses account for nearly all the stalls, and any server's pause is every panel's. Machines and code differed too, so this is no proof.
  Neither collector has been tried with `-Xms` equal to `-Xmx`. The next run should compare them on the same machines.
- **Pauses cause hedges.** A gateway passed over a silent replica 16 times a second in the second minute, and 111 times under 3,000 analysts.
- **The backfill's mend gained nothing here.** In the simulator it took the rows read behind a full intake from 234 to 63. But 11% of the chunks still failed, so a full intake was the wrong guess. A store that is backlogged refuses with another error, and is the next suspect.
- **No answer was checked.** Both checks had been rehearsed on 200,000 rows, where 96 and 37 answers agreed. But loading took 11 minutes instead of 7 and the first backfills 6, and the time for the machines ended before the checks began. They should come first.
  The changes had a fixed length too, and ended in the second minute. One of their twenty writers never started.
- **The clients' figures were lost** but for the last stage's, since we gave the machines back before seeing that one had not been copied.
