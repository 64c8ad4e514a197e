# The shard's side of the tail

## The problem

At full size the dashboard p99 was 4.7 s, and 25 s after a restart. We believed that the cause was merging large group tables on one thread, and
meant to partition them by hash. The profile said otherwise, and that was never built.

## How it was measured

One virtual machine of 8 cores ran the whole cluster. Its one sample server held 20 million rows of each table of `bench/corpus`, and 5 million of
`bench/second-corpus`, in two shards each. All 140 panels were asked one at a time on the 100% sample: first, with other filters, and again a minute
later. Figures are the sample server's CPU in ms, without its compiler threads. **Each is one run**, the gateway's plans changed meanwhile, and the same
panel varied by 30% between runs, so only large ratios mean much. Most steps were timed together, and a row names the change that the profile credits.
No peer was timed here.

| geometric mean of 140 panels | first | other filters | repeated |
| --- | --: | --: | --: |
| before | 109 | 104 | 46 |
| eviction by worth, kernels, texts in place, wide numerics | 88 | 35 | 9.5 |
| the rest, up to smaller inlining | 78 | 37 | 11.7 |

The tables were at rest for the first two rows, and had been churned before the third. Many panels have no filter, so "other filters" gains by reuse too.

| change | panel | before | after |
| --- | --- | --: | --: |
| Evict kept groups by CPU spared for each byte | `cms_bar`, repeated | 530 | 5 |
| Wide numerics stored as integers | `trial_balance`, first and with other filters | 929, 2,191 | 96, 236 |
| `split_part` in place | `tld_treemap`, first | 5,545 | 2,772 |
| `strpos(…) > 0` reaches the search in place | `url_parameter_share`, first | 12,226 | 3,584 |
| A lane's filter tests values where they lie | `training_set_funnel` | 482 | 234 |
| Keys of one column share an index | `word_count_tiers`, first | 1,121 | 347 |
| Close values are counted in arrays | `customer_leaderboard`, other filters | 2,112 | 258 |
| Pages of 16 kB instead of up to 128 | `oversized_documents_list`, repeated | 402 | 183 |

Not timed by themselves: 128-bit sums, the sorted index of times, sorted `IN` lists in a shape, dividing the threads among scans, remaking only the groups that
lost an extreme, admission by rows to scan, and `length` in place.

With 300 analysts and churn on the same machine, the sample server's CPU fell from 216 to 166 s in the first minute and from 96 to 77 s in the second, between
73e3e679 and a0dfd609. The second minute's dashboard p99 fell from 1.8 to 1.1 s. The first minute's stayed near 35 s: the gateways, tablet servers and load
filled the same 8 cores, so that figure says little about a server of its own.

## Wrong guesses

**The cache of kept groups was mostly missing.** Caffeine admits by frequency and ignores what an entry weighs or saves. Once a few value sets of 100 MB had filled
it, a new entry of 2 kB lost to them, and most repeats scanned. Nothing showed this at a fifth of the size.

**Three fast paths were never reached.** A condition on a batch compared its rows with the whole block's, and so always looked sparse. The compiler split `strpos(…) > 0`
before the search could see it. And a later round named its leaders in order of rank, so its shape changed whenever two swapped places. The tests passed, since the slow paths are right.

**Reading through arrays did not make plain scans faster.** Copying a batch's bytes out of the mapped file first, listing rows eight at a time, striped counts and the index of times for
first scans were made together, and `mime_table` stayed near 10 ns a row. Each scalar pass costs about 1 ns on this machine with all cores busy, and the profile is flat. The next step is fewer passes, or the Vector API.
Transparent huge pages showed no gain either.

**Lazy keys made `HAVING key IN (…)` fetch every group's string**, 12% of the steady profile, until it tested their numbers.

## Cold code

Eight threads in code that still counts its branches slow each other many times: `cms_bar` took 5,192 ms at first sight and 712 later.

| option | CPU of 20 panels after a start, ms: first pass; second | the compiler's CPU, s |
| --- | --- | --: |
| rehearsal only, two runs | 18,917 and 24,592; 6,969 and 9,034 | 15, 16 |
| and `InlineSmallCode=800`, `FreqInlineSize=120`, two runs (chosen) | 17,075 and 13,236; 6,467 and 6,630 | 8, 8 |
| no uncommon traps | 15,545; 7,499 | 10 |
| both | 13,855; 7,982 | 8 |
| smaller inlining, and blocking compilation | 15,024; 7,512 | 9 |

The rehearsal was not timed against none. What argued for it: 1,000 panels after a start took 156 s of CPU, and 114 s if other tables' panels had run first. It takes about 4 s of one core.
The JDK's cache of compiled profiles needs a training run for each build, and was not tried.

## What is left

- Distinct counts in many groups send every pair again at each repeat. Sending a dictionary's wide codes once, and then bitmaps, would cut that more than tenfold.
- Unique text costs about 115 ns a row to search, of which Zstandard takes up to 80 (620 MB/s on addresses; its fast level gave 790 for 30% more disk). LZ4 or FSST would be the next step.
- JSON that is unique in each row goes to the worker whole.
- A `CASE` branch without a kernel is derived for all of a block's rows, not only those that take it. So comparing a quotient of numerics, which is exact near a tie, is slow.
- A join or a look-up still makes four or five passes over its rows, about 10 ns in all.
