# Leaving release 0.5

Release 0.7 rolls only from a finished 0.6, as [0.6 did from 0.5](leaving-the-fourth-release.md). So all 18 gates of 0.6 are deleted, with the paths that served closed ones:
whole answers in place of differences, tails without relays, the watermark that stood still for a reload, and a client that waited to hear of commits.

Three known faults needed a node of 0.5, and are gone with it: a reload's early `_commit_ts`, partial statements before `finish_upgrade`, and views that 0.5 could not bind.

Two gates had also kept the commands of logs from before 0.4 from writing newer fields. `ReleasedLogsTest` failed without them, so those places now ask whether the command is old.
A view or a generated column still has the meanings of the version that made it.

The controllers keep `CHECK_ROOM`, which a gateway of 0.6 can send under `minitable.atomic = off`.

**Not mended.** A cluster whose older nodes are all paused for 3 s, beside new controllers, still has its version raised. Counting only a refused port as stopped would keep every cluster with a dead machine from opening, and was not built.
