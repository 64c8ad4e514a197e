# `discard_table` took an id that no table had

**Found by** review.

**How it showed.** A mistyped id was reported as discarded, while the table that was meant stayed listed.

**Cause.** Any id below the counter of which the controllers have no record may be a forgotten table's.

**Fix.** The leader refuses an id that `minitable.kept_data` does not list, with `42704`, once the servers that are up have reported.

**Cost.** A nameless table whose servers are all down cannot be discarded until one has reported it.

**Test.** `OneHistoryTest.anIdThatNoTableHadCannotBeDiscarded`.
