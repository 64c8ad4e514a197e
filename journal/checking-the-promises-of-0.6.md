# Checking the promises of 0.6 from outside

A model that had written none of the code, and had not read the journal, recorded what clients sent and got back while real nodes failed. It found one broken promise, which is mended.
The check was then repeated on 559c96fa4, and no answer was wrong. That second pass was thin for watermarks and histories, since the machine was starved.

## The record

Twelve processes ran on one machine: three controllers, four tablet servers, three sample servers and two gateways. The main table had 24,000 rows, and 64,000 in one run.
`gateway.exchange_values` and `gateway.two_round_rows` were lowered, so that such a table uses rounds, and in most runs the exchange. In most runs the tick was 50 ms.

- **Writers.** Two Java clients sent single writes and commits over three tables. Three SQL sessions sent statements, query strings and blocks: upserts of up to 2,500 rows, deletes, transfers, and reloads with `TRUNCATE`.
- **Readers.** They asked 29 kinds of panel at 1% to 100% on both gateways, some with `read_at` or `min_watermark`. Others made exact queries and lookups, used `best` and `auto`, and read histories.
- **An operator.** It split, merged and moved tablets, split and merged shards, made samples, added, dropped and unsampled columns, and took backups.

Each commit also writes a row that nothing overwrites, so the final table gives the outcome and the timestamp of one that ended in doubt. The judge replays all writes in the order of their
timestamps, hashes the keys itself, and recomputes each answer with pandas. A single delete in doubt has no known time, so an answer may have it or lack it. Five answers needed that.

## What was checked

| promise | check |
| --- | --- |
| An acknowledged write survives, and a refused one leaves nothing. | The final source equals the replay, row by row with `_commit_ts`. So do the 100% samples. Audits find nothing, and no loss is listed. |
| A sample read is exact at its watermark, from any replica or kept result. Samples nest. | Every panel equals its recomputation at that watermark and rate. |
| A watermark never goes back. | Each read against all that had returned before it began: by table over all connections, and by connection over all tables. |
| `min_watermark` shows a client's own write. | The watermark is at or above the write's timestamp, and the answer is right there. |
| An age is never understated, and an old answer is refused or marked. | No write above the watermark was acknowledged longer ago than the age. |
| An exact query reads one timestamp, with all that was acknowledged. | Totals over two or four tables equal the replay at one timestamp that is late enough. Lookups likewise, key by key. |
| A commit is atomic in samples, exact reads and backups. | The checks above, and restored tables against the replay at the backup's timestamp. |
| A history's time is the sample at `as_of`, is whole, and never changes. | Each time's count and two sums against the replay, also in a restored history. None vanishes early or comes back. |
| An unsampled column is refused or right. | Panels and histories read one while it is switched off and on. |
| `best` and `auto` answer from the rate that they name. | Each figure is NULL, or that sample's own, scaled. |
| A fault costs only time. | After each, every tablet must be ready and every sample fresh again. |

| family | faults | count on 91271f74 | on 559c96fa4 |
| --- | --- | --- | --- |
| Panels | Sample servers die singly or together, pause, stutter, lose packets, are cut off, or return empty or old. | 26 | 21 |
| Watermarks | Controllers and gateways pause, die or are cut off, also together. Controllers return empty or old, or restart while a table is stuck. | 21 | 4 |
| Late leaders | Tablet servers stutter, are stopped nine tenths of the time, sync slowly or lose packets, also while another dies. | 21 | 11 |
| Commits | Two tablet servers are away for 35 to 100 s. Disks return old or empty, gateways pause for 40 s, and every node restarts. | 9 | 12 |
| Histories | A time is due every 4 to 6 s, while nodes of every role fail. | 15 | 7 |

| | 91271f74 | 559c96fa4 |
| --- | --- | --- |
| Faults | 92 | 55 |
| Single writes: applied; in doubt | 240,518; 182 | 184,166; 62 |
| Commits: acknowledged; in doubt | 9,586; 15 | 4,870; 7 |
| Panels that were right | 23,636 | 13,795 |
| Answers of `best` and `auto` that were right | 631 | 584 |
| Watermarks put in order | 24,348 | 14,437 |
| Reads of a client's own write | 484 | 386 |
| Exact queries; keys looked up | 217; 3,120 | 139; 2,138 |
| Times of histories | 301 | 166 |
| Backups restored, of five tables each | 6 | 7 |
| **Wrong answers** | **31, of one cause** | **0** |

The gateways' metrics show that the second pass reached the new paths: 69,839 differences from shards, 14,177 hedges, 29,270 partitions of the exchange, and 18,226 confirmed and 895 refused offers.

Two smaller checks ran beside these:

- **Kept results where a watermark or a name changes its meaning.** Thirteen repeated panels were compared with the exact query across 11 events: rollbacks of the source, of the samples, of both and of all but the gateways,
  emptied sample servers, columns and tables that take each other's names, a sample that is made anew, and a restore. All 754 answers were right on 91271f74, and each gateway turned down 40 differences by their digests.
  On 559c96fa4 only the first three rollbacks ran, with 286 right answers.
- **Transactions beside a rival's DDL.** 232 query strings, pipelines, batches and blocks ran beside 48 alterations. Each was whole at one timestamp, or absent. That was on 0243ac906, which has the product code of 559c96fa4.

## The judge can fail

Fourteen errors were planted in a real record, one at a time: a lost write, a lost commit, a refused commit that took effect, part of a commit, a wrong figure in each of 25 panels, an earlier watermark,
an understated age, a missed own write, an old exact query, an old lookup, a short time and a missing time of a history, a wrong estimate, and a backup without one row.
The judge reported all. The old lookup passed at first, when it was planted on a lookup of one key, and was reported on one of ten keys. No error was planted in the two smaller checks.

## Finds

**Another session's `ALTER TABLE` split a query string in two.** For five seconds, 31 answers showed a string's `DELETE` without its `INSERT`s, and the client was told of success.
[6895fb917 mends it](bugs/rivals-alter-split-a-query-string.md).

These broke no promise, and are not traced:

- **Commits queue badly when CPU is short.** With eight Java commits a second, of which one in a hundred had 1,300 rows, small commits on shared keys took 30 to 100 s. On five cores of their own, which the
  load nearly filled, they took up to 45 s, while half of the single writes took about 0.1 s. None hung, but a few SQL commits ran into their timeout of 50 s. Later runs allowed each client four open commits.
- **An ordinary election logs that a table "may lack" rows.** A run logged up to 200 such warnings for parts that were dropped in doubt, and had lost nothing.
- **Starved controllers keep changing their leader.** At a load average near 200, the cluster took 246 s to be sound after all three had restarted. Meanwhile half or more of the reads were refused.

## Not checked

- Forces, damaged or full disks, the loss of unsynced writes, wrong dates, and machines that are restored with their memory.
- Upgrades, mixed versions, and clients of 0.5.
- Samples by site, expiry, swept deletes, `COPY`, cursors and `REPEATABLE READ` blocks.
- Whether intervals cover the truth, and whether `best` picks the right rate or blanks the right figures.
- Whether a refused read should have been answered, and how soon writes go on while samples are down. Clients' errors were counted, not judged.
- How many elections the rule for late leaders caused. They were not counted, though servers logged being late 21 and 23 times in two such runs.
- Large tables, several machines, and code from the C2 compiler, which no node used. The machine was mostly at a load average of 100 to 230, so races that need speed had little chance.
