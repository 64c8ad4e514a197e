# An upgrade changed the values of generated columns

**Found by** an independent tester (a model).

**How it showed.** Keys that end in a control character had an id by `split_part(k, '/', 2)::int` in 0.4.0. The next build read NULL there, and a sample by that id kept 96 rows after all 1,000 were deleted.

**Cause.** A generated column is computed at each read, by the build's own functions. The cast had been made as strict as PostgreSQL's. Any mended function has this effect, and the fix of `\w` would have had it on plain Hindi keys.

**Fix.** A column records the cluster version under which it was made. One of 0.4 is computed with that release's meanings (`FormerMeanings`), for good.

**Rejected.** Rebuilding the samples at `finish_upgrade`. Until then two builds would forward different rows, and a `NOT NULL` column would still read NULL.

**Faults of the fix,** which an independent tester (a model) found. A regular expression took the `N` from national literals, and also from a plain one after a comment with an apostrophe. The lexer does that now. And the fix of `nullif` of dates had not been kept from such columns, nor that of control characters from their literals. Nothing but a test by hand shows which fixes need that.

**Cost.** The old classes and case folding stay in the code. Such a column can differ from its expression in a query, as a stored one can in PostgreSQL after an upgrade.

**Test.** `GeneratedColumnsTest.aColumnKeepsTheMeaningsOfItsRelease`. Once, 2,500 random expressions with patterns were computed on 60 keys each by 0.4.0's jars and by these: all values and refusals agreed.
