# Twenty shards on one machine

## The problem

[Three runs on many machines](twenty-shards.md) took 300 core-hours, did not find the cause of their tail, and checked no answer. A prototype then reproduced the tail on one machine, but with a patch that made the gateway merge each reply twenty times, and whose answers could not be checked.
[`bench/twenty-shards.py`](../docs/internals/workload.md#twenty-shards-on-one-machine) has to measure any commit, among them those that change how and where replies are merged.

## Choices

| question | options | chosen |
| --- | --- | --- |
| How to get many distinct values | Echoed replies, which depend on the merge's code. A larger range of riders. More distinct counts in one panel. | Five counts in `active_riders`. With twenty times the riders nearly each is seen once, and the panel was refused 56 times in 59 on the two larger samples. |
| How many servers at the quick size | 20, or 8 with five replicas each | 8. Twenty JVMs each compile for about 30 s. On 6 cores, under 150 panels a second, they had not answered after two minutes, and threads took up to 690 ms to reach a safepoint. |
| How to check distinct counts, which PostgreSQL cannot estimate | Ask again once the rows rest. Ask at the answer's watermark. | The second, with a filter that every row passes and no kept result has. It checks the very answer that was given under the faults, but against our own scan. |
| How to measure other commits | A command in `lab`, or a script that uses only `bin/minitable` | The script. |

## The first run

255f98a1 on 12 cores, with 2 million rows in 20 shards on 8 servers. It had the many riders, and a warm-up of 50 s. PostgreSQL confirmed 144 answers, and first scans 10.

| stage, ms | misses | age p50; p99 | dashboard p99 | cores: sample servers; gateways |
| --- | --: | --- | --: | --- |
| warm | 22 | 1,999; 11,010 | 31,588 | 8.7; 2.1 |
| steady | 0 | 79; 1,012 | 2,605 | 4.0; 1.0 |
| paused | 0 | 59; 442 | 999 | 2.4; 0.9 |
| killed | 0 | 54; 121 | 352 | 2.3; 0.8 |

Each stage was quicker than the one before, whatever its fault, since the servers were still compiling. The warm-up is now 80 s, and stages should be compared only with the same stage of another commit.

## What it does not predict

- **The size of a merge.** The quick size has at most 2.5 million distinct values where the customer has 100 million, so a lost copy costs a fraction of a second and not several.
- **Slow machines.** On twenty machines two servers, whose hosts took 2.4 cores, caused over half of the tail. `stolen` slows all servers alike.
- **The cost of fresh memory,** which decided [how the heap starts](collectors.md#a-wrong-first-step--xms), and **small chunks** of [a backfill](refilling.md#why-a-backfills-chunks-failed).
