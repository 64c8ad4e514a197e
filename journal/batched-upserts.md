# Batches of conditional upserts, and hot counters

A driver's batch of 1,000 upserts ran at 80 to 240 rows a second if its statements needed the stored row: a counter, a newer-wins
condition, or an update of only some of the inserted columns. PostgreSQL does about 70,000. Each statement took a read and then a commit.

The manual promises that a connection's statements take effect one after another, with rising timestamps, and that none is applied
after one that fails. That rules out sending them all at once.

| option | verdict |
| --- | --- |
| Send the expressions to the tablet | Not built. Every replica would evaluate user SQL at apply, and an error there has to be the same on all of them. |
| Read the rows ahead, and send conditional mutations as one chain that stops at the first miss | Built. The chain existed for plain inserts. |
| Skip a statement whose condition was false on the row that was read ahead | Rejected. It would take effect before the statements ahead of it. It sends a `CHECK` mutation instead, which writes nothing. |
| Stage the batch on all its tablets, and then release it | Not built. Only this would make a batch that hops between tablets fast, and it is a commit protocol across tablets. |

A miss wastes the reads behind it, so a session reads ahead four times as many rows as last went through, between 8 and 256.

psycopg's `executemany`, 1,000 random keys, rows a second in the last two of four rounds (both of two, for ten tablets). One run each,
old after new, at a load average of 50 to 120 on 32 cores, so only the large differences mean anything.

| | one tablet: 162becc | now | ten tablets: 162becc | now |
| --- | --- | --- | --- | --- |
| counter | 209, 259 | 6,169, 5,829 | 71, 144 | 263, 388 |
| some columns | 299, 290 | 7,552, 9,480 | 224, 129 | 443, 398 |
| newer wins | 1,082, 991 | 6,451, 6,152 | 638, 574 | 126, 217 |

Scattered batches still pay a commit for each change of tablet. The last cell may be a real loss: a statement that changes nothing used
to cost a read, and its check now costs a commit when it is alone on its tablet.

## Hot counters

Sessions on one gateway took turns for a row through 4,096 striped locks, and gave up after 250 ms so that a stuck tablet could not hold
unrelated keys. With 400 clients the queue is longer than that, so nearly all gave up, and 140 writes were wasted for each commit.

A queue for each row needs no time limit, since only those who want the same row wait, and a cancel or `statement_timeout` ends the wait.
With 400 clients no write was wasted. The rate is still one read and one commit for each increment.
