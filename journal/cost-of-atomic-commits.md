# What atomic commits cost

[Atomic commits](atomic-commits.md) were to leave single writes and the age of answers alone, and to keep loaders near PostgreSQL. These are all the runs that tested that.
They ran on an AMD EPYC virtual machine of 32 cores that ran nothing else, old (8a8bca51) and new in turn, three times each. Every run passed its check of the rows.
"New" has all of this release's changes so far, and not commits alone. A cell lists its runs in order.

## Batches and loads

`bench/sql-writes commits`, at af0475b8, with the script as it is now for all three. It has one psycopg client, 100 tablets and a 1% sample. Figures are rows a second.
The rows are in the order in which they ran. Each kind of batch has 2 s of warm-up and 2 s of timing, and a load is timed until it returns.

| | old | new | PostgreSQL |
| --- | --- | --- | --- |
| batches, all columns | 348; 345; 378 | 3,491; 3,228; 3,236 | 54,761; 50,003; 36,691 |
| counter | 440; 385; 442 | 5,207; 4,719; 4,384 | 49,488; 45,688; 42,062 |
| all columns again | 652; 489; 498 | 7,846; 9,305; 7,211 | 57,428; 31,976; 41,870 |
| `by_key`, all columns | 20,806; 21,098; 22,440 | 18,415; 25,111; 21,094 | |
| counter | 18,539; 16,862; 17,979 | 15,476; 20,025; 16,553 | |
| all columns again | 24,167; 25,223; 24,054 | 20,143; 28,599; 25,730 | |
| `COPY`, first | 42,502; 64,143; 48,474 | 57,390; 74,277; 55,360 | 138,159; 98,836; 114,325 |
| `COPY`, again | 73,797; 73,077; 62,769 | 60,069; 77,416; 67,294 | 141,434; 97,895; 126,693 |
| `import` | 49,526; 49,469; 45,660 | 42,477; 50,465; 40,888 | |
| seconds that the cores waited for the host | 2; 3; 40 | 42; 17; 26 | with old |

The host was busier during the new code's runs, and its rates fall as that wait rises. PostgreSQL's own rates differ by up to 1.8 times. So a ratio near its target is not settled.

No profile was taken. The script gives the CPU of each role, here in microseconds a row, summed over its servers:

| | gateway, old | new | tablets, old | new |
| --- | --- | --- | --- | --- |
| batches, all columns | 1,050 to 1,140 | 199 to 210 | 8,240 to 9,420 | 1,719 to 2,024 |
| counter | 950 to 1,140 | 134 to 192 | 4,590 to 5,600 | 1,105 to 1,307 |
| all columns again | 475 to 800 | 50 to 58 | 2,155 to 5,230 | 316 to 370 |
| `by_key`, all columns again | 19 to 21 | 19 to 25 | 47 to 51 | 41 to 73 |
| `COPY`, again | 16 to 18 | 10 to 12 | 59 to 66 | 55 to 72 |
| `import` | 15 to 19 | 13 to 16 | 53 to 63 | 58 to 75 |

**Batches** reach 0.06 to 0.09 of PostgreSQL's rate at first, 0.10 with counters, and then 0.14 to 0.29, against a target of 0.15. The tablets' CPU for the same work falls fivefold in 8 s, presumably as it is compiled.
So these runs are too short to show the steady rate, and cannot tell a counter's cost from its place in the order.
The last batches take 107 to 139 ms. One in `by_key` takes 35 to 50, and nearly every batch has a sampled row, which adds a lead of at least 40 ms. By that arithmetic one client's ceiling is 11,000 to 13,000 rows a second.
The gap to it is probably the further log entries of a hundred parts with ten rows each.

**`COPY`** reaches 0.42 to 0.79 of PostgreSQL's rate, against 0.5. The old code reached 0.50 to 0.75 when warm. The tablet servers keep only 4.1 to 4.7 cores busy in either, so the machine is not the limit.
A commit answers before its drain, which counts in neither the time nor the CPU. So this flatters the new code: loads back to back would be slower.

**`import`** is 14% slower at the median, with 18% more CPU on the tablets, though its best run is the best of all six. The slow runs are those with the busiest host. The cause is not known.

## Single writes

`bin/minitable bench-writes --dir DIR --rows 200000 --mutations 50000 --singles 50000 --rounds 2 --steady-seconds 6 --warm-up-seconds 25 --sample-cycles 0`, at 22a24f17. Each run has two rounds.
The first old run waited 28 s for the host, and the others under 5.

| | old | new |
| --- | --- | --- |
| 10,000 a second: mutations a CPU-second | 3,294, 2,702; 3,587, 3,499; 3,390, 3,457 | 3,287, 3,023; 3,374, 3,150; 3,423, 3,407 |
| p99, ms | 23.5, 22.5; 16.8, 19.7; 16.4, 19.9 | 19.1, 19.4; 18.1, 17.2; 17.2, 19.3 |
| 32 waiting clients: a second | 12,397, 11,618; 12,085, 11,965; 13,412, 12,328 | 12,011, 11,884; 12,327, 13,050; 12,711, 13,249 |
| a CPU-second | 2,944, 2,355; 2,819, 2,382; 3,273, 2,347 | 2,842, 2,391; 2,840, 2,839; 2,997, 2,776 |
| p99, ms | 6.3, 7.6; 6.9, 8.0; 6.0, 8.6 | 9.0, 7.7; 6.7, 6.8; 6.5, 6.3 |
| batches of 100, for under a second: a CPU-second | 13,230, 14,144; 17,902, 14,262; 15,468, 12,995 | 13,264, 14,423; 14,144, 20,480; 15,193, 9,360 |
| the first load: a CPU-second | 3,150; 4,958; 4,186 | 3,767; 3,757; 4,375 |

Every new median lies in the old range. The steady one is 3% lower, and these runs could hide a loss of about 5%.

## Ages and small commits

`bench/commits --seconds 8 --rounds 1`, at 22a24f17, in milliseconds. No answer showed half a commit.

| beside | sample's rows: age p99 | worst | bounded sum: age p99 | worst | its time, p50 |
| --- | --- | --- | --- | --- | --- |
| no commits | 29; 26; 26 | 36; 31; 30 | 87; 80; 84 | 93; 88; 97 | 36; 33; 37 |
| 100 a second, any rows | 32; 34; 32 | 39; 41; 37 | 117; 94; 110 | 119; 123; 128 | 69; 62; 66 |
| 100 a second, sampled rows | 37; 36; 35 | 70; 61; 60 | 97; 90; 99 | 103; 96; 124 | 71; 68; 69 |
| `COPY` of a million | 111; 185; 126 | 154; 316; 177 | 143; 180; 161 | 172; 345; 675 | 28; 35; 31 |
| `UPDATE` of a million | 104; 104; 101 | 125; 146; 136 | 134; 137; 132 | 155; 183; 178 | 35; 41; 36 |

| commit | p50 | p99 |
| --- | --- | --- |
| one client, four tablets, no sampled row | 15; 16; 14 | 28; 28; 25 |
| with a sampled row | 48; 48; 48 | 55; 53; 50 |
| 100 a second, ten tablets, any rows | 10; 10; 10 | 51; 49; 50 |
| sampled rows | 47; 46; 47 | 71; 58; 62 |

The `COPY` took 10.3, 10.7 and 10.8 s, and the `UPDATE` 13.4, 14.8 and 14.8. The slowest exact read beside them took 6.7, 7.9 and 7.4 s, and 6.8, 6.7 and 6.5. The slowest bounded sum took 1.7 s.

**A sum with bounds misses the target of 10 ms more age.** Beside small commits it takes about 30 ms longer, and its age p99 rises by 10 to 30.
Its bounds come from the tablets, which [wait for their held parts](commits-and-the-frontier.md#still-open). A part that cannot change a tail need not be waited for, so the floor is the calm figure.

## Dashboards

`SIZE=small SAMPLE_CORES=4 STAGES='first verify' CORPUS=bench/seventh-corpus bench/dashboards --rows 500000 --seed 4711`, at 4b9d1581.
Unlike the rest this is one run each, side by side on 16 cores each. It is the cold first minute of a small sample, with 25 writes a second, so it could show only a gross loss.

| | old | new |
| --- | --- | --- |
| answers checked against PostgreSQL; wrong | 33; 0 | 33; 0 |
| missed panels | 0 | 0 |
| age p50; p99 at 1%, ms | 41; 303 | 41; 319 |
| dashboard p50; p99, ms | 53; 3,195 | 52; 3,064 |
| cores of tablets; samples; gateways | 0.50; 0.85; 1.50 | 0.52; 0.84; 1.53 |
| refused as biased | 13.7% | 15.0% |

The further refusals match the stricter rule for distinct counts and totals across sites, which refused 72 panels where the old one refused 33.

## Not measured

- Warm dashboards at a real size.
- Batches on warm JVMs, or from several clients.
- Changes after the commits named.
