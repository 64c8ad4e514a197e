# `discard_table` takes an id that no table had

Open.

**Found by** review.

**How it shows.** A mistyped id is reported as discarded, while the table that was meant stays listed.

**Likely cause.** `CatalogStore.isForgottenTable` holds for any id below the counter that the controllers have no record of, since a forgotten history may have given it out.

**Not yet tried.** Refuse an id that `minitable.kept_data` does not list, once all servers have reported. A repeat of a call that succeeded must still succeed.

**Test.** `OneHistoryTest.anIdThatNoTableHadCannotBeDiscarded`, marked `@KnownBug`.
