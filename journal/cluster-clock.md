# The cluster clock

## What has to hold

An age is `now − watermark` on the cluster's clock, and must never be less than the true age. That needs two things: no
write gets a timestamp above the clock, and the clock never runs slower than real time. It may jump forward, which only
overstates ages. Everything below follows from that asymmetry.

## A new leader

| option | why not, or why |
| --- | --- |
| Start at the committed ceiling | Safe only if the failover took less than the headroom. Each failover would also put the clock up to 3 s further ahead of the date, for good, and make every watermark that much older. |
| Wait until the ceiling has passed | Adds up to 3 s to every failover, with no watermark meanwhile. |
| **Start at a controller's upper bound** | The jump is the error of that bound, a few milliseconds. A test holds the clock within 50 ms of the date across a failover. |

Only when no controller followed the last epoch is there a break. The clock then starts at the ceiling or the median
date, whichever is later. With two dates it takes the earlier, as a step forward can never be taken back.

## The hole in "every node keeps bounds"

The first design had gateways work out ages from their own bounds. But a node's upper bound is a bound on the old
leader's timeline. After a break that moves the clock forward, a gateway can get a new watermark up to a second before its
next heartbeat, and would report an age near zero whatever the truth. Leases on readings would close that, at the price
of making each new leader wait them out. Instead the keeper's answer carries a reading, which the gateway takes first. It
costs about 30 bytes, and tightens the gateway's bounds with every query.

## A bug found by reading

The leader at first refused to read its clock past the ceiling, by throwing. The keeper reads the clock from a timer, and
a task that throws halts the node, so a leader paused for over 3 s would have halted as it woke. The reading now always
succeeds and carries the ceiling; only heartbeats are refused past it, which sends nodes away from a deposed leader.

## How it is tested

`ClusterClockTest` runs real controllers on virtual time, sets every date an hour either way, and crashes, pauses and
cuts off the leader or restarts all three. Every 50 ms it notes the true time at which each timestamp could first have
been proposed, and checks the nodes' ages against it. Monotonic clocks do not drift there, so the 0.1% allowance for
drift is reasoned (twice NTP's greatest slew), not tested.

## Tablets that outrun the break

Without controllers a tablet counts on by a microsecond a request. A break starts 1 s above the ceiling, so after a million requests,
and with dates that are behind, timestamps from the outage passed for new ones.

| option | verdict |
| --- | --- |
| A larger margin | Every quick restart would put the clock that far ahead of the date, for good, and no margin is always enough. |
| Refuse writes at the margin. | Writes must not need the controllers. |
| Cap the watermark at the clock. | Wrong way round: the answer then lacks old writes, and looks newest. |
| Ask the tablet servers before starting. | One that is cut off is the one that matters. |
| **The tablet holds its changes back, and asks for a leap.** | The watermark is a minimum, so silence keeps it stale. |

The span that a tablet covered without a clock is replicated state, so a new leader or a split's child knows it too. A tablet is also
far ahead of its own proposals when its leader is merely cut off from the controllers and clients bring newer timestamps. So the clock
leaps only if a break lies inside the span.

`SourceScenarioTest` stands in for the million requests with one that follows a late timestamp, as a chain across tablets would.

Without the fix it fails with an age of 0 for an answer at least 5.2 s old.

Before the leap, a client could carry the lead to another table. Refusing every timestamp above the clock would stop that, but would
also refuse writes for as long as forced controllers were behind. So they are refused only for 30 s after a break.

## A lead that is carried later

After those 30 s the hole was open again, for a tablet that had taken 30 million requests and was still cut off. The tablet that gets
such a timestamp holds its changes back until the clock has passed it, but that is not enough. Another tablet's frontier can put the
watermark between the true time of a write and its timestamp. `CarriedLeadTest` showed an age of 5.6 s for an answer 10.5 s old, and an
understated one at a lead of only 90 ms.

| option | verdict |
| --- | --- |
| Refuse such timestamps for ever. | A leader that is cut off from the controllers would refuse good ones. |
| Leap after every overrun. | One server that is cut off for 4 s would make every table stale. |
| The client carries a mark with the timestamp. | Exact, but the mark spreads to healthy tablets and stalls them. |
| **The leader compares the timestamp with its upper bound, and has the clock leap if it is above.** | No timestamp of a healthy cluster is, so this costs nothing there. |

A node hears of a jump of the clock up to a second after its clients do, and takes that for a lead. So a write waits out a lead of up to
100 ms, which covers a change of the controllers' leader. The refusal stays for 30 s after a leap, or each leap would cause the next. For
the same reason the controllers do not leap for a server that gets none of their answers.

All three were reasoned first, and `CarriedLeadTest` now has each. Without the refusal, a server whose heartbeat was 500 ms out of step made
the clock leap every second for the 70 s that we watched. At 600 ms the leaps went on for 20 s, and at seven other offsets they ended by themselves, so
the test tries all nine. Without the last rule, a server that got no answers made it leap every 3 s.

A review then moved a real cluster's clock by 50 minutes, for good, through the Java client's `commitAfter`, which took any number.
Nothing used that method, so it is gone, and a client carries only timestamps that tablets gave it.

The same comparison mends a clock that forced controllers start behind the tablets. An idle tablet proposes nothing while it is ahead,
so our first version, which compared only when it proposed, missed that. A lead within the width of a node's bounds still goes unseen.

## Machines that sleep

A monotonic clock stops while its machine sleeps. After a laptop's night the cluster's time was a night behind the date for good, and
a watermark from the evening looked new. Both were found by reading. `ClusterClockTest` now stops virtual monotonic clocks; we have not
suspended a real machine.

The only sign on the machine is that its date gains on its monotonic clock, and a date that is set forward looks the same. So each
answer to that sign has to be harmless if it is false.

| option | verdict |
| --- | --- |
| The leader leaps by the gain. | One wrong date would move the clock for good. |
| The leader leaps to its ceiling. | Each false sign puts the clock up to 3 s further ahead of the date. |
| Read `CLOCK_BOOTTIME`. | Linux only, and it need not count the time for which a hypervisor held the machine. |
| **A break with no leap at once, and a leap only to a date on which most controllers agree.** | A false sign costs stale watermarks until the next heartbeat, about a second. |

The break takes effect in the leader's next reading, before it is committed. Otherwise the first query after waking would get an age of
milliseconds. Other nodes add the gain to their ages until they have a reading that they asked for after waking.

Reading the takeover again showed one more hole. A controller that had slept could become leader and go on from its own bound, which
would set the clock back. The committed ceiling, less its headroom, is a time that the clock had reached, so a bound below that is ignored.

## An epoch that the controllers have forgotten

The simulator brought all three controllers back from old copies. They started an epoch below the one that running nodes held, so those
ignored every reading, time stopped at the old ceiling, and no sample became fresh again, with every node healthy. A node cannot take a
lower epoch, since a deposed leader gives those too. So its heartbeat names its epoch, and the leader commits a higher one, which a
deposed leader cannot do.

## Two clocks, and the rule that replaced the special cases

After three patches, two of 120,000 simulated disasters still understated an age. We printed every reading and acknowledgement of both.

| seed | what happened |
| --- | --- |
| 9058719 at 9b83a2e0 | Two controllers that a force had left behind kept their clock, 1.1 s behind the forced one. The tablets followed the forced clock, and a sample server reported one of their frontiers to the old pair. The pair waited until its own clock had reached it, and then gave an answer 1.16 s old an age of 0.1 s. |
| 9201235 at 2cfde16a | Restored controllers leapt to epoch 3. A gateway still held epoch 3 of the forgotten clock, 1.9 s behind, so it ignored the reading in the keeper's answer and aged the watermark by the old one. |

Each earlier patch had guessed from the numbers whether a timestamp belonged to the clock at hand: is it ahead, is there a break in its span,
has everyone been heard? No such test can work, since a timestamp that is ahead looks right once it has been delayed by its lead.

| option, compared by argument | verdict |
| --- | --- |
| Send a reading with every message, and compare on arrival. | The same guess. An election delays a timestamp by a second inside a tablet's log. |
| A node waits out a lease before it follows another clock. | Watermarks would need a link from every tablet server to the controllers. |
| Measure ages on monotonic clocks along the path. | One-way transit cannot be measured. |
| Each tablet's leader vouches from its election on, in memory. | With 20,000 tablets some election is always recent, so the watermark would starve. |
| **Name the clock.** A tablet replicates the era of its timestamps and since when; the keeper and the gateway compare names. | About 12 bytes in an entry and 20 in a segment. |

It made three things needless, which are deleted: the spans that a tablet kept of its overruns, its holding back of changes, and the keeper's wait
for every node after a break. Leaps remain, but only so that a watermark need not wait out a long lead. `CarriedLeadTest` passes unchanged, and
both cases of `TwoClocksTest` fail at 2cfde16a.

Our first sketch had two holes, both found on paper. The era must begin one microsecond *above* a timestamp that was ahead, or a watermark exactly
there hides the writes that count on from it. And a query of two tables reads at the lower watermark, which can lie before the other table's era,
so the keeper's answer carries each table's start too.
