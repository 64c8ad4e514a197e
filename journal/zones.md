# Zones

## The problem

`node.host` could name a zone, and kept replicas apart while all was well. On nine real servers, a zone that was away for 40 s left all 90 tablets
with a majority in one zone, and cost 185 copies. A drain of a zone's last server did the same, and every tablet stayed `ready`. With one of a zone's gateways
silent, `ADD COLUMN` was refused until an operator drained it.

| | before, with `node.host` | now, with `node.zone` |
| --- | --- | --- |
| real, 9 servers, 90 tablets, a zone away for 40 s: copies | 185 | 0 |
| planners, 1,000 servers, 20,000 tablets: moves after the table is made | 4,558 | 26 |
| the same: one server is lost | not counted | 60, and every tablet is still in three zones |
| the same: a zone is away, and comes back | 20,043 and 22,512 | none for 30 minutes (`ZonesTest` shows it on 9 servers) |

## One rule

`Locality.overlap` is a number: 1,024 for a shared zone and 1 for a shared host. Tablets, shards and arbiters all take the place with the least sum, so
the planners kept their shape, and only their count of shared hosts was replaced. Controllers are named by `--join`, so they can only be checked.

- **A node without a zone shares one with nobody.** Treating "none" as a zone is simpler. But the first node to be labelled would then be a zone of its own, and draw
  a replica of every tablet. Ignoring zones until all nodes have one lets a single new server switch them off. Unlabelled nodes are warned of instead.
- **Teams take an equal share of each zone.** Teams of seven have three servers in one zone, each with two thirds of the others' load, which is what the 4,558 moves evened out.
  Rounding the size alone does not cover zones of 40, 30 and 20, so each zone is dealt by itself. A server now has four peers, not six.
- **The balancer needed no change.** It looks at the four heaviest servers, and those of a smaller zone are always the heaviest. The guess was that new servers
  in another zone would stay short, so it was made to skip them. With that taken out again, 20 new servers beside zones of 20, 40 and 40 still got their share, since it also takes from those tablets' other holders.

## Holding repairs back

| option | why not |
| --- | --- |
| A longer `controller.repair_after` | One dead server would stay unrepaired as long. |
| Stop all repairs while many are down | A server that fails later is left alone too, just when no replica can be spared. |
| Keep the hold in the leader's memory | A new leader sees all silent servers vanish at its own start. It would begin the 30 minutes again, and take in a server that had failed by itself. |
| Never repair across zones | The only server of a zone would never be replaced. |

So each node has a replicated *absence* with an end. An outage and announced maintenance are the same record, and ending either is one command. It stays
after its end until the node is heard, so a silence is excused once. When most of an outage is back, the rest get 30 s: servers do not boot together, and without that the last ones would be `gone` at once.

Two servers are no outage unless they are a whole zone, since in a small cluster that is as likely to be chance.

The first version held everything back that asks whether a server is `gone`. `RemadeTabletTest` then waited for half an hour for a new tablet whose three
founders had vanished. Such a tablet has nothing to copy, so it is made again after the usual time.

**The cost:** a zone that is really lost leaves its tablets with no spare replica for 30 minutes, unless an operator ends the wait. The alert is critical for that reason.

A move that is under way when a zone goes stays unfinished until the zone is back. Giving it up would let the usual rule keep the three members that are up, two of them in one zone.
A move passes through four voters, and at first the tablet had no majority if the zone with two of them was lost just then. Joint consensus turned out to need no second set of voters: if the two that stay count twice,
four of six is exactly a majority of both sets. The core's twin uses the two sets, and must agree. The cost is one more step when a voter that was to stay has to go instead.

## DDL without a zone

A gateway renews its lease with any two tablet servers, so one that is cut off with its zone could go on for ever, and the controllers rightly refused. Now one
answer has to come from outside its zone, and a change is done 3 s after all servers outside have it. The hard part is that both sides must go by the same rule.

| option | why not |
| --- | --- |
| The controllers send the zones with the list of witnesses | A gateway may have an old list, and a new leader cannot know which. The lost zone often had the last leader. |
| The zones go in the catalog | It would change at every registration, and be one more thing to reconcile after the controllers go back in time. |
| Any gateway with a zone needs an outsider | A cluster that is all in one named zone would lose its writes with its controllers. |

So the gateway *registers* that it keeps the rule. It starts to before it says so, and stops only once the opposite is committed. A witness counts as an outsider only if
the controllers have accepted it since it started, because it could have been restarted with another label behind the cut. Without the gateway's half of the rule, four cases of `ZonesTest` fail.

**The cost:** if every server of the other zones restarts while the controllers are down, a gateway stops until they are back. Renames and `DROP COLUMN` still need each gateway's word.

## Reads

A gateway tries its own zone's replica first. Before, a query's shape chose the replica, so that only one of the two cached its work. Now both may.
That cost was not measured.

## In the simulator

One seed in eight has zones, and crashes, pauses and cuts them. Three of the first 33 never had all tablets in three zones at the end. In each an operator's
`move_tablet` had put two replicas in one, and such a move stands for ten minutes. That is meant, and the call now says what it has done.
