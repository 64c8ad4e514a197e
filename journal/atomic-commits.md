# Atomic commits in place of ordered ones

This page has the choice of protocol. [The design notes](../docs/internals/commits.md) describe it as built, and the pages on [parts](commit-parts.md), [the coordinator](commit-coordinator.md),
[the frontier](commits-and-the-frontier.md), [DDL](ddl-in-commits.md) and [the gateway](one-path-for-a-write.md) have their own decisions and figures.

## The problem

In 0.5 a buffered block wrote its tables one after another, in an order that was meant to make a stop halfway harmless. Three loads of 40,000 rows showed that it was not.
With one rival write, 12 of 18 commits left a part, and in the worst all rows were deleted and in no total. With a killed gateway, 11 of 18 did, and one lost 9,436 rows ahead of their copies.

Each mended order had met a new counterexample, for one reason: the same `INSERT` can be a copy, which must go first, or a checkpoint, which must go last. The gateway cannot know which.

## The options

A sample's watermark may pass a time only once every tablet knows all its changes up to it. So an undecided commit threatens the age of every answer on its tables.

| option | what it does to ages | |
| --- | --- | --- |
| Two-phase commit, with the frontier held from the prepare to the outcome | A large commit holds it for its whole load. In a simulation of 100 small commits a second, it added 23 ms at the median and 46 at p99. | lost |
| The frontier pushes open commits to later times | Each rise takes a round trip to every open commit's home. Systems that do so aim at seconds. | lost |
| One decision, which each tablet applies at its own time | None, but readers see halves. | lost |
| **Stage with no promise of a time, then hold one a little in the future** | None while the outcome comes within the lead. In the same simulation, nothing at p99 with a lead of 60 ms. | chosen |

## Where the first design was simplified

| first design | as built | why |
| --- | --- | --- |
| The home commits only before a deadline of 30 ms. Its closed time is the proof of an abort. | The first decision in the home's log stands, and a part that has waited too long proposes an abort. | The coordinator needs no clock, which Java clients lack. A part without sampled rows can wait a second where one with them waits milliseconds. A cancel is always safe. It costs a log entry for each abort. |
| The coordinator names the time. | Each tablet does, with a lead only if its part has sampled rows. | Only the tablet knows what it captures. At 1%, most small commits then wait for nothing. |
| Staging happens at most once, by the retry records. | Staging is idempotent. | It needs none of the client's ordered queues, whose merging and dividing is the hardest code there. |
| Reads lay committed rows over the stored ones until they are drained. | Reads wait for the drain. | Gets, scans, pins, sweeps, tails, backfills and backups would each have needed the overlay. The price is that an exact query waits for a large commit's drain. |

**Idempotent staging was wrong as first written,** in two ways that reading found before the model ran, and that the model then confirmed:

- A mutation whose condition had failed left no trace. A late copy of its request could then succeed, and be committed although the coordinator had reported it as skipped. Now a key is locked whether or not its condition holds.
  That also means that a row which is computed again cannot miss twice, so a large `UPDATE` cannot starve.
- The same held for a commit of one request. One that fails now logs its abort.

## The model

[`commit-model.py`](commit-model.py) runs the protocol through seeded interleavings of six keys, with lost, late and repeated messages, dead coordinators, splits, merges, a stopped clock, and a rate that comes and goes.
It compares every sample read, query and get with history. 20,000 seeds pass, with 80,685 commits, 148,953 holds without a lead, and 48,648 rates that were added during a hold.
Taking out any one of its 26 rules fails a seed. The rarest need seed 2,469 (a held part takes no more rows) and seed 5,477 (a committed part ignores a late abort).

A rate that is added during a commit has two sufficient rules. Either the tablet classes its parts' keys anew, so that its settled time may dip below what the old rates have sent, or the new rate begins only after those parts have ended.
The model has the second, and the tablets the first, which passed 3,000 seeds of an earlier version of the model. It matters from the stage on, and not only from the hold.

It takes Raft as given, and leaves out DDL, forces and changes that are sent ahead. [The simulator](../docs/internals/simulator.md) runs the real code.
