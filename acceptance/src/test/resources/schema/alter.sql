set timezone = 'UTC'
create table items (a text default 'first', id int primary key, b int not null default 5, c text)
insert into items select 'a' || i, i, i, 'old' || i from generate_series(1, 300) i
sample: items

-- A dropped column's values never come back.
alter table items drop column c
select * from items where id < 4
select c from items
alter table items add column c text
select count(*), count(c) from items
insert into items values ('x', 301, 1, 'new')
select * from items where id > 299
alter table items drop a, drop column if exists nothing, add d int not null default 9, add column if not exists b int
insert into items values (302, 2, 'positional') returning *
insert into items (id, c) values (302, 'upsert'), (303, 'fresh') on conflict (id) do update set c = excluded.c
update items set b = b + 1 where id < 10
update items set c = 'one' where id = 20 returning *
select * from items
select to_json(i) from items i where id = 302
select * from items i (p, q) where p = 3
select "........pg.dropped.1........" from items
insert into items (id, "........pg.dropped.1........") values (400, 'x')
select column_name::text, ordinal_position::int, column_default::text, is_nullable::text from information_schema.columns where table_name = 'items'
select attname::text, attnum from pg_attribute where attrelid = 'items'::regclass and attnum > 0 and not attisdropped
copy: items
audit: items

-- Renames, of the key too.
alter table items rename column b to tmp
alter table items rename d to b
alter table items rename tmp to d
alter table items rename id to item_id
select * from items where item_id < 3
select sum(b), sum(d) from items
alter table items rename item_id to id
alter table items rename to things
select count(*) from items
select sum(d) from things
alter table if exists items rename to nothing
alter table if exists items drop column b

-- Another default changes no row that exists.
alter table things alter column b set default 2 * 21
alter table things alter d drop default
insert into things (id) values (304)
alter table things alter d drop not null
insert into things (id) values (304)
insert into things (id, c) values (305, 'u') on conflict (id) do update set c = excluded.c
update things set b = default where id = 1
select * from things where id < 3 or id > 302
alter table things add column seen timestamptz not null default now(), add column day date default current_date
select count(distinct seen), bool_and(seen < now() and seen > now() - interval '1 hour'), min(day) >= current_date - 1 from things
insert into things (id) values (306) returning seen = now(), day = current_date
insert into things (id, c) values (307, 'u') on conflict (id) do update set c = excluded.c
select count(distinct seen) from things
audit: things
create table events (id uuid primary key default gen_random_uuid(), at timestamp default current_timestamp, due timestamptz default now() + interval '1 day', n int)
insert into events (n) values (1), (2)
insert into events (n) select generate_series(1, 50)
insert into events default values returning due - now(), at = localtimestamp
sample: events
select count(distinct id), count(distinct at) from events
select column_default::text from information_schema.columns where table_name = 'things' and column_name in ('seen', 'd')

-- Mistakes change nothing.
alter table things drop column c, drop column nothing
alter table things rename c to b
alter table things rename nothing to other
alter table things rename to events
alter table things alter b set default 'x'
alter table things alter b set default now()
alter table things alter b set default d
alter table things alter b set default (select 1)
alter table things alter b set default count(*)
alter table things alter id drop not null
refused: alter table things drop column id
refused: alter table things alter b type bigint
refused: alter table things add column token uuid default gen_random_uuid()
select id, b, c, d from things where id > 300
create table ordered (id int primary key, a int, b int default 1, c int default 1)
insert into ordered values (1, 1, 1, 1)
alter table ordered add a text default 'new', drop a
alter table ordered add if not exists b int default 2, drop b
alter table ordered add d int, drop if exists d
alter table ordered add e int, drop e
alter table ordered alter f set default 3, add f int default 4
alter table ordered alter c set default 5, alter c drop default, drop c, add c int default 6
insert into ordered (id) values (2)
select * from ordered
drop table things, events, ordered
