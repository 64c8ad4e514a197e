# Backups

This is the first design. Backups have since become [the cluster's own jobs](backups-as-jobs.md).

## The problem

Replicas copy a mistaken `DROP TABLE` faithfully, and nothing brought a cluster back once the controllers' disks were gone. A trial as a
new user found one way: stop everything, copy the folders, and start them at the same addresses. `pg_dump` does not run.

## What to copy

Only the last was built. The others fell on paper.

| option | verdict |
| --- | --- |
| RocksDB checkpoints of each server | Cheap and incremental, but three copies of everything, at no one timestamp, tied to the layout of the store and of the cluster. One table cannot be taken out. |
| `COPY TO` through a gateway | One gateway would carry the whole cluster, and text would lose `_commit_ts`. |
| **Encoded rows from [pins](source-snapshots.md), written by the tablet servers** | A pin is on every replica and outlives splits, moves and drops, so surviving those took no new code. |

Pins live in memory. A backup therefore fails if all of a tablet's servers restart during it, and ends with its gateway. Jobs kept by the
controllers would mend only the second, and the caller loses its connection either way.

The catalog has no timestamp. A backup reads it before and after it pins, and starts again if the definitions differ. It copies the whole
record and clears the fields that belong to the cluster, so a new field is backed up unless someone decides otherwise.

## Never overwriting

The first sketch claimed a location with a marker. A failed backup would then have blocked its own repetition, and a claim cannot be taken
back safely while a stalled server may still write. Now each backup has a folder with a random name, each attempt at a part a file with a random
name, and only the manifest is contested: by a hard link in a folder, and by `If-None-Match` in S3.

One marker stayed, for another reason. If `/backups` is a local folder on each server, every write succeeds and the backup is scattered. Each
server now looks for the marker that the first one made.

## Restoring

| option | verdict |
| --- | --- |
| The gateway writes the rows | It knows that all its writes have ended, so nothing comes late. But one gateway bounds any cluster's speed. |
| Ingest sorted files into each replica | Probably several times faster. Each replica would have to fetch the files inside its state machine, or the log would no longer describe it. Not built. |
| **Each tablet server loads parts as a client** | Routing, retries, splits and back pressure come with the client. |

The last has a hole, which we saw before any test did. A server that stalls is given up, another loads its part, and the table goes into service.
When the first wakes, it writes old rows over new ones. Writing only absent rows would still bring deleted ones back, and a deadline would make
every such restore wait it out, and trust a clock. So a restored row is its own kind of mutation, which a tablet takes only until it has had any
other. That is one bit in the tablet's record, set once. The same mutation keeps the row's `_commit_ts`.

Unfinished tables are ordinary ones under another name. Hiding them would have put a condition into every reader of the catalog, and
left an operator unable to see or drop what a dead gateway had left.

## S3

Amazon's SDK with the JDK's HTTP client adds 9.1 MB to a release of 229 MB. We tried no other library. Its default chains ask the instance's metadata
address for a region and credentials, and so does `AWS_DEFAULTS_MODE=auto`, so each of these is set by hand and the endpoint is required.

## Figures

`bench/backups`, from the release archive of cb7a7823: 4 million rows, 917 MB as text. Seconds, on 32 busy cores. The first column is of an earlier run that
ended after one round, on a mistake in the script.

| load average | 42 | 37 | 23 | 18 |
| --- | --- | --- | --- | --- |
| backup | 5.5 | 5.1 | 4.1 | 3.6 |
| `pg_dump` | 2.7 | 4.0 | 3.7 | 4.3 |
| restore, to three replicas | 14.4 | 11.7 | 10.4 | 10.4 |
| `pg_restore`, to one server | 11.7 | 19.0 | 14.1 | 10.4 |
| `COPY` into Minitable | 39.7 | 40.9 | 24.1 | 24.3 |

The backup ran at about its pace, 64 MB a second on each of three servers. Nothing was tuned: the sizes of parts and batches and the numbers of threads
are first guesses. The figures do not separate what a restore gains over `COPY` by skipping text from what it gains by writing to 12 tablets at once.
