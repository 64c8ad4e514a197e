# A checker that checks every dashboard answer

## The problem

Row listings are easy to check, but they are not what analysts run. If only listings are checked, a wrong scale factor,
a bad merge of shards or a cached aggregate that drifts would pass. A five-minute run of the slice has 15,000 answers,
a third of them over 4 million rows.

## Options

- **Check a few answers against a listing at the same watermark.** That compares the system with itself, and misses
  anything that both paths share.
- **Keep aggregates up to date while replaying the writes.** Fast, but it is the same idea as the servers' refresh from
  the changes, so it could share their mistakes. Each panel also has its own filter, and one in ten is new.
- **Work each answer out afresh.** All versions of all rows become columns in hash order, with the watermarks between
  which each is visible. A sample is then a prefix, and an answer is one dumb loop. Chosen.

## Ages without a trusted clock

The first idea was to compare the watermark with the checker's own date. That fails exactly when it matters, in a test
that sets dates wrong. Instead the history proves a lower bound: if a write was acknowledged at client time t and a read
that began at t + d lacks it, the read is at least d old. With thousands of recorded writes a second this bound is within
a few milliseconds of the truth.

The same trouble arises in measuring answer age across machines. `AnswerAges` uses the servers' own upper bounds to
place the cluster's clock, which errs toward older.

## Writes of unknown outcome

A search over all orders, as Knossos or Porcupine do, is not needed: commit timestamps give the order, and the check only
has to prove that it agrees with real time. An unknown write has no timestamp, though. A put is settled as soon as any
read shows its unique version. An unknown delete can never be settled, so that key may be absent from then on. To keep
this rare, the workload's client retries for two minutes.

## Sixty generators that share no disk

At 2 million mutations a second, the writes to a 1% sample alone are 20,000 a second. The checker could be split, but each
piece needed all the files. Pages also belonged to parts by their number, so any range of keys had writes of every part.

Parts now own ranges of keys, so everything that a part reads, except panels, depends only on its own writes. Drawing a
page from a range by rejection would cost 60 tries. Instead the hosts are laid along a line in key order, and a position gives
the host and the first words of the path, so that even the largest host, with 6% of all pages, can be cut between parts.
Split keys became exact as a side effect, and every part verifies the same amount. Before, there were fewer ranges than readers.

For panels, each part could work out its share of every answer, to be added up. But a median does not add up, and 15,000
answers from 60 parts are larger than the writes. So panels are checked in one place from excerpts, of as large a sample as
can be carried there.

A profile of a generator at 20,000 writes a second was flat: 69% of the samples on the client's thread and 26% in making rows,
with no method of ours that stood out. It used to wake for each write, and now wakes at most every 0.5 ms.

## Rules that could not fire

Reading the judges for what they would let through found three holes.

- `--max-write-seconds` looked only at applied writes, so a write that stalled until the client gave up passed it.
- A ranking with more groups than its `LIMIT` passed, since each group's value was right.
- `PromisesTest` ran its check of ages on the truncated table too, but never told it of an acknowledged write.

The report also worked out the rate of writes in two ways. `--compare` divided by one second too few when `--from` and
`--until` had picked whole seconds. Both now leave out the first and the last second.
