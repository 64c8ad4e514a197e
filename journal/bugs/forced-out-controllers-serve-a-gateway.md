# Forced-out controllers went on serving a gateway that was cut off with them

**Found by** review.

**How it showed.** One controller was forced while the other two and a gateway were cut off, but ran. That gateway gave a lower watermark than others had given, and admitted a role after `DROP ROLE` had succeeded.

**Cause.** The two were still a majority of the old group, so they gave watermarks and renewed leases. `CatalogSpread` took a silent gateway to have only tablet servers to renew with.

**Fix.** A leader takes commands and gives watermarks only under a `Mandate` of 3 s. It gets one from all the other controllers, or from any tablet or sample server, that know of no later force.
Forced controllers give no watermark, and report no change done, until every gateway has heard of the force or is drained. For watermarks it is enough that the old ones can get no mandate, and that one has run out.

| option, compared by argument | verdict |
| --- | --- |
| Only have the force wait for silent gateways. | Sample reads would need an operator's word also where the old side has no server. |
| A mandate from two tablet servers, as for a gateway's lease. | With one controller and two of three servers lost, nobody could log in to force a tablet. |
| A mandate from tablet servers only. | Built first. An independent tester (a model) stopped one controller and all of them, and then could neither log in nor read a stale sample. |
| A mandate for gateways' leases too. | Built second. With one controller and all servers down nobody could log in, as 0.4 allowed. Two controllers cannot tell that from a force, and even the admin's password is in the catalog. So the wait moved to the forced side, where an operator is at hand. |
| Take heartbeats for a mandate. | A leader that was paused finds old ones in its sockets. |

**Cost.** With one controller and every tablet and sample server away, commands are refused. After a force with a gateway silent DDL waits, and with a server silent too so do sample reads, until
an empty controller has taken an old one's address, or that gateway is drained. The status says so. The leader makes about three more calls a second.

**Left.** The forced side waits only under cluster version 0.5.

**Test.** The tests of forced-out controllers in `ForgottenWatermarkTest` and `CutOffGatewayTest`.
`TwoClocksTest` now holds back relayed calls, since one of those can end its old controllers.
