# A history said that an unsampled page never existed

**Found by** an independent tester (a model).

**How it showed.** A lookup by URL gave no rows for 38 of 40 pages, and counts of three named pages were 0, 10 or 20.

**Cause.** A history is a sample by site, and `Lookups` passed over those.

**Fix.** Conditions that name the source's key are a lookup, whatever they say of `as_of`. It is refused for a key outside the sample, and is not scaled for one inside.

**Test.** `TableHistoryTest.aKeyOutsideTheSampleIsRefusedAndOneInsideIsNotScaled`.

**A remnant,** also found by an independent tester (a model). `(as_of, url) IN (…)` counted 0 or 20 for 2, because a condition that mentioned `as_of` was dropped together with the key that it named. Now an `OR` names keys if each of its alternatives does. The test is `UnseenRowsTest.keysThatAreNamedBesideTheirTimesAreALookup`.
