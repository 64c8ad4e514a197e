# `import` refused a gzip file with zeros after its end

**Found by** an independent tester (a model). It was a regression of [the fix for files that are cut short](06-import-misreads-files.md), and in no release.

**How it showed.** A file that `gzip` and the second release read was called damaged.

**Cause.** The stricter decoder takes whatever follows a part for the next one's header.

**Fix.** Zeros up to the end of the file are skipped. Anything after them is still refused, since they may stand for a lost part.

**Cost.** None.

**Test.** `ImportTest.zerosAfterAGzippedFileArePadding`, and "zeros between two parts".
