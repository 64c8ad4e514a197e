-- Common tables with ties, floats or draws. Each query has one answer only if its table is computed once.
with s as (select lang, sum(sqrt(bytes::float8) + score) total from docs group by lang) select count(*) from s where total = (select max(total) from s)
with s as (select host, avg(score * 1.1) m, stddev(bytes) sd from docs group by host) select (select count(*) from s a join s b on (a.host, a.m, a.sd) is not distinct from (b.host, b.m, b.sd)) - count(*) from s
with s as materialized (select bytes, row_number() over (partition by host order by status) n from docs) select (select sum(bytes) from s where n = 1) + (select sum(bytes) from s where n > 1) - (select sum(bytes) from s)
with top as (select url, count(*) n from docs group by 1 order by 2 desc limit 10) select count(*) from top a join top b using (url)
with top as (select url, count(*) n from docs group by 1 order by 2 desc limit 10) select count(*) from docs d join top using (url) where url in (select url from top)
with top as (select url, sum(status * 0.5::float8) n from docs group by 1 order by 2 desc limit 10) select count(*) from docs d join top using (url) where url in (select url from top)
with s as (select url, bytes from docs where bytes > 0 order by status limit 100) select round(sum(100.0 * bytes / (select sum(bytes) from s))) from s
with s as (select distinct on (lang) lang, url from docs order by lang, status) select count(*) from s where url in (select url from s)
with s as (select url from docs limit 7), t as (select url from s limit 5) select count(*) from t a join t b using (url) join s using (url)
with s as (select lang, string_agg(url, ',') urls, array_agg(url) list from docs group by lang) select count(*) from (select * from s union select * from s) u
with r as (select random() x) select a.x = b.x from r a, r b
with r as (select id, gen_random_uuid() u from mixed) select count(*) from r a join r b using (u)
with r as (select id, random() < 0.5 heads from mixed) select count(*) from (select id from r where heads union all select id from r where not heads) u
with run as (select gen_random_uuid() u) select count(distinct (select u from run where id > 0)) from mixed
with run as (select gen_random_uuid() u) select count(distinct l.u) from mixed m, lateral (select u from run where m.id > 0) l
select count(*) filter (where (with r as (select random() + m.id x) select a.x = b.x from r a, r b)) from mixed m
select code, (with s as (select url from docs d where d.lang = l.code limit 3) select count(*) from s a join s b using (url)) from langs l order by code
select code, n from langs l, lateral (with s as (select url from docs d where d.lang = l.code order by status limit 3) select count(*) n from s where url in (select url from s)) x order by code
with recursive seed as (select random() x), r (n, x) as (select 1, x from seed union all select n + 1, seed.x from r, seed where n < 5) select count(distinct x) from r
with s as (select id, i / 3.0 q, coalesce(n, 0) c from mixed order by id limit 9) select a.id, a.q, b.c, (a.q * 3)::text, b.c::text, a.q * 3 = b.q * 3 from s a join s b using (id) order by a.q, id
with s as (select account_id, sum(qty / 6.0) q from sales group by 1) select account_id, round(q), floor(q * 2) from s where q >= (select round(avg(q), 1) from s) order by 1
with s as (select id from mixed order by id desc limit 3) select array(select id from s), (select string_agg(id::text, ',') from s)
with s as (select id, i from mixed order by id limit 9) select case when count(*) > 100 then (select sum(1 / (id - id)) from mixed) end, (select max(id) from s) from s
