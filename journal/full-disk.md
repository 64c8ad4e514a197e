# A disk that is really full

## The problem

The tests faked a full disk with a huge reserve on all the servers at once, and the simulator ends every fault before it demands
progress. Neither asked whether the cluster goes on while one disk stays full. So one node's folder was put on a tmpfs of 1,200 MB,
which a ballast file filled in steps under `minitable workload` (100,000 rows, 2,000 mutations a second, 6 analysts). Each row
below is one run, on an overloaded machine.

| full disk | before | after |
| --- | --- | --- |
| tablet server: 300 MB free, 50 MB, none | It kept its 8 leaders. 8,415 writes failed with `53100`, others waited up to 80 s, and answers were up to 62 s old. Its log and `cluster status` said nothing of the disk. | 386 writes failed in the moment before its leaders had left. No answer was missed. |
| controllers' leader: 50 MB, none | It went on leading and refused every entry, so the watermark stopped. 530 answers were missed. | It handed over. None was missed. |
| tablet server: none, at once | It halted with a stack trace, and gave another at each start. | It halts, and says why in a sentence. |
| sample server: none | Folds failed and shards were reopened. None was missed. | The same, without the stack traces. |

`check` passed on each of these histories, and the audits found nothing.

## Options

- **Hand over whenever the log has no room.** This was written first, and dropped on reading. When all the disks fill together, as in a local
  cluster, the successor cannot commit its first entry, and the group loses its reads too.
- **Hand over only if no follower says that its disk is full.** Chosen. Followers say so from 512 MB and the leader acts at 128 MB, so disks
  that fill at one pace do not race. The controllers also move leaders off a tablet server from 512 MB, where it refuses writes.
- **Count a full disk among a tablet's troubles.** Those hold up balancing moves, which are what a new server relieves it by. So it is only
  added to the listing.
- **Have clients retry `53100`** until the leaders have left. Not built: it would delay the error whenever every disk is full.
