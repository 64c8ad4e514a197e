# A client's list of given-up requests never shrank

**Found by** review.

**How it showed.** Every request named the last one given up under each id that its keys had ever had. Splits and merges make new ids, so the list grew for the client's life.

**Cause.** Nothing was ever taken from the list.

**Fix.** Entries that are 10 minutes old become one time (`GivenUpRequests`), and the tablet then refuses every request that was first sent before it. It may already do so for any request of that age.

**Options that lost.** Dropping an entry once a tablet has heard it is unsafe: the tablet may have split unknown to the client, and the other half has not heard.

**Cost.** A field in requests, which older log entries lack.

**Test.** `WriteQueuesTest.requestsThatWereGivenUpLongAgoAreNamedByATime` and `ClientWritesTest.aLateCopyIsRefusedByTheTimeAtWhichItsClientGaveItUp`.
