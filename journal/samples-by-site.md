# Keeping samples by site

## The problem

A sample of rows cannot count hosts, and it joins a page to one in a hundred of its links. Both need all the rows of some sites.
Such a sample has to be added to a live table, beside its row samples and at their watermark, and be as exact through every fault.
[Estimates from it](estimates-by-site.md) are a decision of their own.

One number did four jobs. The hash of the key decided membership, chose a row's stratum on the tablet, found a replaced version in a shard, and split a sample into halves.

## Options

These were judged from the code. Only the last was built.

| option | why not |
| --- | --- |
| Fix the hashed prefix at `CREATE TABLE`. | Strata would still serve backfills. But a table could have only one kind of sample, a live table could not gain it, and the smallest stratum would stop being an even sample, which splits rely on. |
| A hidden second table with the site as its first key column. | It needs writes across tablets, and has a watermark of its own. |
| A change log, bands and shards for each sampling. | Each kind would get shards of its own size. But splits, merges, copies, placement and the watermark would all have to handle several sets of shards, and a change that both want would be logged twice. |
| Never cut a shard inside a site. | Estimates could then finish a site on its shard. But one huge site would be one huge shard, and a site that is not a prefix of the key has no range at all. |
| **More bands in the same shards.** | Chosen. |

## The design

A band already had its own feeds, frontiers, floors, backfill, blocks, audit and readiness. So `HashBand` now names what is hashed, and segments, lineages, copies,
splits and merges of shards did not change. What did:

- **Capture** has a threshold and a starting time for each sampling, over one change log. A merge is complete only from when both halves captured each.
- **A sampling carries its expression and the key's types.** The tablet's log alone decides what is captured, whatever catalog a replica has, and renames change nothing.
- **The watermark rule** makes bands ready, and withdraws them, in order within each sampling. So a slow backfill by site holds up no new rate of rows.
- **A block of sites stores two hashes.** The site's filters by rate and splits into halves. The key's finds versions and tells kept rows apart. With the site's alone, a batch of writes to one site would collide in the index of versions.
- **A backfill reads all strata.** A chunk ends after 50,000 rows or 32 MB even if none was sampled, and those bytes are paced. After 32 rows of one unsampled site it seeks past the keys that must have the same value.
  That works for leading key columns and for `split_part` of them. On 100,000 rows in 50 sites, `SiteScanTest` holds it to under 2,000 rows beyond the sampled ones.

## What it costs a write

`minitable bench-writes --by-site --rows 1000000 --mutations 1000000 --singles 20000 --rounds 1 --steady-seconds 3 --warm-up-seconds 5 --rate 5000 --sample-cycles 12`, with the whole cluster and its clients on 8 cores.
The table keeps 1% of its rows throughout, and 1% by `split_part(url, '/', 1)` is dropped and made twelve times. Each run ended with the expected rows and a clean audit.

One hash takes about 30 ns for a whole key, 50 to 70 ns and 80 bytes for a key column, and 190 to 330 ns and 640 bytes for that expression. By the code, the three replicas together asked 13 times for each write.
So each node now remembers 4,096 recent answers.

| | run | throughput of batches lost, with its 95% interval | tablet servers' CPU for a batched write | their allocation for it | backfill |
| --- | --- | --- | --: | --: | --: |
| computed each time | 1 | 8.8 ± 4.0% | 52 µs | 22.5 kB | 0.72 s |
| | 2 | 9.2 ± 6.7% | 47 µs | 22.4 kB | 0.86 s |
| | 4 | 8.2 ± 8.2% | 41 µs | 21.9 kB | 0.64 s |
| remembered | 3 | 4.6 ± 9.7% | 48 µs | 17.0 kB | 0.83 s |

So the second kind cost batches about 9% at first. Remembering saves a quarter of all that tablet servers allocate, but **one run does not show that it saves time**.
Single writes, at 210 to 320 µs each, were not compared with and without. Their p99 was 18 to 27 ms during the backfills, and 7 to 10 ms before them.
A table without such a sample computes no second hash and stores the same bytes.

## What went wrong

- The shard had two copies of the mapping from a hidden variable to a block's column, and only one learned of the key's hash. Behind a join or an `unnest`, kept top lists of any sample then held on to replaced rows.
  `JoinsTest` found it before any release. Those two copies are now one.
- Binding a generated column loaded the time zones, which only one class loader can register. `PlantedBugTest` loads the system anew for each bug, so seeds with sites failed, and every bug seemed caught.
  The test passed, and only its printed reasons showed it. It now fails on a class that cannot be loaded.
- A planted bug in which one sampling's capture vouches for another's escaped the first 100 seeds with sites. `AbsorptionTest` stages that case instead.

## Evidence

One simulated seed in three has samples by site, and 300 new such seeds passed. `SiteFaultsTest` stages a stale put across a split inside a site, a pause of 30 s, a stalled backfill, and a site that outgrows its shard.
On real processes, `FearedFailuresTest` checked 46,130 listed rows of samples by site through the three failures, with no fault.

## Costs that stay

- A row in both kinds of sample is stored twice, and a row of a site has up to 8 more bytes.
- Without runs of keys, or with sites of a few rows, a backfill and each replica's audit read the whole table. At the background pace an audit of 40 billion rows would take days.
- A site may lie in several shards, so a gateway has to merge by site.
- Stored samples rest on an expression giving the same value in every later build. If one changes, only an audit finds it.
