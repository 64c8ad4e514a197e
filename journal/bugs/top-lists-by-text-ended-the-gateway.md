# Top lists by a text ended the gateway

**Found by** an independent tester (a model), on real processes.

**How it showed.** About forty top lists by URL, one after another with changing filters, ended a gateway with a heap of 1 GB.

**Cause.** A kept final step held its five result rows, and through them the dictionary of all the groups, which nothing counted once those were evicted. Review found that the texts left in the buffers of its expressions were not counted either.

**Fix.** A result that is kept gets dictionaries of its own, and those and the buffers are counted.

**Cost.** The texts of a changed result are copied once. A result with over 2 MB of them is not kept.

**Test.** `DataflowTest.aKeptDataflowHoldsNoDictionaryOfItsReads`.
