# The promises and tests that are weaker than 0.4.0's

A reviewer (a model) who wrote none of them compared the manual and the tests of 47cfcb9a with those of b92c777d, by reading.

## Promises

No promise is gone. *Proved*, *traded* and *open* mean what they do [for the second release](weaker-promises.md).

| 0.4.0 | now | journal | verdict |
| --- | --- | --- | --- |
| A sample answer has exactly the writes with `_commit_ts <= watermark`. | Not for a reload's rows until its `COMMIT` returns, nor ever if that fails after the swap. | [It names a fix that was not built.](bugs/reload-stops-halfway.md) | **Open,** and new. In exchange, a failed reload keeps the old rows. |
| A block's tables are written one after another, and a checkpoint never passed its deletes. | One that passes for a copy goes first, and so can one after 2,000 steps. Some blocks are refused. | [A move and a checkpoint are the same bytes.](bugs/checkpoint-overtook-its-block.md) | Proved for the first. The second is **open,** and new. |
| Under `auto` every answer has a watermark, or fails. | An exact one has none while the samples are stuck, and another connection's later read can be older. | [Only a refusal keeps the order.](bugs/auto-failed-while-samples-were-stuck.md) | Traded: 0.4.0 kept it by refusing. |
| `auto` answers 52 of 100 questions usefully on a million pages. | 27. A repeated panel takes [three times as long](cost-of-the-fixes.md#after-the-fourth-release), and an answer that outgrows memory is not judged. | [Most refused intervals are truly too wide](bugs/auto-answers-no-running-total.md), but [not all](bugs/unsampled-row-repeats-an-element.md). | Traded, and open in part. |
| Nothing was said of absent groups under `auto`. | A breakdown can lack one, and a top list by a mean needs a floor. | [Two tables have the same sample.](bugs/auto-ignored-absent-groups.md) | Proved. |
| Totals over sites, and distinct counts whose bounds are within 16 times, are given. | 51 of 100 skewed totals are, and fewer counts. | [Totals](bugs/fixed-rates-passed-far-off-figures.md), [counts](bugs/distinct-count-far-too-low.md). | Traded. Some that pass are still far off. |
| A query waits at most 15 s for outliers. | Up to 180 s, if `max_staleness` allows. | [Bounds were NULL instead.](bugs/bounds-lost-their-tail-at-a-split.md) | Traded. |
| Without controllers, a tablet's majority takes writes. | Of four or more tablet servers, each must also reach most, or five. | [Cut-off replicas lost writes.](bugs/12-old-replicas-answer-after-a-force.md) | Traded. |
| A force waits only for gateways. | For silent Java clients too. | [The dead and the cut-off look alike.](bugs/12-old-replicas-answer-after-a-force.md) | Proved. |
| Expiry catches up by itself after a stop. | It waits for `accept_date`. | [A stop looks like a leap.](bugs/leap-of-all-dates-expires-rows.md) | Proved. |
| Everything works during an upgrade. | Some generated columns cannot be added, and a `DELETE` can stop at a lost answer. | [Nodes of 0.4 heed no new field.](bugs/fixes-wait-for-finish-upgrade.md) | Proved. |
| Any node can go back until `finish_upgrade`. | A view that a new gateway made can fail on 0.4. | [No fix was built.](bugs/new-definitions-bar-the-way-back.md) | **Open,** and new. |
| `ADD COLUMN`, backups and statements that span DDL succeed. | They fail in more cases, and more SQL and files are refused. | The [changelog](../CHANGELOG.md) lists them. | Traded for wrong answers or lost data. |

These are weaker only in words, since 0.4.0 behaved no better:

| the manual now admits | is it shown that no fix exists? |
| --- | --- |
| Ages are short if all clocks stand still. | [Asserted](bugs/pages-that-disagreed.md) without an argument. It is plausible, as no node can observe such a pause. |
| `DROP COLUMN` can leave a table without writes until the controllers return. | No. [The page](bugs/fence-outlives-the-controllers.md) names a fix that was not built. |
| `read_at`, `'mark'`, snapshots and backups have exceptions, and two damaged logs block a tablet. | No. They were [copied from other pages](bugs/pages-that-disagreed.md). |
| A lossy link delays writes by seconds. | No. |
| Restored controllers forget a schedule's latest backups, which then never expire. | No. |
| A crowded tail's intervals hold 92% of the time, where the aim is 93%. | [No.](bugs/crowded-tail-hid-outliers.md) They held as little as 63%. |
| Behind PgBouncer, a first `max_staleness` reaches JDBC clients. | [Yes](bugs/pooler-passes-on-two-settings.md): the bytes are the same. |

## Tests

| test | weaker than at 47cfcb9a? | did a right fix need it? |
| --- | --- | --- |
| `BadMachineTest` | Yes: its slow disk need not raise an age first. It gained a second delay, and demands that the leaders leave. | The old demand holds only by chance. Put back, it passed at 400 ms and failed at 800, so it stays out. |
| `KnownMisses` | Yes: 77 more cells may be too cautious. None may be too narrow, and a needless excuse fails. | Yes, for [low bounds that missed](bugs/low-bound-trusted-one-large-row.md). |
| `CoverageThroughSqlTest` | In one cell, which may hold always. It no longer asks again, which is stricter. | Yes, the same fix. |
| `EstimateCheck` | It excuses a NULL at eight times. It is stricter about other NULLs, and about overcounts. | Yes, it follows the [new rule](bugs/distinct-count-far-too-low.md). |
| `AutomaticRateTest` | Slightly: most reads may take an hour, not 10 s, and a list of the first five groups now takes ten. One answer that was too rough must be refused. | The queries follow the new rules. The hour only keeps the machine's speed out. |
| `KeptMemoryTest` | Barely: the same limits, within 30 s. | The old test [had a race](bugs/kept-memory-counted-a-returning-helper.md). |
| `SuspectQueryTest` | Barely: it stages its scene again after a counted hedge, and passes only on a suspect. | The old test [had a race](bugs/suspect-query-test-raced-a-hedge.md). |
| `MainJobTest` | Slightly: seven analysts meet the counts that three had to. | The old test [waited for luck](bugs/main-job-test-waited-for-luck.md). |
| `RestoreTest` | It differs: the killed gateway returns only after the job is done, so its return amid the job is no longer tried there. | Not shown. |
| `RateChoiceTest` | Gone with its class. | Yes: errors are [no longer predicted](bugs/auto-lent-precision.md). |
| `TwoClocksTest` | No. Only its new scene may halt a controller. In the old one a halt still fails the run. | |
| `released-numbers.txt` | No. By a script's comparison it has every message and number that it had, and more. | |

`AgreementTest`, `PgDumpTest`, `AbsentFiguresTest`, `AutomaticAccuracyTest` and `EvolvingSinkTest` did not exist at 47cfcb9a. Against their own first forms:

- `AgreementTest` needs no majority, since silent servers' last disks are now checked. That check needs `finish_upgrade`.
- The floors in `AbsentFiguresTest` and `AutomaticAccuracyTest` follow from the rule on absent groups. The former also demands that a query without one reads the source.
- `PgDumpTest` asserts a refusal, and shows no fix. `EvolvingSinkTest` now tests that the sink's statements work.

The other changed tests follow mended behaviour, or are stricter. No old strictness could be put back without making a test depend on chance or speed.
