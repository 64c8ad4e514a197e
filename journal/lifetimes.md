# Every kept result has a lifetime

## The problem

[Digests](digests.md) prove that a difference starts from the rows that a result was made of. They say nothing about the result itself. A bit that flips during one scan or merge, in kept groups, or in a
dictionary after it was hashed stayed in a panel for as long as anyone refreshed it. The hour's limit that digests replaced had covered only the gateway's copy, which was then filled from a replica's kept groups of any age.

## Options

Only the last was built. The shares are by arithmetic, for 3,000 panels a minute in about 2,000 shapes.

| option | why not, or why |
| --- | --- |
| Drop each result after an hour | One panel in a hundred would scan, which is the p99. And errors pass from a replica to a gateway to a side, so the bound would be three hours. |
| Epochs by watermark: no difference crosses an epoch's end | One scan serves all the gateways, and the bound is exact. But it is on the panel's path, and a result at a fixed `read_at` never ends. |
| An answer says how long it may be kept | Twenty shards' lives end at twenty times, and each would have all of them send everything. |
| One shard's part at a time | Signed totals and counted values have no part for each shard. |
| **Each layer has a short life, and builds a successor in the background** | No message changes. The limits are 25, 25 and 10 minutes, which add up to the hour. |

A result is renewed after 10 to 20 minutes, at random, so those of one restart do not come due together. The successor is built without the result's lock and swapped in.
A gateway's renewal may have shards scan. At first it might not, and a replica that had lost its groups would have declined it.
If no renewal has succeeded five minutes later, the next query builds it. A side is simply read again, since all panels share it, and the same content gets the same name.
A final step's dataflow is keyed by the lineages of its inputs, and so ends with them.

## Tests

`StandingResultsTest` flips bits of a block's bitmap after it was digested, for one scan, under five forms of result. It asserts that the answer is then wrong, and right after both lifetimes.
With renewals, no query in those 50 minutes scans or gets a whole answer. `OverlappingReadsTest` does the like for a side. All eleven cases failed with the lifetimes switched off.
No test runs the background rounds of real nodes for that long.

## What it costs and leaves

Each result in use costs a scan about every 15 minutes. At 700 shapes of the largest sample and 150 ms each, that is a tenth of a core. It was not measured, since no benchmark runs so long.
Two things stay on a panel's path: reading a side again, and building a final step's dataflow again after its groups or its side were renewed.

What a replica caches beside its blocks has no lifetime: computed columns, look-up tables and indexes of times. A fault there makes fresh scans wrong too, until the entry is evicted, and no audit reads it. That was so in 0.5.0. In 0.7 they [have one](bugs/derived-values-keep-a-flipped-bit.md), and results' are shorter.
