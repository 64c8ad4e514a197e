# What a panel costs the gateway

## The problem

A gateway spent 10 to 20 ms of CPU on a panel, and must carry 500 a second. A harness that only parses, binds and plans the 100
panels of `bench/corpus`, on a warm JVM, showed that this was not where the time went:

| µs a panel | parse | bind | estimates and digits | plan | last rewrites | all |
| --- | --- | --- | --- | --- | --- | --- |
| 0101eec | 46 | 182 | 272 | 221 | 41 | 762 |
| with typed fragments, and tree walks that copy no unchanged list | 32 | 118 | 160 | 87 | 20 | 417 |

The first row ran under the profiler, and both on a busy machine, so the gain is overstated, and the two changes were not timed
apart. Copying lists through streams was a fifth of the first profile.

The rest was the final step. The Java path of 162becc (`DirectQuery`) took 40 of the 100 panels. A key of type `numeric`, which every
Grafana time bucket has, or a ratio was enough to send a panel to DuckDB: a table to make, rows to load, a statement to plan.

## One evaluator, which may give up

`io.minitable.sql.evaluate` compiles a final query to closures over rows. Three choices keep it small.

- **It raises no error and decides no hard case.** An overflow, a NaN in arithmetic, a join that outgrows its input or an unknown
  function ends the run, and DuckDB runs the query again on the same reads. So each error still has one source. A branch of a `CASE`
  that it cannot compute counts only if a row takes it.
- **The planner's formulas are not written twice.** The old path matched some templates by their text, and had a Java twin of
  each. Now a template is parsed once by Minitable's own parser, and its plain operators are evaluated. Probes, quantiles and
  bounds came with no code of their own. Only the project's templates are read this way, never a user's text.
- **Memory is reserved.** A run holds its reads up to three million values, from a quarter of the heap. Past that DuckDB takes over,
  since it can spill.

It compiled 87 of the 100 panels on its first day. Of the other 13, nine were joins, lists and moments that were still to be pushed down
to the shards. `to_char` and `generate_series` stay in DuckDB.

`EvaluatorTest` compares it with DuckDB on seeded random queries (500 of them at first, each planned and unplanned; set
`evaluator.queries`), and `SameAsPostgresTest` compares whichever path answers with PostgreSQL. One guess was wrong: that a value
has its column's type. At a rate such as 30% a scaled count stays a double until the last cast, though it is declared `bigint`.

## Options that lost

| option | why not |
| --- | --- |
| A twin for each template (162becc) | Every new formula of the planner silently fell back to DuckDB. |
| Keeping plans, keyed by the statement without its literals | Not built. It could save 0.4 ms at most. A literal decides types, key ranges, which aggregates are equal and the caps on distinct counts, so each of those would need a guard. |
| Sharing a watermark among queries for a few milliseconds | Not built. Watermarks must never go back across connections, so a read may share only a request that is sent after it began, as it already does. |

## Measured

Six connections sent the 82 kinds of panel that have no join, in the corpus's mix, to a 1% sample of 200,000 rows. The figure is
the CPU of the gateway and its worker without the JVM's compiler threads, on a machine with a load average of 40 to 80. After only
a few thousand panels the JVM was still compiling.

| | ms a panel |
| --- | --- |
| the evaluator (594e79a, on shards without the scan executor) | 2.6 |
| and no thread for each shard, and no polling by idle sessions (df1dbd8) | 2.0 to 2.1 |

So the target of 1 ms is not shown. Three kinds still went to DuckDB, at 14 to 29 ms each, which is about 0.6 ms of the average. The
rest is spread thinly over planning and the threads that carry messages. The same run on 0101eec gave 20 to 22 ms, but that count
wrongly included compiler threads that had ended, so it is too high.

Each idle session used to wake ten times a second to see whether it had been terminated. That was found by reading the code, and
six connections cannot show what it gains. The merge of hundreds of thousands of groups was not timed against DuckDB's, so the limit of
three million values is a guess.
