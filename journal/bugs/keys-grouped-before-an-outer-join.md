# An anti-join over grouped rows counted nothing

**Found by** a new test that counts new hosts with `LEFT JOIN … WHERE b.host IS NULL`. No release has it.

**How it showed.** On a 100% sample, `SELECT count(*) FROM owners o LEFT JOIN pages p ON … WHERE p.host IS NULL` gave 0 for 1,527, and `coalesce(p.lang, 'none')` named a group NULL.

**Cause.** A sample's rows are grouped before a join at the gateway, by all that the query computes from them. So `p.host IS NULL` became a key, which the outer join made NULL instead of true.
Aggregates already took their value for a row of NULLs there. Keys did not.

**Fix.** Any key that is not NULL for a row of NULLs takes that value too.

**Test.** `SitesTest.rowsThatAreGroupedBeforeAnOuterJoinAreStillPaddedAfterIt`.
