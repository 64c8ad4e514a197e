# A store whose manifest was cut short deleted its later files

**Found by** an independent tester (a model), as a lead: with the `MANIFEST` of all three stores cut short, the tablets were not mended. A test then showed the deletion.

**Cause.** RocksDB takes the missing end for a torn write. If the files of the earlier state are still there, it opens that state and deletes the later ones. The log makes up for that only as far back as it reaches.

**Fix.** After each flush and opening, the store syncs the manifest and notes its length. If it is shorter at the next start, all files are linked into `store.corrupt` first.

**Considered.** Setting such a store aside. An earlier state with a log that continues it is whole, and in one run it was what repaired the other two replicas.

**Cost.** One more sync and a small write for each flush, not measured. A folder that was copied while its node ran may be listed as kept data.

**Reading those files.** If every replica's manifest is cut, and no store opens in a state that its log continues, the tablet stays `unavailable`. That happened in three of four runs on real processes.
`salvage` now has RocksDB rebuild the manifest, in a temporary folder of links (`RebuiltManifest`). The Java binding lacks `RepairDB`, but its library exports the C interface. It does so for a folder that was kept for a cut
manifest, and for one that does not open.

**A gap in that,** found by an independent tester (a model): with only the last 10 bytes cut, `salvage` gave 32,000 of 40,000 rows. The record of a compaction comes after the noted length, and an open without checks
succeeds though the compaction's inputs are gone. The manifest is now also rebuilt if it names missing files while others are present.

**Left.** Mending does not use a rebuilt manifest, and `salvage` exits with an error after its rows. Only the manifest knew which files were obsolete, which flushes were whole, and how new an ingested file is.
So such a tablet needs an operator, like one whose copies are all damaged in the same rows.

**Test.** `CutManifestTest`.
