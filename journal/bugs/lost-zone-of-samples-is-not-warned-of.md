# Losing a zone's last sample server raised no warning

**Found by** an independent tester (a model).

**How it showed.** Every shard then rested on one zone, and the status said nothing.

**Cause.** `ZoneRisks` counted replicas that were gone, and passed over a lone one.

**Fix.** A shard is at risk if all its replicas that are not gone are in one zone, however few they are.

**Cost.** A cluster with zones and only one sample server is now warned too.

**Test.** `LostSampleZoneTest`.
