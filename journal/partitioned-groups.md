# Groups that do not fit in memory

## The problem

A top list of a nearly unique key filled the memory of all queries, started again with the reserve, and then ran in DuckDB: 3,600 ns a row at every repeat, with
collector pauses of 100 to 195 ms. Prototypes took 17 to 56 ns, for counts of one fixed-width key.

## What was built

A scan gives up once its groups pass three quarters of the queries' memory, or sooner if the share of repeated keys shows that they will. That is remembered for an hour.
Keys and arguments then go to 256 partitions of a temporary file, and the ordinary code groups each.

| option | why not, or why |
| --- | --- |
| Hashed counters as bounds | They serve only counts, and only when groups stand out. Not built for the first scan. |
| A pass over the blocks for each partition | It writes nothing, but reads unique text once for each. Not built. |
| Partitions in native memory | 20 million texts take a gigabyte, which needs another limit and a failure beyond it. Not built. |
| **A file without a name** | The system keeps it in memory while it can. Chunks have checksums, as blocks do. |

A top list writes only its ranking aggregate, and a second pass computes the others for 16 times the wanted groups. Those are kept. Hashed counters then bound what
changes can have added to any other group, so a list by a count or a sum is refreshed until one may have caught up. A round that names groups becomes a filter.

## Figures

The first 400 groups, by [the kernels' method](vector-kernels.md#figures), in one young JVM each with 300 MB for queries. The rows are three copies of 2 million, so there are under 2 million groups.

| key | before, ns a row | after: first run; second | a repeat after, ms |
| --- | --: | --- | --: |
| a time, by count, with `max(title)` | 419 | 451; 171 | 13 |
| a uuid, by a sum | 312 | 607; 391 | 30 |

At this size the old code still fitted in memory, so a first scan gains nothing sure, and the uuid loses. The gains are the repeat and the bound. The old path through DuckDB was not timed again.

22 million rows, from unnesting 2 million nearly unique times elevenfold, were ranked with 100 MB for queries and a heap of 512 MB. At most 59 MB stayed after a collection.

**A wrong guess:** that grouping would be the cost. In the first version 37% went into copying each partition's 6,400 first groups, nearly all tied.
The bar now passes from one partition to the next, and ties are turned away.

## What is left

The prototypes' figures are not reached. Before that change, the profile gave grouping 45% (half of it numbering strings), writing 11%, and the rest to choosing and the second pass.
Each partition grows its table from 16 slots, and a string is copied three times on its way.

When no group stands out, the gateway's rounds prove nothing and fetch every group. A shard streams them within its memory, but only an exchange by hash would make that quick.
