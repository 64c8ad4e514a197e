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
create table lettered as select lower('École' collate "C") collate "default" a, t collate "default" b, length(t), name, 'x'::name n from (select name, name collate "C" t from sales) s order by s.name collate "C"
select lower(a), b, length, name, n::text from lettered
drop table sales, copied, totals, shape, lettered
-- A column keeps its collation.
create table words (k text collate "C" primary key, plain text, c varchar(9) not null collate "C" default 'É', u text collate pg_c_utf8, list text[] collate "C", low text generated always as (lower(k)) stored, d text collate "default")
insert into words (k, plain, u, list, d) values ('AÉ', 'Ü', '٣É', '{É}', 'É'), ('Ñ', 'É', 'Ü', '{Ü}', 'Ü')
select lower(k), lower(plain), lower(c), u ~ '^\d', lower(list[1]), low, lower(d), lower(plain || k), k ilike 'aé' from words
select lower(k collate "default"), upper(lower(plain) || c) from words where k = 'AÉ'
alter table words add column added text collate "C" default 'É'
alter table words rename column c to renamed
update words set plain = lower(renamed) || lower(plain) where k = 'Ñ' returning plain, lower(added)
insert into words (k, renamed) values ('Ñ', 'Ü') on conflict (k) do update set d = lower(excluded.renamed) || lower(words.added)
select lower(renamed), lower(added), plain, d from words
select column_name, collation_name from information_schema.columns where table_name = 'words'
select attname, collname from pg_attribute join pg_collation c on c.oid = attcollation where attrelid = 'words'::regclass and collname <> 'default'
create table bad (n int collate "C")
create table "É" as select plain collate "C" a, upper(k) b, array[plain collate "C"] c, plain, k collate "default" e, length(k) from words
select lower(a), lower(b), lower(c[1]), lower(plain), lower(e), length from "É"
create table names as select relname::text t, relname, convert_from('\xc389', 'UTF8') f from pg_class where relname = 'É'
select lower(t), lower(relname), lower(f) from names
select lower(convert_from(convert_to(plain, 'UTF8'), 'UTF8')), lower(convert_from(convert_to(plain, 'UTF8'), 'UTF8') collate "default") from words
create view decoded as select convert_from(convert_to(plain, 'UTF8'), 'UTF8') t from words
create function decoded_lower(b bytea) returns text return lower(convert_from(b, 'UTF8'))
select lower(t), decoded_lower('\xc389') from decoded
create table defaulted (id int primary key, t text default lower(convert_from('\xc389', 'UTF8')))
insert into defaulted (id) values (1) returning t
-- A whole row is the same whatever its collations are.
create view lettered as select k, plain collate "C" as t from words
create view whole as select to_jsonb(lettered) j from lettered
create or replace view lettered as select k, plain collate "C" as t, u from words
select to_jsonb(x) from lettered x (p, q)
select j from whole
select to_jsonb(x) ? 'k', to_jsonb(x) ? 'p' from words x (p)
drop view whole, lettered, decoded
drop function decoded_lower
drop table words, "É", names
