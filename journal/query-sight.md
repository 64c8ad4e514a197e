# Seeing queries, and letting tools see the catalog

A trial as a new user could not find a slow query or limit an analyst, and Power BI's driver failed at connect. Nothing here was timed.

## Sessions of all gateways

| option | verdict |
| --- | --- |
| Gateways report their sessions in heartbeats | No. The controllers would carry thousands of texts all the time, for a rare question, and they would be a second old. |
| The gateway's number in the process id | No. Ids have 31 bits, and gateways have no small number that is never reused. |
| Ask every gateway when someone wants to know | Built. It also works without the controllers, from the last list of gateways. |

Process ids stay random, so two of 3,000 sessions share one with a chance of about 0.2%. A signal looks its target up first, and refuses an id that it finds twice.
A client's cancel request carries a secret, so it can simply go to all gateways. Anyone can send one without logging in, so only 64 are passed on at once.

A connection limit uses the same question. A session lists itself and then counts, so two logins that race for the last place can both fail, and never both
pass. PostgreSQL does the same. A gateway that does not answer is not counted: refusing logins because another gateway is down would be worse.

## Ceilings

PostgreSQL's `ALTER ROLE … SET` gives only a starting value, which any user can lift. A second syntax for ceilings would leave the usual one as a trap, so the
four settings that limit cost are both. The sample's ceiling needed no check of queries, because `TABLESAMPLE` is already refused under a sample.

## The catalog

The real drivers found more than the list of failing queries did. Npgsql 4.0.17, the line that Power BI ships, was built from its source; once it could connect,
three more of its calls failed on missing columns of `information_schema`. jOOQ's generator needed `routines`. So the tables of things that Minitable lacks now have all of
PostgreSQL's columns, as data, in place of the few that some client had asked for.

As a test on unseen queries, those that the Cube project has captured from BI tools were replayed: of the 76 that PostgreSQL accepts, 70 ran at the first try. Two
gaps were then filled. The rest need `pg_cast`, `pg_operator`, `pg_locks` and `pg_timezone_abbrevs`, which were left out because an empty table would be false.
Only success was compared, not rows.

Superset 4.1.2 connected, listed tables, made a dataset and ran six kinds of chart and a SQL Lab query through its API, on a 10% sample.
