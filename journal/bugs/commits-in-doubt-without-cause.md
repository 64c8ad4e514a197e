# Commits ended with 40003 without cause

**Found by** an independent tester (a model), in two ways.

**A long list of parts.** 2,000 rows with keys of 8 kB over 1,000 tablets made a decision of over 15 MiB. The home refused it, and each abort after it, so the connection stayed blocked.
The list need only cover the parts. Over 8 MB it now loses its routes, and neighbouring ranges are joined (`PartLists`). Such a home needs the controllers to tell parts that its coordinator has not.

**A leap of the clock.** While the controllers were down, the client's time stood still with the tablets'. Their return made the tablets forget every outcome, and the next commit had a deadline
among the forgotten ones. An attempt whose holds show that its deadline has passed now starts again before it asks. A whole request has no hold to show that, so once the clock has stood for 30 s
small commits go in steps, which costs two more rounds. A leap between a hold and its decision still gives `40003`.

Taking "forgotten" for an abort when the client has sent only one request lost: a copy made by the network could get that answer after the original had committed.

**Open.** Stored outcomes are bounded by number and not by bytes. Forgetting them sooner would put other commits in doubt.

**Tests.** `PartListsTest`, and `CommitFaultsTest.theFirstCommitAfterTheClockHasLeaptIsNotInDoubt`, which `PlantedCommitBugTest` sees fail.
