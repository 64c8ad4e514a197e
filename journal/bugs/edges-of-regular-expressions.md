# Some regular expressions differed from PostgreSQL's

**Found by** an independent tester (a model), and by review.

**How it showed.** `regexp_split_to_array('ab', '$')` had an empty second part. `'a b' ~ '\Mb'` was true, and so were `'ſ' ~* 's'` and `'οδος' ~* 'ΟΔΟΣ'`. Review found plainer ones: `[^[:print:]]` took every character beyond ASCII, and `\w` lacked the vowel signs of Hindi and Thai. `regexp_match` ignored the flag `g`.

**Cause.** RE2 got a pattern unless it was on a list of spellings that were known to differ. Its own rules then decided cases, classes and empty matches.

**Fix.** The translation spells out cases and classes as PostgreSQL has them, so all three matchers get the same sets. RE2 gets a word boundary only by a proof on the pattern's structure (`WordBoundaries`), and never finds all matches of a pattern that can match nothing. The rest goes to `PosixPattern`.

**What went wrong on the way.** By its source, RE2 turns `[kK]` back into its own folding, so such a set gets a NUL as a third member. The first run of 3,000 random patterns differed in 50, all because the C library counts foreign digits as letters; that led to the classes. And the fix would have changed [generated columns](upgrade-changed-generated-values.md). An independent tester (a model) then found that `[[:print:]]{1,255}` no longer fitted in RE2's memory. A pattern with over 150 wide classes now goes to `PosixPattern`.

**Mended later.** `[a-c-e]`, `[\w-.]`, `[[:ALPHA:]]`, `^*` and `a{1` were accepted, and `[[:<:]]` was read as a set. One function now corrects such mistakes (`PatternSyntax`). A pattern that it would change is refused, unless it is in stored text, which gets the corrected one, and loses a stray flag `g` too (`ReleasedViewsTest`).
A user's pattern could start with a collation's mark, so each that might is now marked itself. `\b` and `\e` were spelt in a way that only RE2 read.

**Cost.** Those patterns run in the slower matcher; not timed. `\w` is about a kilobyte longer in the engine's SQL. Of 1,490 random expressions that 0.4.0 took for a generated column, four are refused in a new one, besides those with the flag `g`.

**Test.** `SameAsPostgresTest.theEdgesOfPatternsMatchAlike` and `namedClassesHaveTheSameCharacters`, and the cases of `UnlistedDifferencesTest`, which failed before.
