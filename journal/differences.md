# Differences that any replica can give

## The problem

On twenty shards, answers were 5 to 10 s old at p99, where two shards gave 0.1 s. A [standing result](standing-results.md)'s version was a stamp of one replica's kept groups, with a random
lineage. So the other replica could only answer whole, after a scan. The gateway merges counted values with no copy for each shard, so one whole answer made all twenty shards send theirs again, and
that merge took seconds. Since a change of replica was so dear, a silent one was waited for 150 ms and a slow one for ever. On twenty machines, two slow ones then caused 55% of all the time that
panels spent waiting for their last shard.

## Options

| option | outcome |
| --- | --- |
| Counted values wait for their replica | Measured in a prototype: dashboard p99 under pauses went from 25 to 34 s to 2 to 2.8 s. Every pause then shows in full, and a death still resends everything. |
| Both replicas keep every result | Twice the memory and the scans, and no help after a split. Not built. |
| The gateway keeps each shard's counted values apart | Twenty times the memory of the largest results. Not built. |
| The gateway holds the shards' own states, runners-up of extremes included, and shards send states to subtract | One path for all aggregates. But every accumulator needs a wire format and a subtraction, an extreme takes 72 bytes a group, and a lost one needs a search across the network. Not built. |
| **A version is a watermark and the parameters. A replica aggregates the rows in between, and keeps nothing.** | Chosen. It had been rejected when standing results were made, because of extremes, and because each gateway pays for the same rows. |

What decided it was a count. Of the 49 reads of `bench/fourth-corpus`, 48 have only counts, sums and counted values, and one lists rows. None has an extreme or a co-moment: a sample says little about a maximum.

## Counts and sums

They come signed, and the gateway adds them into one total for all the shards. It no longer has a copy for each shard, so it does not matter how the keys are cut, and a split or a merge needs no code.
For groups that every shard has, that is also one copy in place of twenty-one.

The price is that one shard's sums cannot be replaced alone. That is needed only when a replica lacks the rows of the baseline. A restarted or copied replica has its donor's history, so the cases left
are a replica that the source has filled again, and DuckDB.

- A sum is NULL when it has no values, so each travels with the number of rows that it left out. That column is mostly zeros, which take no bytes.
- A sum of floats travels with its rounding error and with the magnitudes that were removed, and follows the shards' rule: it is in doubt once those are a million times the total.
  The result then changes for good to the form below. **A trap:** a group whose last non-zero tip goes has a total of 0, and so would be in doubt at every refresh. The shards count zeros anyway, and send that too.
- An age grows in every row. The answer says by how much, and the gateway adds that times the number of values.

A kept result applied the changes with the old parameters and then moved the crossing rows, so a row could meet parameters that no query gave it, and fail. A difference takes its crossing rows only from those
that both versions have.

## Extremes and top lists

| option for an extreme | outcome |
| --- | --- |
| Send the best added and the best removed value | Ties are in doubt: every refresh of `bool_or`, or of `min` of a label. |
| Also keep how many rows have the extreme | At 0.3% churn a minute, 800 groups on 20 shards lose 48 extremes at each refresh. Each is a second round and a scan. |
| **The difference names the groups that it touches, and their totals come from the replica's kept groups** | Chosen. The rows are read twice. A cold replica scans, but only for the totals: counted values still come signed, and no other shard sends more. |

A top list of many groups has no copy on the gateway, and its rounds need kept groups. A difference would name every changed group, about 60,000 a minute on a real shard, where a round sends 200.
So a hedge builds it on the other replica, and from then on either answers.

## Rare refreshes

A minute is within the retention of two. Five minutes are not, and the shards' log of counted values used to cover them. We considered keeping 17 minutes of dead rows, which would also have made the shards'
background refreshes needless. That changes what every scan and every copy of a replica pays, and was not tried. Instead, results above 256 kB are updated in the background by whoever keeps them.

## What a lineage also did

A new lineage told a gateway that a replica had been rebuilt. Without it, a copy that was made from a wrong replica would stay wrong for as long as it was refreshed from the right one. The same holds after
lost writes, if one replica had them and the other never did. A digest of the rows at a watermark would catch everything, but needs sums in every block and a pass over partial ones. So the keeper publishes
the latest timestamp at which rows were found wrong or lost, and a copy that has ever been at or below it is dropped. Until a loss is listed, such a copy can still count the lost writes. That proved too little, and [digests](digests.md) have replaced it.

## Hedging

The shards of one request do about the same work, so they are each other's clock: one is late at twice the time of the quicker half. That needs no history, and suits a refresh of 2 ms and a scan of 2 s.
With keys in order of time, one shard has the whole window and is always late. So the limit is multiplied by how slow its other replica has been, and a scan is doubled only if half of the shards have scanned too.

The same ratio, averaged over about 16 requests, moves requests off a slow server. The share that it keeps falls with the fourth power, so that two servers settle where they are about as quick.

## Measurements

**Under pauses.** `bench/twenty-shards.py small --seconds 30 --stages steady,paused` ran on a quiet machine of 32 cores: two million rows in twenty shards on eight servers, with 300 analysts.
Old and new alternated with the same three seeds. The first stage starts on cold JVMs, and is the second's only warm-up. Each run compared four distinct counts with first scans, and all agreed.
PostgreSQL checked none of these runs. Times are in ms, and no run had a miss.

| | before (6ed00dc0) | after (71eb5fd1) | target |
| --- | --- | --- | --- |
| paused: age p99 at 1% | 270; 664; 598 | 221; 418; 532 | 500 |
| paused: dashboard p99 | 975; 1,106; 1,171 | 725; 487; 725 | 1,000 |
| paused: a panel's median | 42; 47; 38 | 33; 32; 35 | |
| paused: sample servers' cores | 3.9; 3.7; 3.2 | 3.2; 2.9; 3.1 | |
| the first 30 s: age p99 | 4,293; 3,342; 4,751 | 2,212; 1,044; 1,745 | |
| the first 30 s: dashboard p99 | 4,784; 5,702; 6,259 | 5,014; 3,686; 4,391 | |

One run of three misses the age. Work on plans, joins and partitions lies between the two commits too, and differences and hedges were not timed apart. "Before" already has the two mended bugs
of the merge's threads and the sides' weight, and its distinct counts are far smaller than those that gave 25 to 34 s. So this set-up understates what resending costs.

One run of 1cf25598's changes, without hedged scans, on 12 cores had these stages: `warm,paused,killed`. Paused, its age p99 was 198 and its dashboard p99 1,016. In the 30 s after a kill they were 148 and 877.
Its warm-up was overloaded and had 24 misses. An earlier run of 255f98a1, with another seed and one more stage before them, had 22 there, 442 and 999 paused, and **121 and 352 after the kill, which is better.**
We did not find out why. The stage `split` has been run, but not timed.

**The floor.** A server is stopped 9% of the time, so both replicas of a shard are for 0.8%, and those of some shard for about a sixth. The watermark then stands still too. By arithmetic, the slowest 1% of queries
wait about 350 to 400 ms for the first of the two to wake. We infer that this is most of the remaining tail, and only a third replica would shorten it.

**Counts, on real processes** (just before 71eb5fd1). One server of six, with 4 of 12 shards, was paused for 700 ms under a repeated distinct count: no whole answer followed. Two panels, one with a maximum,
went through a split, a kill, a restart and another kill under updates: no whole answer, and each answer equalled the source's.

**The cost of a request,** as the thread's CPU for shard and gateway together. The corpus's 49 reads ran on 20,000 rows in one process, between two versions 60 changes and a minute apart, on a busy machine:

| | µs, the last four of six passes | kB allocated | bytes sent |
| --- | --- | --- | --- |
| stamps (6ed00dc0) | 438 to 498 | 231 | 213 |
| differences (just before 71eb5fd1) | 547 to 632 | 334 | 286 |

So a small request costs about a quarter more, which we had not expected, and its answer repeats the keys. Under pauses the servers still use less CPU in all.

## What stands in the way

- Each gateway pays for the rows since its own last request. With four gateways in turn, a repeat in `StandingResultsTest` read 169 rows, where the bound had been 156. At most it is the changes of two minutes.
- A request's fixed cost is flat: decoding two fragments, finding the crossing rows, and compiling two pipelines. Nothing takes over 5% of it by itself.
- Top lists of many groups, and extremes, still cost a scan on a replica that has not seen them.
- A first scan runs on one replica. Giving each replica half of the keys would halve it, and signed totals would allow that.
- A scan that ends its server can now be under way on both replicas sooner than before, when it is late on one shard alone.
- Until `finish_upgrade`, every answer is whole.
