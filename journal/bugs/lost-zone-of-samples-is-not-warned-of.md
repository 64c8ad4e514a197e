# Losing a zone's last sample server raises no warning

Open.

**Found by** an independent tester (a model).

**How it shows.** Every shard then rests on one zone, and the status says nothing.

**Likely cause.** `ZoneRisks` counts replicas that are gone, and passes over a lone one.

**Not yet tried.** Count only the replicas that stay.

**Test.** `LostSampleZoneTest`, marked `@KnownBug`.
