# A thousand tablet servers

## The question

A watermark is the minimum over all of a table's tablets, so any server's stall is every analyst's. The simulator has no CPU time, no
garbage collector and no kernel, and one machine fits 40 servers only by starving them.

So: what is the p99 age over 1,000 real tablet servers in three zones, with 20,000 tablets and 2 million scattered mutations a second, and how often
do they really stall? What happens when a machine or a zone is lost, a sample server pauses, tablets split and move, and a rate is added?
The cluster grows in steps, eight servers to a machine of 8 cores, and stops at the first size that breaks.
