set timezone = 'Asia/Kolkata'
create table crawl (url text primary key, host text generated always as (split_part(url, '/', 1)) stored, n int)
insert into crawl (url, n) select 'Hé' || i % 7 || '.org/' || i || '/x', i from generate_series(1, 300) i
sample: crawl
scanned: select host, count(*), sum(n) from crawl group by 1
select * from crawl where url = 'Hé1.org/1/x'
select * from crawl where url in ('Hé1.org/1/x', 'Hé2.org/2/x', 'none')
select * from crawl order by url limit 3
select n from crawl where host = 'Hé3.org'

-- It cannot be written, but every write can read it.
insert into crawl values ('a/1', default, 1) returning *
insert into crawl values ('a/2') returning host
insert into crawl values ('a/3', 'a', 1)
insert into crawl (url, host) select 'a/3', 'a'
insert into crawl (url, host) values ('a/3', null)
update crawl set host = 'b'
update crawl set host = default, n = length(host) where url = 'a/1' returning *
update crawl set host = default where url = 'a/1' returning *
insert into crawl (url, n) values ('a/1', 5), ('bb/1', 6) on conflict (url) do update set n = length(excluded.host || crawl.host) returning *
insert into crawl (url, n) values ('a/1', 5), ('c/1', 6) on conflict (url) do update set n = excluded.n
insert into crawl (url) values ('a/1') on conflict (url) do update set host = excluded.host
update crawl set n = -n where host = 'Hé2.org'
delete from crawl where host = 'Hé4.org'
delete from crawl where url = 'a/2' returning host
select * from crawl

-- Added to a table that has rows, in each way of cutting a key.
alter table crawl add site text generated always as (lower(substring(url from '^([^/.]+)\.'))) stored, add page int generated always as (split_part(url, '/', 2)::int) stored not null
alter table crawl add first char(2) generated always as (left(url, 1)) stored, add is_org boolean generated always as (url like '%.org/%' and not url ~ '7') stored
alter table crawl add rest text generated always as (case when strpos(url, '.') > 0 then substr(url, strpos(url, '.') + 1) else coalesce(nullif(left(url, 1), 'a'), '?') end) stored
alter table crawl add part text generated always as ((regexp_match(url, '/(\d+)'))[1] || (string_to_array(url, '/'))[1] || regexp_replace(md5(url), '[a-f].*', '')) stored
alter table crawl add cut varchar(20) generated always as (substring(url, 1, position('/' in url) - 1)) stored, add parts text[] generated always as (string_to_array(url, '/')) stored
select * from crawl
select site, first, is_org, count(*), sum(page), max(rest) from crawl group by 1, 2, 3
insert into crawl (url) values ('d/ +12 ') returning *
insert into crawl (url) values ('d/1'), ('d/x')
insert into crawl (url) values ('d/99999999999')
insert into crawl (url) values ('longer-than-twenty-letters/1') on conflict do nothing
select * from crawl where url > 'Z'
audit: crawl

-- An old key that gives no value leaves the table as it was.
alter table crawl add extra int, add bad int generated always as (split_part(url, '/', 1)::int) stored
alter table crawl add bad text not null generated always as (substring(url from 'org')) stored
alter table crawl add bad varchar(3) generated always as (url) stored
select * from crawl where url = 'a/1'

-- Names and the catalog.
alter table crawl rename column url to address
alter table crawl rename column n to url
alter table crawl add tail text generated always as (right(address, 3)) stored
alter table crawl alter host set default 'x'
alter table crawl alter host drop default
alter table crawl drop page, drop cut
insert into crawl (address) values ('d/x') returning *
select * from crawl
select column_name::text, is_generated::text, column_default::text, is_nullable::text, generation_expression like '%(address%' from information_schema.columns where table_name = 'crawl' and column_name in ('host', 'url', 'tail')
select attname::text, attgenerated::text, atthasdef from pg_attribute where attrelid = 'crawl'::regclass and attnum > 0 and not attisdropped
audit: crawl
truncate table crawl
insert into crawl (address) values ('e/1') returning host

-- Numbers and times.
create table events (bucket int generated always as (id / 1000) stored, id bigint, at timestamptz, local timestamp, hour timestamp generated always as (date_trunc('hour', local)) stored, day date generated always as ((at at time zone 'Europe/Berlin')::date) stored, utc timestamptz generated always as (date_trunc('day', at at time zone 'UTC') at time zone 'UTC') stored, year int generated always as (extract(year from local)) stored, digits text generated always as ((id % 100)::text) virtual, half float8 generated always as (floor(id::float8 / 2)) stored, wide numeric(30,2) generated always as (id * 1.5) stored, primary key (id, at, local))
insert into events (id, at, local) select i * 377 - 5000, timestamptz '2024-03-30 00:00Z' + i * interval '47 min', timestamp '1999-12-30' + i * interval '53 min' from generate_series(1, 100) i
sample: events
alter table events add small numeric(6,1) generated always as (id % 10) stored, add large numeric(30,1) generated always as (id % 10) stored
select * from events
select day, year, sum(bucket), sum(half), sum(wide), sum(small), sum(large) from events group by 1, 2
insert into events (id, at, local) values (9000000000000, now(), '2020-01-01')
audit: events

-- What is not a function of the key.
alter table events add bad date generated always as (at::date) stored
alter table events add bad timestamptz generated always as (date_trunc('day', at)) stored
alter table events add bad timestamptz generated always as (at + interval '1 day') stored
alter table events add bad timestamptz generated always as (now()) stored
alter table events add bad float8 generated always as (random()) stored
alter table events add bad int generated always as (bucket + 1) stored
alter table events add bad int generated always as (nothing) stored
alter table events add bad int generated always as ((select 1)) stored
alter table events add bad int generated always as (sum(id)) stored
alter table events add bad int generated always as (generate_series(1, id)) stored
alter table events add bad int generated always as (local) stored
alter table events add bad int generated always as (nothing(id)) stored
alter table events add bad int default 1 generated always as (id) stored
refused: alter table crawl add bad int generated always as (url + 1) stored
refused: alter table events add bad text generated always as (id / 7.0) stored
alter table events add bad int generated always as (id / (id - id)) stored, drop half
select sum(half) from events
alter table events add last int generated always as (id % 10 + 1) stored, drop half
select sum(last) from events
select sum(half) from events
refused: create table bad (a int, b int generated always as (a) stored, primary key (a, b))
refused: create table bad (a int, b int generated always as (a) stored)
refused: create table bad (a int generated always as identity primary key)
create table required (k text primary key, host text not null generated always as (split_part(k, '/', 1)) stored, hits int)
insert into required (k, hits) values ('a/1', 1) on conflict (k) do update set hits = excluded.hits
insert into required (k, hits) values ('a/1', 2), ('b/1', 3) on conflict (k) do update set hits = excluded.hits
select * from required
drop table crawl, events, required
