# A view's `regclass` literal does not follow a rename

Open.

**Found by** an independent tester (a model).

**How it shows.** A view has `'docs'::regclass`. Once `docs` is renamed, reading the view fails.

**Likely cause.** A view's text is bound anew at each use, and only the names in `FROM` are recorded as its sources.

**Not yet tried.** Record such a literal as a source too.

**Test.** `UnlistedDifferencesTest.aViewsRegclassLiteralFollowsARename`, marked `@KnownBug`.
