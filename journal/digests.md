# A kept result is built only on the rows that it came from

## The problem

A gateway adds [differences](differences.md) from any replica to its kept result. If one replica has had a wrong row, the result keeps that error after the replica is gone.
The keeper published the time up to which audits had found rows wrong, but [a review](promises-and-tests-beside-the-speed-work.md) listed three ways in which nobody finds out. A limit of an hour on a result's life only bounded them.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Replicate the keeper's mark | It needs someone to notice. A wrong row that is overwritten before an audit is never noticed, and the right replica subtracts the right value. |
| Remember which replicas a result came from, and drop it when one leaves | The same case: no replica leaves. |
| A digest of keys and commit timestamps | It misses a wrong value. |
| A hash of each row, stored as it arrives | Eight bytes a row and a new format. It misses a value that goes wrong in a compaction, which is what "passes the checksums" means. |
| One running digest for each shard, fed by the changes | The same: it describes what the replica should have, and not what it reads. |
| A digest of the result itself | Another replica could check it only by a scan. |
| **For each block and column, a sum of hashes of what the block holds** | It describes what a scan reads. It is cached with the block, and needs no format. Only the columns of the query are read. |

Sums add up, so the gateway compares one total, however the keys have been cut since. The hash of each dying row is kept beside its death, so a digest at any retained timestamp takes one addition for each later death.

The same hole was in a replica's own kept groups, in 0.5.0 too: a row that goes wrong after it was counted is later subtracted with another value, and then no audit finds anything. Those groups now have the same check.

This deleted the keeper's mark, its three fields in messages, and the hour's limit.

## Tests

`StandingResultsTest` damages a row in seven ways under three forms of result. All 14 cases failed with the two comparisons switched off. Its random histories again swap the table for other rows at the same timestamps, unannounced, as before there were differences.
`ShardHistoryTest` compares the digest of every column, after random folds, merges, snapshots and restarts, with that of new blocks of the model's rows. A false mismatch would cost only time, and no other test would show it.

The bound on the rows that a repeat reads was 156 before differences, and then 312. It is now 156 for the mean and 208 for each, where 107 and 185 are seen. Each of four gateways pays for the four steps since its own last request, so 156 for each cannot hold while replicas keep nothing.

## What it costs

`bench/twenty-shards.py real --rows 3000000` ran once for each row, on eight cores. The shares are of the samples in a flight recording of the sample server's queries, once warm.

| | digests' share of a query's CPU |
| --- | --- |
| as first landed (93065283) | 35% |
| a block at the edge of a range of keys keeps its sums; one digest serves an answer and its kept groups; the store reads long blocks in the background (4b018312) | 14% |

In one process with 20 million rows, on crowded cores, they added 0.9 ms to a difference of two seconds, which took 7.5, and 2.5 ms to one of a minute, which took 29.
A background thread also reads every column of each long block once. Otherwise the first panel on a long text would read all of it, however narrow its window.

At 20 million rows under churn, they [doubled a repeat](cost-of-a-repeat.md) until their sums were reordered.

**A bug of the first version.** A wide numeric is an integer in one block and a cell in another, and the two had different hashes. We had assumed that such a cell has eight bytes. Equal replicas then sent everything, so no answer was wrong and no test of answers failed. `RowDigestsTest` now compares the layouts.

## What it does not cover

Memory that goes wrong after it was hashed, as in a dictionary, or during one scan or merge. Deleting the hour's limit left such an error in a kept result for good. In 0.5.0 a change of replica ended it. [Lifetimes](lifetimes.md) now bound it.
