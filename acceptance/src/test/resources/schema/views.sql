set timezone = 'UTC'
create table pages (id int primary key, host text, bytes bigint, fetched timestamptz, spare int)
insert into pages select i, 'h' || i % 7, i * 10, timestamptz '2024-03-01' + i * interval '1 hour', i from generate_series(1, 500) i
sample: pages
create view big as select id, host, bytes from pages where bytes > 1000
create view everything as select * from public.pages p
create view by_host (site, pages) as select host, count(*), sum(bytes) as total from big group by 1
create view early as select count(*) from pages where fetched < '2024-03-05'
create view joined as with h as (select * from by_host) select b.id, h.total from big b join h on h.site = b.host
create view shared_names as select count(*) from pages a join pages b using (spare)
create view constants as values (1, 'one'), (2, 'two')
select * from big
select * from by_host order by site
scanned: select host, sum(bytes) from big where id < 400 group by 1
select * from joined where id < 120
select big.id, x.b from big, constants x (a, b) where big.id = x.a + 200
select (select max(total) from by_host), to_json(c) from constants c
with pages as (select 1 as id), big as (select 2 as id) select * from by_host
select _commit_ts from everything
refused: select * from big tablesample bernoulli (10)
refused: insert into big values (1000, 'h', 5000)
refused: create view checked as select * from pages with check option

-- A view's literals keep the time zone in which it was made.
set timezone = 'Asia/Tokyo'
select * from early
set timezone = 'UTC'

-- The catalog.
select table_name::text, table_type::text from information_schema.tables where table_name in ('pages', 'big')
select column_name::text, data_type::text, ordinal_position::int from information_schema.columns where table_name = 'by_host'
select viewname::text, definition ilike '%bytes > 1000%' from pg_views where viewname = 'big'
select relkind::text, pg_get_viewdef(oid) ilike '%from big%' from pg_class where oid = 'by_host'::regclass

-- Mistakes.
create view big as select 1
create view pages as select 1
create or replace view pages as select 1
create table big (id int primary key)
create view twice as select id, id from pages
create view surplus (a, b) as select 1
create view missing as select nothing from pages
create view missing as select * from nothing
create or replace view big as select id, host from pages
create or replace view big as select id, host, bytes::int from pages
create or replace view big as select id, host as site, bytes from pages
drop table big
drop view pages
drop view nothing
drop view if exists nothing
truncate big
alter table big add column more int
alter view pages rename to other

-- Replacing, and what depends on what.
create or replace view big as select id, host, bytes, spare as site from pages where bytes > 2000
select * from joined where id < 220
drop view big
drop table pages
alter table pages drop column spare
drop view everything, shared_names
alter table pages drop column spare
drop view by_host, big
drop view by_host, joined
select * from by_host
alter table pages drop column spare cascade
select * from big
select * from early

-- A view follows renames, and sees no column that came later.
create view everything as select * from pages
create view above as select e.*, host || '!' as loud from everything e
alter table pages add column extra int default 7
alter table pages rename column host to site
alter table pages add column host text default 'new'
alter table pages rename to crawled
create table pages (id int primary key, host int)
alter view everything rename to all_pages
alter table above rename to top
select * from top where id < 5
select * from all_pages where host = 'h3'
drop table pages
truncate crawled
insert into crawled values (1, 'again', 1, null)
select * from top
drop table crawled cascade
select * from top
drop view constants
select count(*) from pg_views where schemaname = 'public'

-- A whole row has the columns that its table has now.
create table laps (id int primary key, took text)
insert into laps values (1, 'long')
create view as_json as select to_jsonb(l) as doc, (select to_jsonb(s) from (select l.*) s) as kept from laps l
alter table laps rename took to lap_time
alter table laps add column extra int default 3
select * from as_json
create view price as select id::numeric(5,1) as p from laps
create or replace view price as select id::numeric(8,3) as p from laps
create or replace view price as select (id + 1)::numeric(5,1) as p from laps
select * from price
create view whole as select id, to_jsonb(l) as doc, (select json_agg(o.*)::text from laps o (n, t)) as docs from laps l
with c as (select * from laps) select to_jsonb(l), to_jsonb(c), to_jsonb(p) from laps l (n), c c (n), price p (n)
create view timed as select to_jsonb(l) as doc from laps l where lap_time is not null
alter table laps drop column extra
select * from whole
alter table laps drop column lap_time
alter table laps drop column lap_time cascade
select viewname from pg_views where schemaname = 'public' order by 1
select * from whole
alter table laps add column lap_time int default 7
select * from whole
drop table laps cascade
