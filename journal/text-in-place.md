# Text, patterns and JSON without the worker

## The problem

Each function was [written once, as DuckDB SQL](derived-columns.md), and ran in another process. On [unseen panels](unseen-panels.md) a new
function of unique text then cost 4 to 17 times the better peer's CPU. There were two causes. A value was decompressed, copied through a pipe and,
for JSON, made into a `String` there. And one wanted row cost a whole page of Zstandard.

## What each change gained

CPU nanoseconds for a wanted row, the worker's included, to derive one expression with an empty cache on one thread. The columns are 384,000
rows of the corpora's synthetic `context`, `body` and `url_key`, and 92,199 comments from the JDK's source as real prose. The four versions ran side
by side on four cores of an AMD EPYC VM that had no other work, three times. A figure is the median of those, and the worst is in brackets for the
last version. Repeats differ by up to a half, so trust only larger ratios. Answers were checked by `InPlaceTest`, not in these runs.

| expression | de489e6b | in place, 596d718a | symbols, 95aeb8a1 | a59ea51f |
| --- | --: | --: | --: | --: |
| `context ->> 'source'` | 1,533 | 168 | 158 | 79 (83) |
| the same, for one row in 50 | 9,748 | 3,712 | 926 | 878 (932) |
| `(context ->> 'position')::int` | 1,659 | 190 | 204 | 80 (83) |
| `context -> 'player' ->> 'codec'` | 1,908 | 166 | 161 | 87 (92) |
| `context @> '{"source": "home"}'` | 2,133 | 180 | 153 | 71 (96) |
| `context::text::jsonb ->> 'source'` | 1,430 | 470 | 444 | 325 (378) |
| `length(body)` | 106 | 108 | 84 | 16 (18) |
| `body LIKE '%http%'` | 88 | 107 | 46 | 45 (53) |
| the same, for one row in 50 | 3,145 | 2,984 | 516 | 503 (542) |
| `lower(body) LIKE '%subtitles%'` | 131 | 119 | 46 | 38 (53) |
| `body ~*` one of three words | 562 | 232 | 47 | 45 (55) |
| `url_key ~ '.*page=[0-9]+.*'` | 382 | 90 | 35 | 34 (38) |
| `split_part(url_key, '.', 1)` | 68 | 82 | 87 | 44 (61) |
| `substring(url_key FROM '/([a-z]+)/')` | 515 | 127 | 164 | 156 (167) |
| `regexp_replace(url_key, '[0-9]+', ':id', 'g')` | 1,345 | 416 | 549 | 485 (615) |
| `lower(trim(url_key))`, whose results are unique | 991 | 238 | 250 | 198 (203) |
| `cardinality(string_to_array(url_key, '/'))` | 325 | 162 | 137 | 148 (174) |
| `prose ILIKE '%database%'` | 274 | 231 | 117 | 109 (116) |
| `lower(body) LIKE`, coded: 1.5 million rows, 664,350 entries | 126 | 92 | 94 | 87 (111) |

The last column has several changes, which mostly touch different rows: paths and splits found on codes, stored lengths, JSON strings checked a word
at a time, no hashing of unique results, and fewer branches in building a column.

Symbols have a price:

| column | bytes a row: raw | Zstandard | symbols | ns to encode, best of 25: Zstandard | symbols |
| --- | --: | --: | --: | --: | --: |
| `context` | 100 | 13 | 23 | 156 | 354 |
| `body` | 84 | 11 | 22 | 144 | 300 |
| `url_key` | 48 | 11 | 18 | 122 | 254 |
| prose | 138 | 63 | 77 | 481 | 999 |

A shard of 20 million rows has 1,000 changes a second, and compaction copies under seven rows for each. So a column of prose adds under 0.4% of a
core (calculated). Zstandard keeps the values of over 1 kB. That limit was chosen, not measured.

On a cluster with `bench/third-corpus` at 4 million rows, the shards' milliseconds for a first ask were as follows. These are single runs with
different literals, and the later one, of a1ca2832, had a load average of about 90. They show only the order of magnitude.

| panel | de489e6b | a1ca2832 | better peer, beside the first |
| --- | --: | --: | --: |
| `discovery_sources` | 3,006 | 51 | 180 |
| `search_cloud` | 287 | 20 | 56 |
| `complaints_daily` | 994 | 309 | 295 |
| `review_length` | 3,760 | 1,130 | 318 |
| `mentions` | 646 | 839 | 295 |

The first two gained more than the kernels did, so their later windows must have been shorter. **The last three miss the target of half the peer.**
They search `body`, which repeats enough to be coded, in a dictionary of raw bytes. Such a dictionary cost 260 ns an entry. Finding the missing
entries was a seventh of that, and has been mended; the cluster was not measured again. The profile now has 19% in the search for a word, 13% in
looking rows up, and 9% in fetching entries.

## Decisions

**A term may decline a row.** The reason for one implementation was that two would drift. The Java one therefore has no errors and no odd
spellings: it gives the plain answer, or hands the row to DuckDB. The same exit bounds its time and memory, so it can run outside the capped process.
Gateways use the same terms through an adapter.

**Rows, not vectors.** A text costs tens of nanoseconds to fetch, beside which a virtual call is little. A row at a time makes `CASE` lazy for
nothing, lets a substring be a range, and needs one buffer for each term. Vectors were not built.

**Lucene determinizes, over characters.** It has a limit on that work. The table over bytes is made from its automaton, and a character's state is
entered at the first byte that decides it, so most patterns get no extra states. Changes of case move into the pattern's sets.

**A backtracker with a budget, for extraction.** `LongestMatch` already refuses the patterns on which first and longest match differ, so a
backtracker gives PostgreSQL's answer. It gets 32 steps a byte, and then RE2 takes the row. RE2/J was not tried: it simulates an NFA, which we
expected to be slower than the pipe.

**Paths are marked on codes, not computed there.** An automaton marks the codes of the value. Rows with the same codes, met in the same state, have
the same result, so only the first is decoded and parsed. The meaning of `->>` is still written once. A path whose values do not repeat gives that up after 4,096 misses.

**Steps over codes are learnt as rows need them.** A full table for a path's 60 states is 30,000 entries in each block, most of them never used.

**Parts are columns.** `upper(doc ->> 'os')` first derives `doc ->> 'os'`, which other expressions, filters and windows then find cached. Only wanted
rows are computed, since a symbol-coded row no longer costs its page.

## The roofline

A search takes one dependent load for each code, of which `body` has 20 a row. With four walks side by side that was 28% of the profile of
95aeb8a1. Copying and checking the codes is a tenth. The rest is spread thinly over the work for each row: a call of the term, a test for NULL, a `long`
of outcome and its copy into a column. The prototype, at 10 to 21 ns, wrote a bitmap straight from the states and checked nothing. A path adds 20% for finding its codes among the states. Scattered rows spend a
quarter of their time in checking a kilobyte for 20 bytes.

## Wrong guesses

- That symbols decode at memory speed. They take about 2.5 ns a code, which on these texts is no faster than Zstandard. Functions that decode every row
  gained nothing from them, and extraction lost a little. The gain is in not decoding, and in scattered rows.
- That any general kernel would beat the old special cases. Before symbols, `LIKE` and `split_part` were a fifth slower than the code that they
  replaced, which searched whole pages. Blocks that earlier releases wrote, and long values, still pay that.
- That a star over an empty set matches the empty text in Lucene. It matches nothing. Random patterns found this with `upper(url) ~ '(\d$|^é*)\s'`.

## Not done

Joins were not changed. After numerics moved into the executor, the run above had `studio_royalties` at 30 ms against the peer's 177, and
`completion_by_genre` at 149 against 28. That was not profiled. A side is still indexed anew whenever any of its rows has changed.
