# One bad machine and the watermark

## The problem

The watermark is a minimum over all leaders, and among 600 machines one is always unwell. The controllers already moved
leaders off a server that was slow for 3 s on end, but that had only been tested by feeding them numbers. `BadMachineTest`
harms one of six simulated servers instead, and looks at the watermark's age from 12 s to 18 s later. The usual worst is 57 ms.

| the machine | before | now |
| --- | --- | --- |
| has a disk that takes up to 400 ms | under 150 ms | under 60 ms |
| stalls for 300 ms in every 2 s | 315 ms: never marked | under 60 ms |
| reaches its peers and the controllers, but no sample server | 18 s, and rising | under 60 ms, after a worst of 4.6 s |

## What changed

- **Lag adds up.** One good second used to wipe the slate. Now it takes three to cancel a bad one.
- **Being cut off counts as lag**, but only if the controllers have just heard from the sample server in question. Comparing with
  the median would not do: when both replicas of one shard in twenty are down, a twentieth of the tablet servers look cut off,
  and moving their leaders helps nobody.
- **Probation doubles.** A machine without leaders looks well, so it got them back every minute and spoiled 4 s of each.
- **A mark can be taken over** by a server that is four times worse. Before, the first fifth to be marked kept their marks.

The last two were seen on paper. On real processes, a server that was stopped for 0.4 s in every 2 s had lost its 8 leaders
after the fourth stop.

## Handovers for nothing

A server with 2 leaders was down for 3 s, and that cost 11 handovers. A dead server counts as up for 3 s, and once its tablets
have elected others it is the lightest of all, so in each pass the balancer handed it more. Those failed, and others, planned
on the assumption that they would succeed, had to be undone. The controllers now ask the successor before each handover, and do
not hand a tablet to a server that is itself shedding one in that pass. It costs 3: one while the server is away, and two back.

On real processes, making 48 tablets on 6 servers took 1 handover, since placement now names the first leaders evenly. Doubling
to 12 servers under load took 69 moves and 32 handovers, where 24 tablets at the least have to change their leader.

## Whether a slow disk raises the age is chance

`BadMachineTest` once demanded an age above 150 ms before the leaders left, and failed after unrelated changes. Its scene was run with eight delays from 300 to 800 ms. In six the server led nothing within a second,
and in two of those, at 380 and 800 ms, no age passed 19 ms. Leaders hand over by themselves when a sync is unusually slow. So the test now demands that the server leads at first and leads nothing at the end, besides the usual age.
