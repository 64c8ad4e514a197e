# A date that was wrong for seconds mislabelled a history for good

**Found by** an independent tester (a model), on real processes.

**How it showed.** A controller's date was two days ahead for a few seconds. Every later `as_of` was 172,778 s ahead, also after `accept_date()`.

**Cause.** `as_of` was the pin's timestamp, and the cluster's clock never comes back.

**Fix.** A time has a date and a watermark. Schedules, labels and expiry go by the date.

| the date | verdict |
| --- | --- |
| The measured date | It leaves out a stop of every node. After a night without the cluster, every label would be wrong until `accept_date()`, in plain use. |
| The gateway's own | One machine with a wrong date would mislabel times. |
| **The gateway's, between the measured date and the clock** | While those two agree, which is the rule, it has no say, and `as_of` is the watermark as before. |

A leap of every date looks like the end of a sleep. So a gateway whose date has leapt takes no time for a minute. If the date stays wrong for longer, the times of that while are mislabelled, and nothing can know it.
They must not hold up later ones, and neither may those that 0.6 labelled ahead. So a copy may now go before a listed time, in a gap that reads leave out, and a period that has a time gets no other.

**Cost.** Up to a minute's delay after a sleep. Until `finish_upgrade`, gateways go by the clock.

**Test.** `HistoryDateTest`, and `HistoryChangesTest.timesGoOnByTheRightDateAfterOneWasKeptByAWrongOne`.
