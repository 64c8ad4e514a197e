# With `tablet.max_pins` at its least, exact reads and backups hung

**Found by** an independent tester (a model), with every live setting at its least. Another narrowed it to this setting.

**How it showed.** On 41 tablets an exact read tried for 30 s, and then said that the tablets changed too fast. A backup was still waiting after 50 s.

**Cause.** A reader's own pins filled the bound, so one that needed more replicas on a server than that could never end. A pin that was refused after its entry was logged looked like a tablet that had changed.

**Fix.** A server's oldest reader may pass the bound. Any other gets the error that names the setting.
Review found that two readers could each be the oldest on a server that the other needed, and both wait for 30 s. A reader that is refused now lets go of its pins after a random while, and starts again.

**Cost.** A server can hold one more pin than the bound for each of its replicas.

**What lost.** Letting go at every `53000`: a server that is behind with writes gives that too, and a reader of many tablets would start over until its time was up. The refusal's hint tells the two apart.
One order of all readers would need no chance, but a new field in every pin's log entry.

**Test.** `PinTest.aLoneReaderPinsMoreTabletsThanTheBound`, `PinningTest` and `RivalReadersTest`. Three racing readers at a bound of 1 failed without the second fix, and passed with it. They still ran out of their 30 s once, on a machine with eight times as much work as cores, so no test races them.
