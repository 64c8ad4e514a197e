# A store whose manifest was cut short deleted its later files

**Found by** an independent tester (a model), as a lead: with the `MANIFEST` of all three stores cut short, the tablets were not mended. A test then showed the deletion.

**Cause.** RocksDB takes the missing end for a torn write. If the files of the earlier state are still there, it opens that state and deletes the later ones. The log makes up for that only as far back as it reaches.

**Fix.** After each flush and opening, the store syncs the manifest and notes its length. If it is shorter at the next start, all files are linked into `store.corrupt` first.

**Considered.** Setting such a store aside. An earlier state with a log that continues it is whole, and in one run it was what repaired the other two replicas.

**Cost.** One more sync and a small write for each flush, not measured. A folder that was copied while its node ran may be listed as kept data.

**Left.** Nothing here reads the files that the manifest no longer names. So if every replica's manifest is cut, and no store opens in a state that its log continues, the tablet stays `unavailable`.
That happened in three of four runs on real processes, as a rule because compactions had removed the earlier state's files. Such a store is kept twice, in the room of one.
Its rows are in the kept files, and need RocksDB's own tools or a backup. Rebuilding the manifest takes `RepairDB`, which the Java binding lacks.

**Test.** `CutManifestTest`, where what is left is an expected failure.
