# `drain_node` succeeded and left the last copies on the node

**Found by** independent testers (models).

**How it showed.** The three servers of a forgotten table were drained and retired in turn. Each call succeeded at once, and the rows were gone. A sample server with a store that was
set aside was drained too, and `minitable.kept_data` lost the entry once it had shut down. A new leader of the controllers listed no files of a node that was down.

**Cause.** A drain counted only the replicas of tables in service, and the lists of files were only in the leader's memory.

**Fix.** A drain moves what it can, and then fails with `55000` while the node has a forgotten table's replica or a file that was set aside. The node stays `draining`, and is
not forgotten. Each node's list of files is in the replicated state. Draining a node that is `gone` takes its files off the list, and names them in a notice.

**Cost.** A new command in the controllers' log whenever a node's list changes, and a new field in heartbeats. An operator has to clear kept data before a drain succeeds.

**Left.** A drain asks a node that is up [for its last files](drain-of-a-returned-server.md). One that is down is judged by its last heartbeat. A node that is replaced by an empty folder loses its entries.

**Test.** `DrainsTest`.
