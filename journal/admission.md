# Admitting queries, and sharing the cores

## The problem

Three faults had one cause: nothing knew whose work it was, or what it cost.

- A gateway let eight sample queries go at a time. A query that had waited for half of its patience, about five seconds, went
  anyway. In a burst of 900 new panels they all went together, waited on the shards with their watermarks already taken, and were
  refused with `72000` while the sample was a tenth of a second old. A query that ran alone for 19 s got the same error.
- Twelve heavy queries held the eight turns for a second each, and shards ran queries in order of arrival. Other analysts'
  dashboards took up to three times as long.
- A sort keeps its engine memory until its last row is read. Thirteen idle cursors made every other sort fail.

Commit 162becc has that design, in `SampleTurns` and `QuerySlots`.

## What was built

**One queue, used twice.** `Turns` decides when a query begins, on gateways and on sample servers. Its rule for users comes from
the shared buffers of network switches: a user's load may grow only while it is below the room that is left. No wait ends in a
free pass. The watermark is read again after a wait of more than 5 ms.

**Blame.** When an answer passes the staleness limit, the larger share of its age decides the error: the watermark's age when it
was taken gives `72000`, and the query's own time gives `53000`. That needs no second call to the controllers. Answering late
with an old watermark was no option, since the limit is a promise.

**Cost is learned, not guessed.** A query that outlasts the limit beside at least three other slow ones starts again with a weight
of 4, and then of 16, so that it has less company. One that was slow alone fails at once.

**Cores.** A sample server charges each block's time to a user and a session, and halves the sums every two seconds. Scan threads
take turns of 2 ms, and serve the least user, then the least session. A session above 250 ms moves to threads of a lower
priority. Priorities alone would not do: a block that needs a regular expression takes tens of milliseconds in DuckDB, and only the
operating system can interrupt that.

**Cursors.** A quarter of a second after a result is handed to its client, a thread moves what is left of it to the gateway's spool
and closes the engine's session.

## Options that lost

Only the first was built and run. The others lost on paper.

| option | why not |
| --- | --- |
| Let a query go after a long wait (162becc) | It turns a queue into a stampede, exactly when the shards are slowest. |
| Estimate cost from rows and functions | Reuse and derived columns make the same fragment cost 2 ms or 2 s, and the gateway cannot know which. |
| Stop a query after 250 ms, and queue it for a narrow slow lane | Up to half of the work is thrown away in a burst of middling queries, and a panel of 600 ms waits behind its login's heavy ones. |
| Admit ever more slowly while queries stay slow | Twelve heavy queries then stand in front of a new connection's first panel. |
| Least work so far first, with no bound on the queries in flight | Equal queries all reach their last block together, and all miss the limit. |
| Spool a cursor only when another query finds no room | It needs a register of results, and the other query has already failed once. |

## Measured

All on a 32-core machine with a load average of 30 to 80, once each. They show that the faults are gone, and are no figures for tuning.

| case | result |
| --- | --- |
| 30 idle cursors, each on a sort of 80 MB | No sort failed. Before, one did with 13 open. |
| 100 analysts on 200,000 rows and 2 cores a sample server, alone and beside 12 sessions of heavy queries under the same login (`STAGES=heavy bench/dashboards`, df1dbd8) | Dashboard p99 went from 938 to 1,163 ms, 1.24 times. All 1,005 heavy queries were answered. |
| 900 new panels at once, each with three MD5s of a million rows, on 2 threads (df1dbd8) | About 0.6 answers a second, at 6 CPU-seconds each. Stopped after three minutes. |
| 150 of those (f4894c4) | All answered in 115 s, 1.3 a second, with about 90 second attempts. None was refused. |

The third row came from a wrong guess: that giving retries their own third of the room was enough. The user's new queries kept the
other places full, outlasted the limit in their turn, and wasted most of the CPU. And all had one shape, so all went to one replica.
Now a user whose retries wait may run only three other queries, and a retry takes any replica, since it has nothing kept to lose.
The two changes were not timed apart.

## What is left

- A gateway's own CPU is not shared by user. Beside the heavy queries above, the gateways used 3.2 cores instead of 0.8.
- A dear query still wastes one attempt before it is known to be dear.
- A fragment that DuckDB runs whole is admitted by `Turns`, and runs at a low priority, but its time is not charged.
- Exact queries on tablet servers all count as one user's.
- Each gateway admits by itself. With many gateways, a query can still wait on a shard after it has taken its watermark.
