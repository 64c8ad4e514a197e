# What the fixes since the second release cost

## The question

The fixes in [`bugs/`](bugs) put an account of memory on the read and write paths, and more checks into each write. What did they cost together?

**An `UPDATE` of all rows takes half as long again in SQL, and a fifth longer in Java. At the median, loads and scans take 9 to 23% longer. Single reads and writes are within the noise.**

## The method

"Old" is 50f0e81a and "new" is ad0df8af. They ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else:

```sh
bench/features --rows 100000 --calls 400 --rounds 3 --warm-up-rounds 2 --seed 1 --only FEATURES
bin/minitable bench-writes --dir DIR --rows 400000 --mutations 400000 --singles 40000 --rounds 2 --sample-cycles 0 --seed 1
```

`FEATURES` named those of the table. The figures are each commit's median, with its range. The new commit's second run was slow for PostgreSQL too, and lost its connection before
its last feature ended, probably at the 150 s that it was given. So that row has two runs. 32 more rounds of that feature, on a busy machine, did not fail.

## Speed

| ms | SQL, old | SQL, new | Java, old | Java, new |
| --- | --- | --- | --- | --- |
| read by key | 1.07 (0.95–1.14) | 1.05 (1.01–1.20) | 0.90 (0.79–0.91) | 0.83 (0.76–0.96) |
| scan of 100 rows | 2.56 (2.40–2.59) | 3.14 (2.94–3.89) | 0.95 (0.94–1.01) | 1.09 (1.02–1.26) |
| stream all rows | 441 (428–486) | 510 (457–576) | 188 (180–208) | 231 (197–291) |
| `GROUP BY` | 84 (75–87) | 83 (77–93) | | |
| `COPY FROM` | 760 (716–957) | 923 (829–935) | 494 (470–560) | 539 (530–679) |
| insert | 2.10 (1.92–2.49) | 2.35 (2.06–2.82) | 1.57 (1.43–1.70) | 1.68 (1.48–1.89) |
| insert, 16 clients | 0.28 (0.27–0.29) | 0.28 (0.27–0.36) | 0.25 (0.25–0.26) | 0.26 (0.25–0.28) |
| insert 100 rows | 7.3 (5.6–8.2) | 7.3 (6.7–8.2) | 4.3 (4.2–4.7) | 4.6 (4.3–5.6) |
| `UPDATE n = n + 1` | 3.30 (3.04–3.30) | 3.30 (3.22–3.97) | 2.42 (2.32–2.46) | 2.61 (2.34–2.85) |
| `UPDATE` all rows | 1,400 (1,210–1,480) | 2,040 and 2,230 | 1,170 (1,130–1,230) | 1,380 and 1,450 |

| mutations | old | new |
| --- | --- | --- |
| loaded in a second | 120,735 (116,847–123,192) | 110,387 (104,220–114,176) |
| in batches, in a CPU-second | 29,165 (27,992–31,508) | 29,038 (24,540–30,817) |
| singly, in a CPU-second | 3,400 (2,808–3,515) | 3,215 (2,775–3,227) |

The second command was run again with 0e185fbd as the new commit, on a noisier machine. No median left the old commit's range, which is wide.

| mutations | old | 0e185fbd |
| --- | --- | --- |
| loaded in a second | 86,223 (75,091–109,662) | 94,955 (57,955–100,306) |
| in batches, in a CPU-second | 26,368 (17,223–27,529) | 23,981 (23,215–24,907) |
| singly, in a CPU-second | 2,288 (1,608–2,761) | 2,586 (1,862–2,670) |

Queries on samples were not timed: `bench-panels` [did not end](bugs/panel-benchmark-never-ends.md) at 50f0e81a. Their new checks read the shards again for some shapes, as each bug's page says.

## Availability

These follow from the design of the fixes. The changelog has each one's step.

- A change of a table, view or role takes 3 s more while a gateway is down. A gateway that reaches neither the controllers nor two tablet servers refuses statements.
- After `40003`, a connection's next statement on that table waits until the write's fate is known.
- `DROP TABLE` and `TRUNCATE` wait for the old tablets to be sealed, and a force for the gateways that may be cut off.
- A tablet server's drain ends up to 5 s later. DDL fails while a gateway and two tablet servers are silent.
- After a restart of every node, a stuck table's samples are refused until it moves.
- A query that runs out of memory makes its neighbours start again, and fails those that have begun to send rows.
- More sample queries are refused as misleading, and more files stop an import.

## After the fourth release

47cfcb9a and f9d78399 ran alternately, three times each, on a quiet machine with 32 cores. `psql` drove a default local cluster.

| seconds | 47cfcb9a | f9d78399 |
| --- | --- | --- |
| insert 600,000 rows | 11.8 (11.4–13.5) | 11.9 (11.2–11.9) |
| 1,500 single updates | 9.2 (8.9–10.1) | 9.1 (8.9–9.4) |
| 30 buffered blocks of 2,000 rows | 2.4 (2.1–2.5) | 2.5 (2.0–2.6) |
| 300 new panels with a distinct count | 6.9 (6.8–7.4) | 6.2 (6.1–7.0) |
| 400 repeats of a count and a sum under `auto` | 4.5 (4.3–4.9) | **15.7** (15.6–16.2) |

The last row has not been profiled.

28dbf41c ran in the same way, with smaller loads. The machine was noisy, and only the last row's ranges are apart.

| seconds | 47cfcb9a | 28dbf41c |
| --- | --- | --- |
| insert 300,000 rows | 6.8 (5.9–11.5) | 6.3 (5.7–8.0) |
| 1,000 single updates | 5.4 (5.4–16.8) | 6.0 (4.9–8.0) |
| 30 buffered blocks of 2,000 rows | 1.7 (1.7–4.1) | 2.3 (2.0–2.6) |
| 200 repeats of a grouped count and sum under `auto` | 5.5 (5.4–9.8) | **15.0** (13.3–16.9) |

a48e004a ran in the same way. The ranges of the third to fifth rows, and of the last, are apart.

| seconds | 47cfcb9a | a48e004a |
| --- | --- | --- |
| insert 300,000 rows | 6.6 (5.8–7.6) | 6.5 (6.3–6.8) |
| 1,000 single updates | 5.8 (5.2–6.1) | 6.3 (5.4–6.8) |
| 30 buffered blocks of 2,000 rows | 2.3 (2.2–2.4) | 2.6 (2.6–2.8) |
| 3 blocks that each move 300 rows, by an `INSERT` and a `DELETE` for each | 4.2 (3.5–4.2) | **10.5** (10.2–11.3) |
| 3 blocks that each reload 100,000 rows | 4.2 (4.1–4.6) | **10.4** (9.4–10.6) |
| 200 joins of a sample to a small table | 3.8 (3.6–3.9) | 3.8 (3.5–3.9) |
| 200 repeats of a grouped count and sum under `auto` | 3.4 (3.4–3.5) | **11.3** (10.8–12.5) |

The [trial writes](bugs/statement-stops-halfway.md) of large statements came later, and were not timed.

**Availability** was not measured. [The review](promises-and-tests-since-0.4.md) lists what now waits or is refused. A tablet server that starts without controllers also serves 3 s later.
