# Forced-out controllers go on serving a gateway that is cut off with them

Open.

**Found by** review.

**How it shows.** One controller is forced while the other two and a gateway are cut off, but run. That gateway gives a lower watermark than others have given, and admits a role after `DROP ROLE` has succeeded.

**Likely cause.** The two are still a majority of the old group, so they give watermarks and renew leases. `CatalogSpread` takes a silent gateway to have only tablet servers to renew with.

**Not yet tried.** Have a force wait for silent gateways as that of a tablet does, or have a leader serve only while tablet servers confirm it.

**Test.** `ForgottenWatermarkTest.aGatewayThatIsCutOffWithForcedOutControllersGivesNoLowerOne` and `CutOffGatewayTest.oneThatIsCutOffWithForcedOutControllersHasStoppedByThen`, marked `@KnownBug`.
