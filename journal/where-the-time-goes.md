# Where the time goes

## The question

Three runs on [twenty shards](twenty-shards.md) gave ages of seconds, and none of them said which phase of a panel took that time, or checked an answer.
One machine cannot say: it has no network, and cannot hold 400 million rows twice with 8 cores for each shard.
So, at full size: how is a panel's age divided among the watermark, the shards and the gateway, why is the last shard last, and are the answers right?
The smallest cluster for that is 20 machines of 8 cores for the shards and the source, four gateways, three small controllers and one machine for the analysts.
