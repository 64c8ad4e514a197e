# A tablet server that had not heard of the cluster's version refused writes

**Found by** `ForgetfulDisksTest`, before any release had it.

**How it showed.** After a server lost its disk, 1,855 writes failed with `0A000` or `40003`.

**Cause.** Writes had gained their first gated field. A server without a catalog takes the cluster to be at 0.4, and refused that field before it looked whether it led the tablet. By reading, the same would happen for a moment at `finish_upgrade`.

**Fix.** Such a server uses the field to screen the write, and leaves it out of its log. The guard against early fields looks at what is logged.

**Cost.** During an upgrade each write is copied once more.

**Test.** Both cases of `ForgetfulDisksTest`.
