# Damage is not absence, and neither is restored memory

## The problem

Recovery ended the shared log at its first bad record, and let the replica pass for an old copy. The rule for old copies assumes
that only one disk forgets. One flipped bit in each of three logs, at three different entries, lost 101 of 301 acknowledged rows
with every node healthy. After a clean stop the same damage blocked a table whose stores held every row.

## Options

| option | verdict |
| --- | --- |
| Cut the log as before, and store a mark so that its report does not count. | Safe, but three such logs block although every entry has two good copies. |
| Correct single bits from the checksum. | It would pass the script, and do nothing for a bad sector. |
| **Keep the records after a hole, as fragments, and fetch the hole.** | 301 of 301 rows after the same flips. |

A fragment is an append that was read from the disk: it continues any log that has the entry before it. So a record now gives the
previous entry's term when that differs, and repair needs no argument beyond Raft's log matching. The log proper never has a
gap, and nothing above it changed. The hole stays in its file until trimming, which makes the mark durable through a crash during recovery.

## A hole belongs to no group

The log is shared, and a bad record does not say whose it was. A group with no record after the hole may have lost its end.

| option | verdict |
| --- | --- |
| Each write lists the groups of the one before. | It costs every write, and one bad sector takes several writes with their lists. |
| **Replicas store their state again, 64 a second, with the log's end.** | Bounded whatever the number of groups. Only a hole in the last round leaves doubt. |

## What we got wrong

- **A damaged replica gave up what it lacked once both peers were sound.** A directed test put an old copy beside it, and the group
  diverged. The replica had known better: its fragments carried a commit index. It now never gives up an entry known to be committed.
- **Fetching only from whole logs.** 5 of 150 seeds with damage on all disks blocked. One replica had skipped its flushed holes, and so
  no longer had the entry that a second needed. It could give no snapshot, since its own next entry lay beyond the second's hole. Replicas now
  serve from their fragments too, and 600 of 600 seeds pass.
- **The state with a second copy of the members** made `oneSnapshotIsEnoughEvenIfTheLogTurnsOverMeanwhile` take two snapshots, probably by filling
  its 128 kB log. The members are now left out when they are the base's, and it passes.

Two seeds in 100,000 had left a server unhealthy, because a cut took the tombstone of a dropped tablet. Nothing is cut any more, and a
tombstone is stored twice. The test flips each byte of such a log in turn.

## Restored memory

A process that resumes from a snapshot never starts, so the rule for rejoining never ran.

| option | verdict |
| --- | --- |
| The leader refuses a follower whose log is below its match. | It misses a restored leader, which can append different entries under the same term and index. |
| Peers echo the furthest log position that they have seen. | A restored leader that is cut off for a moment writes past it. Arbiters use this, as a second line. |
| Notice that the date has jumped. | A guest's date need not be stepped, and a pause looks the same. |
| **Each pair counts round trips, and echoes the count.** | The count cannot rise without the peer, so the process cannot catch up. |

The first version failed its test: two followers never speak, so the third node had nothing to compare. Nodes that share a group now greet
each other when they have sent nothing for 250 ms.

The outside check imitated a snapshot by copying the bookmark back. That file now holds the time of its writing, which must agree
with its change time. This catches copies only. A real snapshot is caught by the counts.

## A record inside a value

After a bad length the scan tries every byte, and the salt was the file's number, so a user could store a value that passed for a record.

| option | verdict |
| --- | --- |
| A secret of 32 bits in the checksum. | One value of 16 MB holds half a million guesses. |
| A secret in the file's header. | One bad sector would then take the whole file. Working it out from the records lets the forger choose it. |
| **64 bits in the file's name, masking checksum and length, mixed with the offset.** | No byte more for a record, and a copy of a true record fails too. |

## A good state beside three bad logs

A store that had flushed past a hole could not skip it unless a state record followed, since the hole might have changed the members. A test
that damaged one entry in all three logs, just before a crash, blocked for good. Each entry's record now names the members before it. A hole
with the same term on both sides can also be entered half way.

The entries after a hole were dropped when the log reached 2 GB, though they may be the last copies. They are now copied forward, as records of
their own kind: as ordinary copies they would have been replayed over newer entries.
