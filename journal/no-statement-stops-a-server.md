# No statement stops a server

Four ordinary statements each ended servers or deleted replicas. Every figure here was taken on a shared 32-core machine at
a load average of 20 to 70, in one run unless more are shown. Large ratios hold; small ones do not.

## An error's text deleted a shard

A failed cast quotes its value. We searched the whole message for the driver's wrapper, so a value could pose as an
`IO Error`, which the store took for damage. Now only the words before the first quote are classified. A query's failure
that hints at damage makes the store scan its own tables, and only that scan can condemn it.

## A small entry touched 400 MB

An `UPDATE` of 2,000 rows of 100 kB is one entry of a few dozen kB, and apply held every row before and after.

| option | verdict |
| --- | --- |
| Refuse it at apply | A replica that had applied the same entry under the old code would differ. |
| Apply a part, and have the leader or the client send the rest | Also bounds the loop's time. But an error would no longer mean that nothing was written, and old entries need the next option anyway. Not built. |
| Decide first, then store in batches of 4 MB, each with the writes that are left | Chosen. Results are as before, and a restart finishes the entry. |

The changes of one timestamp travel in one message, so new entries move the timestamp on after each megabyte. An old
entry cannot, and above 16 MB the sample gets a snapshot instead.

The `UPDATE` now takes 1.6 s. With 1,000 rows of 900 kB and a 100% sample it took 15.7 s, on heaps of 512 MB. A cluster in
which the first release had killed two servers that way started on this code with all 2,000 rows updated and its 20% sample
right. **Only memory is bounded:** such an entry still holds its server's loop for as long as it takes.

## Long and deep expressions

On bare DuckDB 2.0.0, over 20,000 rows, on a thread with Java's default stack of 1 MB:

| filter | time | process's peak |
| --- | --- | --- |
| 300 pairs as `OR` of `AND` | 0.27 s | 130 MB |
| 1,000 | 1.7 s | 172 MB |
| 3,000, or 3,000 `AND`s | segmentation fault | |
| 3,000 inside a lambda, which the filter optimizer does not enter | 1.3 s | 265 MB |
| 20,000 that way | 9.0 s | 1,082 MB |
| `IN` with 100,000 constants | 8.0 s | 1,326 MB |
| 100,000 pairs as two texts, unnested and joined | 0.13 s | 173 MB |

So lists of constants become one text for each column, and other chains of over 256 terms go inside a lambda. Through a
gateway, 100,000 pairs take 1 to 3 s.

We thought that was all, until 190 nested `nullif`s killed two tablet servers. Our first guess, exponential binding of
lambdas, was wrong: DuckDB allows a depth of 1,000, and 900 nested calls overflow 1 MB of stack. With 16 MB they pass.

## Memory that DuckDB does not count

Bounding functions one by one kept leaking, so users' SQL runs in a child process.

| choice | instead of | why |
| --- | --- | --- |
| `RLIMIT_DATA` | a cgroup; watching the resident size | It needs no privilege, and cannot be overshot between two looks. |
| one shared worker and a spare | a process for each query | A worker holds about 130 MB and takes over a second to start. The spare settles blame. |
| standard input and output | a socket | No file or port, and the end of the input tells the worker that its node is gone. |
| the node decodes rows, and sends the columns that are read | sending stored rows | `count(*)` of wide rows copies almost nothing. |

The query that took a tablet server to 4 GB now fails with `53200` in 3 s, and the server peaks at 185 MB.

The limit counts what is mapped, and that first failed honest queries: a listing of 200 MB hit the cap with 858 MB mapped and
373 MB resident, because DuckDB's jemalloc has many arenas and unmaps nothing. With `retain:false,narenas:2` it passed, at up
to 832 and 670 MB. That was close, so the heap now shrinks eagerly and the slack is 256 MB, not 128.

Median milliseconds through a gateway, with the whole cluster's CPU milliseconds in brackets, for 2 alternating run(s) of
each. "Before" is the first release, so "after" also has the other changes since, such as reading at one timestamp.

| query | before | after |
| --- | --- | --- |
| first exact query of a server | 1385, 722 | 2096, 1158 |
| `sum` over 1,000 rows | 33.8 (56), 19.5 (44) | 17.3 (32), 14.6 (32) |
| `count(*)` of a million rows | 243 (653), 162 (980) | 199 (1010), 130 (857) |
| `max(url)` in five groups of a million rows | 194 (763), 201 (1170) | 188 (1116), 262 (1433) |
| gateway: `upper(url)` by key | 2.87 (5), 6.85 (13) | 3.58 (6), 2.57 (6) |
| gateway: a window over 49 rows | 8.78 (14), 10.9 (21) | 10.1 (17), 10 (18) |
| gateway: a window over 200,000 rows | 299 (592), 367 (890) | 294 (692), 357 (732) |

The first query is half a second slower. The rest is within this machine's noise, though the grouped scan took 20 to 45% more
CPU in both pairs: each cell is encoded and decoded once more. Batches are row by row; columns would be the next
step. A gateway's round trip is small beside DuckDB's planning, and the query that took one to 2.7 GB is now refused, so
gateways use the worker too. Their heap had two more holes: 5,000 rows read ahead and 1,000 computed ahead, of any size.

## Sample servers

Their rows live in DuckDB, so its process cannot be one that may die. They got the larger stacks and a bound on the length
of SQL. Strings in flight are still unbounded there, and `Allowance` stays for their sake, until the store is outside DuckDB.
