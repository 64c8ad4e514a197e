create table sales (id int primary key, code char(3), name varchar(9), price numeric(7,2), tags text[], at timestamptz)
insert into sales select i, 'c' || i % 3, 'n' || i % 5, i * 1.25, array['t' || i], timestamptz '2024-01-01Z' + i * interval '1 hour' from generate_series(1, 50) i
create table copied as select * from sales
select * from copied
select attname::text, format_type(atttypid, atttypmod) from pg_attribute where attrelid = 'copied'::regclass and attnum > 0
create table totals (kind, n) as select code, count(*), sum(price), avg(price), sum(id) / 7.0 ratio, 'x' label, null nothing, array_agg(id order by id) ids, jsonb_agg(1) j from sales group by 1
insert into totals (kind, n) select 'all', count(*) from copied
select kind, n, sum, round(avg, 12), round(ratio, 12), label, nothing, ids, j from totals
create table if not exists totals as select 1 / 0.0 from sales where false
create table totals as select 1
create table shape as select id, name from sales with no data
select * from shape
create table bad as select 1 / (id - 50) from sales
create table bad as select id, id from sales
create table bad (a, b) as values (1)
select * from bad
create temp table public.bad (a int)
refused: create table bad as select at - at from sales
refused: create table bad as select name collate "C" from sales
refused: create table bad as select upper(t) from (select 'École' collate "C" t) s order by 1
refused: create table bad as select array[name collate "C"] from sales union all select tags from sales
create table lettered as select lower('École' collate "C") collate "default" a, t collate "default" b, length(t), name, 'x'::name n from (select name, name collate "C" t from sales) s order by s.name collate "C"
select lower(a), b, length, name, n::text from lettered
drop table sales, copied, totals, shape, lettered
