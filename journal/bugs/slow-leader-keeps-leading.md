# A controllers' leader with a slow link kept leading

**Found by** review, and seen on real processes behind a proxy of 120 kbit/s.

**How it showed.** Sample reads took seconds and DDL timed out, for as long as the link was slow.

**Cause.** A follower asked to lead only when most nodes had got no heartbeat through for 5 s.

**Fix.** A node whose heartbeat is late, or whose call goes unanswered, times one small call to each controller every second. If the leader takes over 200 ms, and four times as long as both followers, five times more often than not, it complains to them.
A follower asks to lead once half the gateways, sample servers or tablet servers complain.

Judging the leader by its commits was considered, and lost: the controllers' own few messages get through. Both followers must be quick, or a slow machine would complain to its own controller, and draw the leadership to itself.

**Cost.** Nothing is sent while all is well. A leader that is merely overloaded hands over too, at most once to each controller in two minutes. It needs cluster version 0.5.

**Test.** `SlowLeaderTest`.
