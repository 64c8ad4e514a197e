# Noticing that the source has gone back in time

## The problem

Segments were "true whoever sends them". That holds while a key has one history, and nothing checked it. With all three tablet
servers put back to a copy of 5,000 rows, after 1,000 more had been added and some deleted, the sample kept the lost writes and
called itself fresh, with every node healthy. The restored leader probed with an empty segment at its own time, was told the
replica's frontier, and went on from there: the change log had "no changes" in the span that it had never lived through.

## Options

None of the losers was built. They fell to cases worked out on paper.

| option | why not |
| --- | --- |
| Refuse a sender whose timestamp is below the frontier | The first tick after a restart takes the tablet to the present, before it sends anything. And a deposed leader is below the frontier too. |
| Compare Raft terms and indexes | A restored group counts through the same numbers again. A split's child starts from zero. |
| A running hash of all changes, in each segment | It notices everything, but a catch-up starts at any timestamp, so every change record would need the hash, and every row would pay. |
| A name that changes only at a force | A restore is no command. Nobody is there to change the name. |
| Leave it to the audits | They find the rows within about an hour, and their repair deletes the last copy of the lost writes. |
| Ask the leader "do you have this point?" behind a read barrier | It works, with one list on the tablet only. But it costs a round trip to a quorum after each election, and the controllers would need a second mechanism. |
| **A random branch for each leader, and a list of the last 64** | Chosen. It is the idea of PostgreSQL's timelines, begun at every election and not only at a recovery. |

The witness keeps four branches, and the comparison is symmetric. That is what tells a deposed leader (its branch is in the
witness's list, and ends early enough) from a restored one (its branch is in nobody's list) without asking anyone.

## What it costs

An entry has a branch id of 8 bytes, and a live segment one branch and a timestamp, about 33 bytes. A row has nothing. A replica
does one more lookup for each band of a segment, and one small synced file before each fold or batch of snapshots. The
controllers commit one command a second for each tablet server that has had writes, and at most 100 a second in all.

## Choices, and first drafts that were wrong

- **The witness is not the coverage.** The first sketch kept a branch beside each floor and frontier, which the store would have had
  to commit with its rows. One map for the replica, saved *before* floors rise, is enough: all that the store holds leads to it. The
  price is a rebuild when the source goes back to between the floor and the witness, and that loss should be reported anyway.
- **A crash of the sample servers forgets the last half minute**, since the record is saved with folds. Their rows are then right for the
  new history, but nobody would be told. So the controllers witness every table, not only those without samples.
- **A branch for each process is not enough.** Machines restored with their memory keep their leader, and its random generator. So a
  jump of the clock begins a branch, and a branch is its id *and* its start.
- **Setting the files aside at once would keep the wrong rows.** The last two minutes are only in memory, and they are the lost
  writes. The replica first saves that it is condemned, then folds everything, then moves the folder.
- **A hundred tablets fork within seconds.** The first empties the store. The rest are only reported, or each would set another nearly empty
  store aside.
- **"Keep the newest copies" is the wrong bound** for lost histories. While two histories compete, it pushes out the one copy that
  matters. So does any other bound by number: all now stay.
- **A tablet that never started is replaced in ordinary faults**, with a new history. The controllers therefore begin to witness keys at their
  first write, and a replica sets old bands aside only if one had been ready.

## Witnesses that were deleted unheard

Three seeds of 120,000 lost writes in silence. The only survivor was a sample server that the restored catalog did not assign, and it
deleted its store with its witness. The simulator had excused every shard that had changed since the copies. Asking instead "does any
replica of this key survive?" led to three more cases, each confirmed by a scripted test that failed:

- A sample that was made after the copies.
- A sample server that returns after some other tablet was forced. It forgot all its lineages, not only the forced tablet's.
- A tablet replica that was moved in after the copies. Tablet servers were no witnesses at all.

| option | verdict |
| --- | --- |
| Set aside every store that loses its shard after a restore | It keeps the rows, and reports nothing. Kept for stores whose assignment is forgotten, since the controllers may be asked before they have heard the tablets. |
| The replica asks the tablets' leaders | The same code as for segments, but deleting a shard then waits for every tablet, and tablet replicas would need a second way. |
| Every node tells all that it has whenever the controllers skip versions | Misses a node that was down then, unless it is also done at each start. |
| **A replica tells the controllers when no leader will speak for it** | Chosen. One rule and one message for both kinds of replica. It costs one command for each replica that moves. |

The controllers now keep all 64 branches, since a witness that returns after four elections could not be judged. They also follow
tablets that nobody has written to, or there would be nothing to compare with.

**The first version kept a destroyed replica's lineage only in memory**, and I took the second until its report for a negligible gap. Seed 11100979
found it within 45,000: three restored former voters committed a second history for 0.3 s, and their leader halted on meeting the first. The
lineage is now stored ahead of the erasure, a snapshot of the rows waits for the verdict, and a Raft leader no longer halts there.
Seed 11121999 was no loss: the last replica of a forgotten table kept its server unhealthy for good.

**The needless report after a forgotten force** was two old replicas that reached the restored controllers first. They elected a leader, whose
empty branch then forked from the successor's. The controllers now note which tablet each lineage came from, and its last write.

**A test that had lost its teeth.** `aLateMessageOfTheLostHistoryDoesNotBringItBack` compared the state before and after releasing the held
messages, but the step before had already healed the network, and so released them. It now takes its baseline first, and fails if the witness's rule for late messages is removed.
