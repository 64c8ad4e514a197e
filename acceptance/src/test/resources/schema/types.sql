set timezone = 'Asia/Kolkata'
create table docs (id int primary key, meta jsonb, tags text[] default '{}', sizes int[], lang char(3) default 'en')
insert into docs select i, jsonb_build_object('status', 200 + i % 3, 'server', 's' || i % 5, 'links', jsonb_build_array(i % 4, 'x')), array['t' || i % 3, 'u' || i % 7], array[i % 5, i], left('eng', 1 + i % 3) from generate_series(100, 700) i
sample: docs
insert into docs values (1, '{"b":1, "a":{"z":[1.0,2e2,-0,null],"y":"\u00e9\n"}, "b":2.50, "aa":true}', '{a,"b c",NULL,"NULL","","q\"\\",例え}', '{1,NULL,3}', 'x') returning *
insert into docs values (2, 'null', '{}', '{}', ''), (3, null, null, null, null), (4, ' "text" ', array['a', null], array[2, 1], 'ab     '), (5, '[1, [2], "a"]', '{"[1]"}', array[1.6], 'é')
insert into docs (id, meta) values (6, '{"n": 1.0}'), (7, '{"n": 1}'), (8, '{}'), (9, '12')
select * from docs where id < 102
select * from docs where id = 1
select * from docs where id in (2, 3, 4)
select * from docs order by id limit 12
copy: docs

-- jsonb
scanned: select meta->>'server', count(*), sum((meta->>'status')::int) from docs group by 1
scanned: select count(*) from docs where meta->>'server' = 's1' and meta @> '{"status": 201}' and meta ? 'links'
scanned: select l, count(*) from docs, jsonb_array_elements_text(meta->'links') l group by 1
select count(distinct meta), count(meta), count(*) filter (where meta = '{"n": 1.00}') from docs
select count(*), min(id) from docs group by meta
select count(*), min(id) from docs group by meta->'n'
select id from docs where id < 110 order by meta, id
select id from docs order by meta desc, id limit 5
select a.id, b.id from docs a join docs b on a.meta = b.meta where a.id < 10
select id from docs where meta in ('{"n": 1}', '12.0')
select id, meta #> '{a,z,1}', meta #>> '{a,y}', meta['a']['z'], jsonb_typeof(meta), meta::text, meta || '{"k": 1}', meta->0 from docs where id < 10
select id, jsonb_set(meta, '{a,z,1}', '"new"'), jsonb_set(meta, '{c}', to_jsonb(id)), jsonb_set(meta, '{c}', '1', false), jsonb_set(meta, '{x,y}', '1'), jsonb_set(meta, '{}', '1'), jsonb_set(meta, '{b}', null) from docs where id in (1, 3, 6, 8)
select p, jsonb_set(meta, array[p], '0'), jsonb_set(meta, array[p], '0', false), jsonb_insert(meta, array[p], '0'), jsonb_insert(meta, array[p], '0', true), meta #- array[p], meta - p::int, jsonb_set(meta, array['1', p], '0') from docs, unnest(array['0', '2', '3', '9', '-1', '-3', '-4']) p where id = 5
select meta - 'a', meta - array['b', 'aa', null], meta #- '{a,z,-1}', jsonb_insert(meta, '{new}', '[]') from docs where id = 1
select jsonb_set('[]', '{3}', '1'), jsonb_set('{}', '{a}', '1', false), '[]'::jsonb #- '{a}', '["a", "b", 1]'::jsonb - 'a'
select jsonb_set(meta, '{a}', '1') from docs where id = 9
select jsonb_set(meta, '{a}', '1') from docs where id = 5
select jsonb_set(meta, array['a', null], '1') from docs where id = 1
select jsonb_insert(meta, '{b}', '1') from docs where id = 1
select meta - 0 from docs where id = 1

-- Arrays
scanned: select t, count(*) from docs, unnest(tags) t group by 1
scanned: select unnest(sizes) % 10, count(*) from docs group by 1
scanned: select tags[1], count(*), sum(cardinality(sizes)) from docs where 't1' = any(tags) or tags @> '{a}' or sizes && array[0, 2] group by 1
select id, tags[2], sizes[2:3], array_length(tags, 1), cardinality(sizes), 1 = any(sizes), 0 < all(sizes), tags <@ '{a,b}', tags::text, array_to_string(tags, '|'), tags || 'z'::text, to_jsonb(tags), tags is null from docs where id < 10
select id, tags @> array[null::text], tags && array[null::text], tags @> '{}', sizes && '{}', sizes = '{1,NULL,3}', sizes <> '{}', sizes < '{1,2}', sizes > '{1,2}', 'a' <> all(tags) from docs where id < 10
select tags, count(*) from docs group by 1
select count(distinct tags) from docs
select id from docs order by sizes, id limit 12
select id, s, n from docs, unnest(sizes) with ordinality u (s, n) where id < 102
select a.id, b.id from docs a join docs b on b.id = any(a.sizes) where a.id < 103
select id, tags::text::text[], sizes::text::bigint[], sizes::text[], sizes::float8[] from docs where id < 10
select lang::text::int[] from docs where id = 1
select ('{' || lang || '}')::int[] from docs where id = 1

-- char(n)
scanned: select count(*) from docs where lang = 'en'
scanned: select lang, count(*) from docs group by 1
select id, lang, length(lang), octet_length(lang), lang || '|', lang = 'x', lang like 'x', lang < 'b', lang in ('ab', 'x '), upper(lang), lang::text, concat(lang, '|') from docs where id < 10
select min(lang), max(lang), count(distinct lang) from docs
select to_json(d) from docs d where id = 1
select id from docs order by lang desc, id limit 9

-- Joined tables, and conditions on one row that the gateway tests.
create table langs (id int primary key, lang char(5), aliases text[], about jsonb)
insert into langs values (1, 'en', '{t1,u2}', '{"n": 1.00}'), (2, 'x', '{a}', '12'), (3, 'eng', null, null)
sample: langs
select l.id, l.lang, count(*) from docs d join langs l using (lang) group by 1, 2
select l.aliases, count(*) from docs d join langs l on d.tags && l.aliases group by 1
select l.about, count(*) from docs d join langs l on d.meta = l.about group by 1
select a, count(*) from docs d join langs l on l.id = d.sizes[1], unnest(l.aliases) a group by 1
select count(*) from docs where lang in (select lang from langs) and tags[1] in (select unnest(aliases) from langs)
select count(*) from docs where tags in (select aliases from langs)
select lang from docs where id = 1 and lang = 'x' and meta->>'aa' = 'true' and 3 = any(sizes)
update langs set id = id where id = 1 and lang = 'en' and about = '{"n": 1}' returning lang
update langs set lang = case when lang = 'x ' then 'y' else 'n' end where id = 2 and aliases = '{a}' returning *
insert into langs values (3, 'eng ') on conflict (id) do update set aliases = '{same}' where langs.lang = excluded.lang returning *
drop table langs

-- Writes
update docs set meta = jsonb_set(meta, '{seen}', 'true'), tags = array_append(tags, 'new'), lang = 'de' where id between 100 and 110
update docs set sizes = sizes || 4, meta = meta || '{"z": 0}', lang = lang || 'y' where id = 1 returning *
insert into docs (id, meta, tags) values (6, '{"m":  2}', '{x}'), (10, '{"m":  3}', '{y}') on conflict (id) do update set meta = docs.meta || excluded.meta, tags = docs.tags || excluded.tags
insert into docs (id, meta, tags) values (7, '{"b":1,"a":2}', '{x}') on conflict (id) do update set meta = excluded.meta, tags = excluded.tags
insert into docs select id + 1000, meta, tags, sizes, lang from docs where id < 10
delete from docs where tags @> '{t2,u2}' or meta->>'server' = 's4'
alter table docs add column flags bool[] not null default '{t,f}', add column extra jsonb default '{"b":1,"a":2}', add column code char(2) default 'z', add column raw bytea[] default array['\x01'::bytea]
select * from docs
scanned: select f, extra->>'a', code, count(*) from docs, unnest(flags) f group by 1, 2, 3
audit: docs
insert into docs (id, meta) values (20, '{"a": }')
insert into docs (id, meta) values (20, '"\u0000"')
insert into docs (id, meta) values (20, '{}'::text)
insert into docs (id, sizes) values (20, '{1,x}')
insert into docs (id, sizes) values (20, '{3000000000}')
insert into docs (id, lang) values (20, 'long')
update docs set lang = lang || 'long' where id = 1
refused: insert into docs (id, sizes) values (20, '{{1},{2}}')
refused: insert into docs (id, sizes) values (20, '[0:1]={1,2}')
refused: update docs set sizes[1] = 5
refused: create table keyed (k jsonb primary key)
refused: create table keyed (k text[] primary key)
refused: create table keyed (k char(2) primary key)
refused: create table keyed (k int primary key, v jsonb[])

-- Arrays of every type
create table lists (id int primary key, a int2[], b int8[], c float4[], d float8[], e numeric(30,3)[], f date[], g timestamp[], h timestamptz[], i bytea[], j uuid[], k varchar(2)[], l bool[])
sample: lists
insert into lists values (1, '{-32768,NULL}', '{9223372036854775807}', '{0.1,NaN,-Infinity,1e-40}', '{0.1,1e300,Infinity,2.5e-310,-0}', '{1.2345,-100000000000000000000000.5,NULL}', '{2024-02-29,"0044-03-15 BC"}', '{"1969-12-31 23:59:59.999999"}', '{"2024-01-01 00:00:00.000001+02",NULL}', '{"\\x00ff",""}', '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}', '{ab,"c   "}', '{t,f,NULL}')
insert into lists (id) values (2)
insert into lists (id, a, c, e, f, h, k) values (3, array[1, 2], array[1.5], array[1, 2.5], array[date '2020-01-01'], array[timestamptz '2020-01-01'], array['x'])
select * from lists
select * from lists where id = 1
select unnest(a), unnest(b), unnest(c), unnest(d), unnest(e), unnest(f), unnest(g), unnest(h), unnest(i), unnest(j), unnest(k), unnest(l) from lists
select t.*, count(*) from lists, unnest(a, b, c, d, e, f, g, h, i, j, k, l) t (a, b, c, d, e, f, g, h, i, j, k, l) group by 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12
select id, e[1] * 2, f[1] + 1, h[1], 'ab' = any(k), e @> array[2.5] from lists
update lists set a = a || a, b = b || b, c = c || c, d = d || d, e = e || e, f = f || f, g = g || g, h = h || h, i = i || i, j = j || j, k = k || k, l = l || l where id = 1 returning *
update lists set e = array_append(e, 0.0005), i = array_reverse(i)
select * from lists
insert into lists (id, k) values (4, '{long}')
copy: lists
audit: lists
select attname::text, format_type(atttypid, atttypmod) from pg_attribute where attrelid in ('docs'::regclass, 'lists'::regclass) and attnum > 0
select column_name::text, data_type::text, udt_name::text, character_maximum_length::int, column_default::text from information_schema.columns where table_name = 'docs' and column_name <> 'raw'
drop table docs, lists
