# A merge of shards erased the history of a sample by site

**Found by** an independent tester (a model).

**How it showed.** A table's first sample of rows was made while two shards merged. The merged shard took over at once, and `read_at` of a watermark 8 s old got `72000`.

**Cause.** A handover was judged on each prefix of all the bands. Those of rows come first, so every prefix had the young band, whose short history hid the other's.

**Fix.** Each sampling's prefixes are judged apart.

**Cost.** None.

**Test.** `HandoverHistoryTest.norDoesAFirstSampleOfRowsCostOneBySiteAny`.
