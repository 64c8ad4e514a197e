# A view's `regclass` literal does not follow a rename

**Found by** an independent tester (a model).

**How it shows.** A view has `'docs'::regclass`. Once `docs` is renamed, reading the view fails.

**Cause.** A view's text is bound anew at each use, and only the names in `FROM` are recorded as its sources.

**Fix.** A view or a function records such a literal as a source too. As in PostgreSQL, `'docs'::text::regclass` is still looked up at each use.

**Cost.** Dropping the table needs `CASCADE`. A literal that names a primary key's index goes by the name. So did a view from 0.4.0, until [0.6](../leaving-the-fourth-release.md).

**Test.** `SearchPathTest.aRegclassLiteralKeepsToItsTableInAViewOrAFunction`.
