# Twenty shards of real size

## The question

Every figure for dashboards came from two shards, on the argument that every shard sees every query. That leaves out what only many
shards have: the slowest of twenty sets each panel's time, and a gateway merges ten times the groups. One machine cannot hold
400 million sampled rows twice, nor give each shard 8 cores.

So: do 20 shards of 20 million rows keep the times of two, for 300 and 3,000 analysts, while a sample server dies and a rate is added?
The smallest cluster for that is 20 machines of 8 cores, which also hold the source, beside four gateways, three controllers and one for the analysts.
Three machines come first, to try the launcher and to time the load.
