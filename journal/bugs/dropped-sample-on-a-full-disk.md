# Dropping a sample freed nothing on a full sample server

**Found by** review: an independent tester (a model) read it.

**How it showed.** The files of a table's largest sample stayed after `drop_sample`, if the table kept another. Only a test has shown it.

**Cause.** Files go once a new manifest no longer names them, and a full disk has no room for that, nor for the history that is saved before it.

**Fix.** A checkpoint that was not saved marks each dropped band with an empty file, and deletes its blocks. A start leaves out the bands that are marked.

**Considered.** Deleting the manifest. A crash would then take the other samples too, which may be the last copy of lost writes.

**Cost.** A new kind of file, `ID.dropped`, which lasts until the next manifest.

**Test.** `CheckpointTest`.
