# Old bugs, old data and the archive, checked before the fourth release

## The problem

CI opens small folders of one node, and runs from a checkout. So three things were believed and not known: that the mended bugs stay mended
on real processes, that a whole cluster of each release opens, and that the archive runs. The controllers' log and the backups had both
been redesigned meanwhile.

## The scripts of mended bugs

107 scripts, written by models that tested earlier releases, each show one bug on a real cluster. They are rough, and are not kept here;
the pages in `bugs/` name the tests that are. All were run, two at a time on a machine with other work, at 8ddfd5cc, e54a3ae0 or later. None
showed a regression. Two need a word:

- **Old replicas answer after a force** no longer applies. Its set-up forces a tablet while a gateway is cut off with two replicas, and
  [the fix](bugs/12-old-replicas-answer-after-a-force.md) is to refuse just that. A variant demands the refusal, and keeps the script's checks: the table
  had all 50 inserts that the cut-off gateway acknowledged, and that gateway's exact query missed no row.
- **A drop frees nothing** failed once at a load average above 100, and passed on four quiet cores, where a drop of 145 MB freed 152 to 158 MB a server.
  In the failed run the two full servers freed 162 and 157 MB. The third had 222 MB free beforehand and was unhealthy, and then took 68 MB more.
  It had probably fallen behind and was catching up, which the script counts as freeing nothing.

## Data of the three releases

| | killed | stopped cleanly | backup |
| --- | --- | --- | --- |
| 162becc | in CI | added to CI | it had no backups |
| 50f0e81a, 363c5914 | in CI | added to CI | in CI |

Each release was also built from its commit, and ran a cluster of 11 processes. It got 60,000 rows, two samples, splits, deletes, a new
column, a drain, a restart, a truncation and a role. Then it was stopped, or killed whole, under four writers. The new build opened the folders, changed rows, a
setting and the tablets, was killed, and opened them again.

In all six cases every row of the table and of its sample was the same, no acknowledged write was missing, audits found no drift, and
nothing was listed as lost or set aside. The backups of both later releases, restored into a new cluster, gave the same rows and sample.

These runs take two to four minutes each, and need old builds, so they are not in CI. Keeping a cluster's folders would save the builds, but not the minutes.

## The archive and the demo

`bin/minitable demo` ran from a fresh clone. The archive of `bin/release` ran from a folder with a space in its name, with an empty
environment but for `JAVA_HOME`, `HOME` and a `PATH` of `bash`, `env`, `dirname`, `readlink` and `sed`. It started a cluster, imported a file, answered on the source and on a
sample, made a backup and certificates, and served the console. Neither needed a change.
