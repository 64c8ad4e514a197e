# `drop_backup` deleted the base of an increment that was out of sight

**Found by** an independent tester (a model), on real processes. Review found that dropping a copy of an increment ended the original's claim.

**How it showed.** The increment or its folder was moved, or its share was not mounted. The base could be dropped, and the increment's restore gave `XX001`.

**Cause.** What was seen where a claim led decided whether its increment was gone. But a move looks just like a removal.

**Fix.** A claim is *firm*: it holds until a drop or a clean-up ends it. A drop at another location does not, while the original is in its place or out of sight.
The drop of an increment that was removed by hand ends the claims at the bases that the controllers remember.

**What failed.** Holding a claim only if its folder was missing or had no files. A full backup that was written into the bare mount point defeated that. It remains the rule for claims from before cluster version 5, since 0.4 ends none.

**Cost.** One empty file for each claim. An increment that is removed by hand holds its bases, even against a schedule, until it is dropped too or the file that the hint names is deleted.

**Release 0.4 and the side files.** With all of them planted in a chain, its own processes verified, restored, extended and dropped that, and used a location again. It takes only names of 16 digits for claims, so it ignores `.firm` and `.ended`, and deletes them and `claimed` with their folders. It leaves `deleting` and `manifest.spare`, and a spare without parts counts for nothing.

**Increments from 0.4, and copies.** Their claims are not firm, and a copy has none of its own. Now a claim also holds while the controllers remember its increment as not dropped.
And since a manifest names its base by a relative path, the places from which a copy could be restored are known: all that are as deep in the folder that has both. A drop searches those, at the cost of a listing for each folder on the way.
A copy anywhere else has left no trace, and cannot be restored where it is.

**Claims that never ended.** The drop of an increment did not find a base that had been renamed. The controllers' memory of that drop now ends the claim.
If the increment's own folder was renamed, its drop cannot be told from that of a copy while the original is out of sight. So the claim stays until the old location is dropped too, as the hint now says.

**Test.** `ClaimsTest` and `FaultyStoresTest`.
