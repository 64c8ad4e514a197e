-- One query a line. Aliases of tables have at most two letters, so that TABLESAMPLE can be put after them.
select count(*) from docs
select count(*), count(lang), count(distinct lang), count(distinct host), count(1), count(null) from docs
select sum(bytes), avg(bytes), min(bytes), max(bytes), sum(status), avg(status), sum(score), avg(score) from docs
select sum(amount), avg(amount), min(amount), max(amount), sum(quantity), sum(amount * quantity), sum(amount) / sum(quantity) from orders
select sum(bytes) / count(*), sum(status) / count(*), sum(bytes) / 1024 / 1024 from docs
select min(url), max(url), min(fetched), max(fetched), max(fetched) - min(fetched), max(title) from docs
select min(region), max(day), bool_and(paid), bool_or(paid), every(quantity >= 0), bit_or(quantity), bit_and(quantity), bit_xor(seq) from orders
select stddev(bytes), stddev_pop(score), variance(status), var_pop(bytes), var_samp(score) from docs
select corr(bytes, score), covar_pop(bytes, score), covar_samp(bytes, status), regr_slope(score, bytes), regr_intercept(score, bytes), regr_r2(score, bytes), regr_count(score, bytes) from docs
select variance(2147483647 - (bytes % 2)::int), stddev_pop((bytes % 3)::int - 2147483640), var_pop(status::smallint), stddev(status) filter (where false) from docs
select corr(score, 1), regr_slope(score, 1), stddev(score) filter (where false) from docs
select sum(s), sum(i), sum(b), sum(n), sum(w), avg(s), avg(b), avg(n), avg(r), avg(f), min(r), max(v), min(ts), max(tz), sum(ts - d), avg(ts - d), avg(age(ts, d)) from mixed
select count(*), sum(amount), avg(amount), max(label), count(distinct label), array_agg(id), string_agg(label, ','), bool_or(id > 0) from vacant
select label, count(*) from vacant group by label
select label, count(*), sum(amount) from vacant group by rollup (label)
select percentile_cont(0.5) within group (order by amount), mode() within group (order by label) from vacant
select * from vacant
select count(*), sum(bytes), coalesce(sum(bytes), 0), max(score) from docs where false
select lang, count(*) from docs group by lang
select lang, count(*) as pages from docs group by 1 order by pages desc, lang limit 3
select lang, status, count(*), sum(bytes) from docs group by lang, status order by 1 desc, 2 nulls first
select host, count(*) from docs group by host having count(*) > 30 order by count(*) desc, host
select host from docs group by host having sum(bytes) > 1000000 and avg(score) > 2 order by max(fetched)
select count(*) from docs having count(*) > 0
select 1 from docs having 1 < 2
select upper(lang) as code, count(*) from docs group by code
select status / 100 as status, count(*) from docs group by status
select status / 100 * 100 + 1, count(*) from docs group by status / 100
select case when bytes < 1000 then 'small' when bytes < 50000 then 'medium' else 'large' end as size, count(*) from docs group by 1 order by 1
select 'all' as scope, count(*) from docs group by 1
select url, host, title, count(*) from docs group by url order by url limit 20
select count(*) filter (where status = 200), sum(bytes) filter (where lang = 'en'), avg(score) filter (where false), count(distinct host) filter (where score > 7) from docs
select lang, round(100.0 * count(*) filter (where status >= 400) / count(*), 2) as errors from docs group by lang
select lang, sum(case when status = 200 then 1 else 0 end)::float / count(*), avg(case when status = 200 then 1.0 else 0 end), avg((status = 200)::int) from docs group by lang
select lang, round(avg(bytes)), round(avg(bytes), 1), round(avg(score)::numeric, 3), avg(bytes)::bigint, round(sum(bytes) / 1024.0, 1) from docs group by lang
select sum(distinct quantity), avg(distinct quantity), count(distinct (region, paid)), count(distinct customer) from orders
select region, array_agg(distinct quantity), string_agg(distinct note, '|'), array_agg(distinct paid order by paid desc) from orders group by region
select string_agg('', ''), string_agg(null::text, ','), string_agg('', '{0}'), string_agg(nullif(n, 2)::text, null order by n) from generate_series(1, 3) n
select n, string_agg(nullif(n, 1)::text, '-') over (order by n rows 1 preceding) from generate_series(1, 4) n
select host, string_agg(url, ' ' order by url desc), (array_agg(title order by fetched))[1] from docs where bytes > 120000 group by host
select percentile_cont(0.5) within group (order by bytes), percentile_cont(0.95) within group (order by score desc), percentile_disc(0.9) within group (order by bytes), percentile_disc(0.5) within group (order by fetched) from docs
select lang, percentile_cont(array[0.25, 0.5, 0.99]) within group (order by bytes), percentile_disc(array[0, 0.1, 1]) within group (order by url) from docs group by lang
select region, percentile_disc(0.3) within group (order by amount desc), percentile_cont(0.5) within group (order by amount) filter (where paid), mode() within group (order by quantity) from orders group by region
select host, mode() within group (order by lang), mode() within group (order by status desc), percentile_disc(0.7) within group (order by bytes) from docs group by host
select percentile_cont(0.5) within group (order by fetched - timestamptz '2024-10-01 00:00+00') > interval '25 days' from docs
select lang, status, count(*), grouping(lang, status) from docs group by rollup (lang, status)
select region, paid, sum(amount), grouping(paid) from orders group by cube (region, paid) order by grouping(region), 1, 4, 2
select region, note, quantity, count(*) from orders group by grouping sets ((region, note), (quantity), ())
select region, coalesce(note, 'all'), count(distinct customer) from orders group by region, rollup (note) having count(*) > 20
select date_trunc('month', day), region, avg(amount) from orders group by rollup (1, 2)
select count(*) from orders group by ()
select date_trunc('hour', fetched) as hour, count(*) from docs group by 1 order by 1
select date_trunc('day', fetched), lang, sum(bytes) from docs where fetched >= '2024-10-28' and fetched < '2024-11-05T00:00:00Z' group by 1, 2 order by 1, 2
select fetched::date as day, count(*) from docs where fetched > timestamptz '2024-11-06' - interval '7 days' group by day order by day
select date_trunc('day', fetched at time zone 'America/Los_Angeles'), count(*) from docs group by 1
select extract(dow from fetched) as dow, extract(hour from fetched) as hour, count(*) from docs group by 1, 2
select floor(extract(epoch from fetched) / 21600) * 21600 as "time", avg(score) as "score" from docs where fetched between '2024-10-26T10:00:00.123Z' and '2024-11-04T10:00:00Z' group by 1 order by 1
select to_timestamp(floor(extract(epoch from fetched) / 86400) * 86400) at time zone 'UTC', count(*) from docs group by 1
select date_bin('6 hours', fetched, timestamptz '2024-01-01 00:00+00'), max(bytes) from docs group by 1
select to_char(day, 'YYYY-MM') as month, sum(amount), count(distinct customer) from orders group by 1 order by 1
select date_trunc('week', day)::date, sum(quantity) from orders where day >= '2024-01-01' group by 1 order by 1 desc
select count(*) from docs where fetched > now() - interval '100 years' and fetched::date <= current_date
select count(*) from orders where day > timestamp '2024-01-01 12:00' and day < timestamptz '2024-02-01 00:00+00'
select avg(extract(epoch from timestamptz '2025-01-01 00:00+00' - fetched)) / 3600 from docs
select width_bucket(score, 0, 8, 4), count(*) from docs group by 1 order by 1
select floor(log(bytes)) as magnitude, count(*) from docs group by 1
select (bytes / 10000) * 10000 as bucket, count(*) from docs group by bucket order by bucket
select floor(amount / 50) * 50, count(*) from orders group by 1
select split_part(host, '.', 1) as tld, count(*), count(distinct host) from docs group by tld
select substring(url from '/(\D+)'), count(*) from docs group by 1
select regexp_replace(title, '\s*\d+$', ''), avg(length(url)) from docs group by 1
select count(*) from docs where url like 'com.site1%'
select count(*) from docs where url like 'jp.例え.%' and title ilike '%über%'
select count(*) from docs where url >= 'org.' and url < 'org/' and url ~ '[0-9]{4}$'
select count(*) filter (where url ~ 'com.*html'), count(*) filter (where url ~ 'orgx?[.].*'), count(*) filter (where url ~ 'com|org'), count(*) filter (where url !~ '(xyz)*com{1,2}.'), count(*) filter (where url ~* 'COM.'), count(title ~ 'the.') from docs
select count(*) from docs where lang in ('en', 'de') and status not in (404, 500) and not (score < 0)
select count(*) from docs where lang is null or lang <> 'en' or bytes between 1000 and 2000
select count(*) from docs where status <> 200 and 1000 / (status - 200) > 4
select url, bytes from docs order by bytes desc nulls last, url limit 10
select url from docs order by score, url limit 5 offset 7
select url, length(title) from docs order by length(title) desc, 1 fetch first 12 rows only
select status from docs order by status fetch first 3 rows with ties
select * from docs order by url limit 25
select d.* from docs d order by d.fetched desc offset 1990
select url from docs order by url limit 0
select t from mixed order by t, id
select u, y from mixed order by u desc, y, id limit all
select * from orders where region = 'öst' and day = '2024-01-05'
select * from orders where region = 'north' and day between '2023-12-01' and '2023-12-10' and seq < 0 order by day, seq
select * from orders where (region, day, seq) > ('south', '2024-03-01', 0) order by region, day, seq limit 15
select id, t from mixed where id in (1, 2, 3, 5000000000) or id = 7.0 or id = 8.5
select id from mixed where id > 70.5 and id <= '75'
select distinct lang from docs
select distinct lang, status / 100 from docs order by 2, lang desc
select distinct on (host) host, url, bytes from docs order by host, bytes desc nulls last, url
select distinct on (region, paid) region, paid, amount from orders order by paid, region, seq desc limit 7
select distinct count(*) > 30 from docs group by host
select count(*) from (select distinct host, lang from docs) x
select avg(pages), max(pages) from (select host, count(*) as pages from docs group by host) per_host
select pages, count(*) from (select count(*) from docs group by host) h (pages) group by 1
select * from (select lang, sum(bytes) total from docs group by lang) x where total > 1000000 order by total desc
select string_agg(host, ',') from (select host from docs group by host order by count(*) desc, host limit 5) top
select array_agg(url) from (select url from docs where bytes > 150000 order by fetched) sorted
select * from (select url, bytes from docs order by bytes nulls last, url) x limit 4
select lang, count(*) * 100.0 / (select count(*) from docs) from docs group by lang
select count(*) from docs where bytes > (select avg(bytes) from docs)
select url from docs where fetched = (select max(fetched) from docs)
select (select count(*) from docs), (select sum(amount) from orders), (select label from vacant)
select count(*) from docs where lang in (select code from langs where not rtl)
select count(*) from docs where lang not in (select code from langs)
select name from langs l where exists (select 1 from docs d where d.lang = l.code and d.bytes > 100000)
select name from langs l where not exists (select * from docs d where d.lang = l.code)
select code, (select count(*) from docs d where d.lang = l.code) from langs l
select lang, (select name from langs where code = lang), count(*) from docs group by lang
select (select name from langs where code = lang), count(*) from docs group by 1
select count(*) from docs d where bytes > (select 2 * avg(bytes) from docs o where o.host = d.host)
with per_lang as (select lang, count(*) n from docs group by lang) select lang, n, round(n * 100.0 / sum(n) over (), 1) from per_lang
with ok as (select * from docs where status = 200), big as (select * from ok where bytes > 10000) select (select count(*) from ok), count(*) from big
with daily (day, total) as (select day, sum(amount) from orders group by day) select a.day, a.total - b.total from daily a join daily b on b.day = a.day - 1
with recursive n (k) as (select 1 union all select k + 1 from n where k < 9) select k, (select count(*) from orders where quantity = k) from n
select 'docs', count(*) from docs union all select 'orders', count(*) from orders
select lang from docs union select code from langs order by 1
select lang from docs intersect select code from langs
select code from langs except select lang from docs
select quantity from orders where seq < -650 except all select s from mixed
select quantity from orders intersect all select s from mixed
select null as x, 1 as y union all select bytes, score from docs where bytes > 155000 union all select 2.5, 3 order by 1, 2
(select url from docs order by url limit 2) union all (select url from docs order by url desc limit 2) order by url
select l.name, count(*) from docs d join langs l on l.code = d.lang group by l.name
select coalesce(l.name, 'unknown'), sum(d.bytes) from docs d left join langs l on l.code = d.lang and not l.rtl group by 1
select l.code, count(d.url) from langs l left join docs d on d.lang = l.code and d.status = 404 group by l.code
select l.code, d.lang, count(*) from docs d full join langs l on l.code = d.lang group by 1, 2
select l.name, max(d.score) from docs d right join langs l on l.code = d.lang group by l.code
select d.lang, sum(k.inbound), avg(k.rank) from docs d join links k on k.url = d.url group by 1
select * from docs join links using (url) order by url limit 9
select count(*), count(inbound) from docs natural left join links
select url, inbound from docs full join links using (url) where bytes > 150000
select count(*) from docs d, links k, langs l where k.url = d.url and l.code = d.lang and k.inbound > 10
select count(*) from docs d where not exists (select 1 from links k where k.url = d.url)
select l.code, top.url from langs l cross join lateral (select url from docs d where d.lang = l.code order by bytes desc nulls last, url limit 2) top
select l.code, x.n from langs l left join lateral (select count(*) n from docs d where d.lang = l.code having count(*) > 0) x on true
select v.label, count(*) from docs d join (values (200, 'ok'), (404, 'missing')) v (code, label) on v.code = d.status group by 1
select g::date, count(o.seq) from generate_series(date '2023-11-10', date '2023-11-20', interval '1 day') g left join orders o on o.day = g::date group by 1 order by 1
select g, count(url) from generate_series(timestamptz '2024-11-02', '2024-11-04', '6 hours') g left join docs on fetched >= g and fetched < g + interval '6 hours' group by g order by g
select tag, count(*) from orders, unnest(string_to_array(note, ',')) tag group by tag
select unnest(string_to_array(note, ',')) as tag, count(*) from orders group by 1
select word, count(*) from (select regexp_split_to_table(lower(title), '\s+') word from docs) w group by word
select id, regexp_matches(t, '(\d)(\d)', 'g') from mixed
select * from unnest(array['a', 'b'], array[1, 2, 3]) with ordinality as x (letter, number, place)
select generate_series(1, 3), generate_series(10, 2, -4) * 2, generate_series(0, 1, 0.5)
select * from generate_series(1, 0)
values (1, 'a', null), (2.5, null, date '2020-01-01') order by 1 desc
table langs
select lang, count(*), rank() over (order by count(*) desc), sum(count(*)) over (order by lang) from docs group by lang
select day, sum(sum(amount)) over w, avg(sum(amount)) over (w rows 6 preceding), sum(amount) - lag(sum(amount)) over w from orders group by day window w as (order by day) order by day
select * from (select host, url, row_number() over (partition by host order by score desc, url) as place from docs) x where place <= 2
select region, count(*)::numeric / sum(count(*)) over () as share from orders group by region order by share desc, region
select quartile, min(bytes), max(bytes) from (select bytes, ntile(4) over (order by bytes) quartile from docs) x group by 1
select url from docs order by row_number() over (order by fetched desc) limit 3
select "Lang" as "The ""Lang""", count(*) AS "COUNT(*)" from (select lang as "Lang" from docs) AS virtual_table GROUP BY "Lang" ORDER BY "COUNT(*)" DESC, 1 LIMIT 1000
select "public"."langs"."name", cast("public"."langs"."rtl" as integer) from "public"."langs" /* a /* nested */ comment */ where 1 = 1 -- end
select count(*) n, max(day) last_day, min(seq) as from, 1::int, 'x'::text, cast(null as date), (select 1 as one), case when true then 1 end, array[1], exists (select) from orders
select id, x from (select id, case when ok then make_interval(days => i % 70, hours => s * 9) else make_interval(months => s % 3, days => -id % 5) end x from mixed) q order by x, id
select pg_size_pretty(sum(bytes)), pg_size_pretty(max(bytes)) from docs
select to_char(avg(bytes), 'FM999,999,990.00'), to_char(sum(bytes), '999G999G999G999') from docs
select avg(bytes)::text from docs
select lang || ': ' || avg(bytes) from docs group by lang
select coalesce(sum(amount), 0)::text, (case when count(*) > 0 then 1 else 0.25 end)::text from orders where false
select count(d.*) from langs l left join docs d on d.lang = l.code
select count(*) from docs d left join langs l on l.code = d.lang and d.status in (select 200)
select count(*) from docs d left join langs l on l.code = (select max(code) from langs x where x.code <= d.lang)
select l.code, x.* from langs l left join lateral (select url from docs d where d.lang = l.code order by url limit 1) x on x.url like 'com%'
select l.code, u from langs l left join lateral unnest(string_to_array(l.name, 'a')) u on true
select code, (select url from docs where lang = code order by url limit 1 offset 1) from langs
select url from docs order by url limit 10 / 5 offset 2 * 2
select sum(case when s <> 0 then i / s end), sum(i / s) filter (where s <> 0), avg(digits::int) filter (where digits ~ '^\d+$'), sum(t::int) filter (where t ~ '^\d+$') from mixed
select x from (select i / s x from mixed where s <> 0) q where x > 1
select x from (select t::int x from mixed where t ~ '^\d+$') q where x > 1
select sum(n) over (order by n range between 0.5 preceding and 0.5 following), sum(f) over (order by f desc range 1 preceding), count(*) over (order by tz range '1 day' preceding) from mixed order by id
select a.n, b from (values (2), (3)) a(n), generate_series(1, n) b
select array_agg(distinct lang), array_length(array_agg(distinct lang), 1), array_to_string(array_agg(distinct status), '/') from docs
with recursive f(n, v) as (select 1, 1::numeric union all select n + 1, v * (n + 1) from f where n < 20) select * from f
with recursive days as (select date '2024-01-01' d union all select d + 1 from days where d < '2024-01-05') select d, count(seq) from days left join orders on day = d group by d
select distinct on (1) lang, url from docs order by 1, 2 desc
select lang, status from docs group by grouping sets (lang, lang, (status, lang)), status
select region, rank() over (partition by grouping(region) order by sum(amount)) from orders group by rollup(region)
select region, json_agg(amount order by seq) filter (where seq < -680), json_agg(note order by day, seq) from orders where seq < -650 group by region
select count(*) from docs where case when status > 300 then 'bad' end in ('bad', 'worse')
select count(*) from docs where case when bytes > 5000 then 'large' end like 'l%'
select count(*) from docs where case when bytes > 5000 then 5 end in (5, 9)
select count(*) from docs where nullif('en', lang) like '%n%'
SELECT DATE_TRUNC('day', fetched) AS "fetched", COUNT(*) AS count FROM docs WHERE fetched >= TO_TIMESTAMP('2024-10-26 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND fetched < TO_DATE('2024-11-03', 'YYYY-MM-DD') GROUP BY DATE_TRUNC('day', fetched) ORDER BY 1 LIMIT 10000
SELECT DATE_TRUNC('hour', fetched) + INTERVAL '15 minute' * FLOOR(EXTRACT(MINUTE FROM fetched) / 15) AS b, COUNT(*) FROM docs GROUP BY 1
SELECT CAST(DATE_TRUNC('week', CAST((CAST(fetched AS timestamp) + (INTERVAL '1 day')) AS timestamp)) AS timestamp) + (INTERVAL '-1 day') w, COUNT(*) FROM docs GROUP BY 1
SELECT FLOOR(((bytes - 0.0) / 12500.0)) * 12500.0 + 0.0 AS b, COUNT(*) FROM docs GROUP BY FLOOR(((bytes - 0.0) / 12500.0)) * 12500.0 + 0.0 ORDER BY 1
select exp(avg(ln(bytes))), stddev(bytes) / avg(bytes), sum(bytes)::numeric / 1024 ^ 3, round((sum(bytes) / 1024.0 ^ 2)::numeric, 2), power(2, floor(log(2, max(bytes)))), round(stddev(bytes), 2), round(variance(status), 1) from docs
select host, round(100 * sum(bytes) / sum(sum(bytes)) over (), 2), sum(sum(bytes)) over (order by sum(bytes) desc) / sum(sum(bytes)) over () from docs group by host
select region, (sum(amount) - lag(sum(amount)) over (order by region)) / nullif(lag(sum(amount)) over (order by region), 0) * 100 from orders group by 1
select string_agg(x, '.' order by n desc) from docs, unnest(string_to_array(host, '.')) with ordinality u(x, n) group by url order by url
select avg(gap), max(gap), percentile_disc(0.5) within group (order by gap) from (select fetched - lag(fetched) over (partition by host order by fetched) gap from docs) x
with first as (select customer, date_trunc('month', min(day)) cohort from orders group by 1) select cohort::date, extract(year from age(date_trunc('month', day), cohort)) * 12 + extract(month from age(date_trunc('month', day), cohort)) m, count(distinct customer) from orders join first using (customer) group by 1, 2
select d::date, coalesce(n, 0) from generate_series((select min(day) from orders), (select max(day) from orders), '1 day') d left join (select day, count(*) n from orders group by 1) c on c.day = d order by 1
select generate_series(min(day), max(day), interval '1 month')::date from orders
select unnest(percentile_cont(array[0.1, 0.9]) within group (order by bytes)), (percentile_disc(array[0.5,0.9]) within group (order by bytes))[2] from docs
select max(fetched)::date - min(fetched)::date + 1, count(*) / (max(fetched)::date - min(fetched)::date)::numeric, count(*) / extract(epoch from max(fetched) - min(fetched)) from docs
select * from (select distinct on (customer) customer, day, seq from orders order by customer, day desc, seq) last where day < '2024-03-01'
select count(*), sum(g) from generate_series(1, 1500000) g
select * from generate_series(9, -3, -5) a, generate_series(2147483646, 2147483647) b
select * from generate_series(null, 3)
select pg_typeof(count(*))::text, pg_typeof(avg(bytes))::text from docs
select count(*) + null, sum(amount) = any('{}') from vacant
select generate_series(1, 3) + null
select percentile_disc(0.07) within group (order by k), percentile_disc(0.07) within group (order by k desc), percentile_disc(0) within group (order by k desc), percentile_disc(0.55) within group (order by k desc), percentile_disc(array[0.14, 0.28, null, 0, 1]) within group (order by k), percentile_disc(array[0.25, 0.56]) within group (order by k) from generate_series(1, 100) k
select percentile_disc(0.07) within group (order by seq), percentile_disc(0.14) within group (order by seq) from orders where seq between 1 and 100
select region, percentile_disc(0.07) within group (order by seq desc), percentile_disc(0.1) within group (order by note) filter (where paid), percentile_disc(array[0.28, 0.9]) within group (order by amount) from orders group by rollup (region)
select percentile_disc(0.07) within group (order by seq) filter (where seq between 1 and 100), count(distinct day) from orders
select percentile_disc(0.1) within group (order by label), percentile_disc(array[0.1]) within group (order by id), percentile_cont(0.1) within group (order by id * interval '1 hour') from vacant
select percentile_cont(0.5) within group (order by id * interval '1 hour'), percentile_cont(0.3) within group (order by id * interval '1 month 1 day 5 hours' desc) filter (where ok), percentile_cont(0.75) within group (order by ts - d) from mixed
select count(*) from mixed where array_lower(string_to_array(t, ','), 1) = 1
select count(*) from mixed where array_length(string_to_array(t, ','), 1) >= 0 and (array[1, 2])[s] > 0
select count(*) from mixed where i = any(array[i, null]) or array_upper(array[1], s) = 1
select lang, avg(bytes) from docs group by 1 having avg(bytes) > 0
select url, rank() over (partition by score * 0 order by score * score, url), sum(score / 2) over (order by score + score, url) from docs where score * 10 > 75
select lang, sum(score * score), avg(score) * 100, sum(score) / count(*) from docs group by 1 order by sum(score) / count(*)
select lpad(status::text, 5), rpad(lang, 3, '.'), repeat('*', 2), replace(lang, 'e', 'ee'), regexp_replace(lang, '(.)', '\1\1', 'g'), count(*), (select count(*) from generate_series(1, 2000000)) from docs group by 1, 2, 4, 5
select k, (k / 512.0)::real::text, (-46635.5625 - k)::real::text, (59768832 + 4 * k)::real::text, (56165246778318464 + 8 * k)::float8::text, (2::float8 ^ (k - 125))::real::text, (2::float8 ^ (4 * k))::text from generate_series(1, 250) k
select n, percentile_disc(array[0.07, 0.14, 0.28, 0.1, 0.35, 1]) within group (order by k), percentile_disc(0.07) within group (order by k desc) from generate_series(1, 300) n join generate_series(1, 300) k on k <= n group by n
select percentile_disc(0) within group (order by id + (select count(*) from langs) desc), percentile_disc(0.1) within group (order by id + (select count(*) from langs) desc) from mixed
select percentile_disc(0.4) within group (order by case when ok then n end % 2.5), percentile_disc(0) within group (order by nullif(f, 0) * f), percentile_cont(0.5) within group (order by nullif(s, 0) * interval '1 hour') from mixed
select ok, sum(case id when 3 then 'infinity' when 4 then 'nan' else 1.5::float8 end), avg(case when id = 5 then '-infinity' else 1::float8 end) from mixed group by 1
select id, sum(case when id = 3 then 'infinity' else 1.5::float8 end) over (order by id) from mixed
select j::jsonb ? 'a', j::jsonb -> 'a' ? 'x', jsonb_typeof(j::jsonb), json_typeof(j::json -> 'a'), j::jsonb @> '{"a": 1}', j::jsonb @> '{"b": "é\"", "c": null}', j::jsonb @> '{}', j::jsonb -> 'a' @> '{"x": true}', j::jsonb #>> '{a,x}', j::json #> '{a}' ->> 'x', jsonb_extract_path_text(j::jsonb, 'a', 'x') from (values ('{"a": 1.0}'), ('{"a": 1, "b": "\u00e9\"", "c": null}'), ('{"a": {"x": true}}'), ('{"a": ["x", 1]}'), ('["a", ["x"]]'), ('"a"'), ('1.5'), ('null'), ('{"a": null}'), ('{"a": "1"}'), ('[]'), (null)) v(j)
select e, value, e.*, json_array_length(j::json -> 'a') from (values ('{"a": [1.50, "x", null, true]}'), ('{"a": []}'), ('{}'), (null)) v(j), json_array_elements_text(j::json -> 'a') e
select json_object_agg(code, rtl order by code) from langs
select justify_days(i::interval) from (values ('35 days'), ('1 mon -1 day'), ('-1 mon 45 days 30 hours'), ('-65 days 2 hours')) v(i)
select count(*) from terms a join terms b on a.account_id = b.account_id and a.id < b.id and (a.starts, a.ends) overlaps (b.starts, b.ends)
select id, (starts, ends) overlaps (date '2024-06-01', interval '1 month'), (ends, starts) overlaps ('2024-06-01', '2024-06-01') from terms order by 1
select to_char(at, 'TMMonth YYYY'), to_char(at, 'FMMonth FMDDth, YYYY'), to_char(at, 'IYYY-"W"IW') from hits order by account_id, at limit 5
select to_date(to_char(placed, 'IYYY-IW'), 'IYYY-IW') w, count(*) from sales group by 1 order by 1
select regexp_substr(path, 'utm_medium=(\w+)', 1, 1, 'i', 1), count(*) from hits group by 1 order by 1
select array_agg(distinct plan), array_remove(array_agg(distinct country), null), array_positions(array_agg(plan order by id), 'team') from accounts
select (a, b) overlaps (c, d) from (values (date '2024-01-01'), ('2024-01-02'), ('2024-01-03'), (null)) w(a), (values (date '2024-01-01'), ('2024-01-02'), ('2024-01-03'), (null)) x(b), (values (timestamp '2024-01-01'), ('2024-01-02'), ('2024-01-03'), (null)) y(c), (values (date '2024-01-01'), ('2024-01-02'), ('2024-01-03'), (null)) z(d) order by a, b, c, d
select 'now'::timestamptz = now(), 'today'::date = current_date, clock_timestamp() >= now(), length(clock_timestamp()::text) > 20, date_trunc('hour', clock_timestamp())::text like '%:00:00+%'
select count(*) from sales where extract(second from date_trunc('hour', now() - random() * interval '3 days')) <> 0
select regexp_substr(agent, '\d+', 1, 2), regexp_substr(agent, '(z)?curl', 1, 1, '', 1), regexp_substr(agent, 'CURL', 1, 1, 'i', 1), regexp_substr(agent, 'c', 1, 1, '', 2) from hits group by agent order by agent
select string_to_array(tags, ',', 'a'), array_ndims(string_to_array(tags, ',')), array_positions(string_to_array(tags, ','), 'a'), date_add(signed_up, '1 month'), to_char(signed_up, 'TMMonth TMdy TMDAY') from accounts order by id limit 6
select (at - date_trunc('day', at))::interval(0), (date_trunc('day', at) - at - interval '1 mon')::interval(1), interval '-1.5 s'::interval(0), interval '59.5 s'::interval(0) from hits order by account_id, at limit 50
select count(*) filter (where qty > 0 and price / qty > 10), count(*) filter (where discount = 0 or price / discount > 500) from sales
select count(*) from (select price / qty unit from sales where qty <> 0) t where unit > 10
select count(*), count(p.sku) from sales s left join products p on p.sku = s.sku and s.qty > 0 and s.price / s.qty > p.cost
select to_char(placed, 'YYYYMMDD')::date, to_date(placed::text, 'YYYY-MM-DD'), count(*) from sales group by 1, 2 order by 1
select date_trunc('day', g) d, sum(count(*)) over (order by date_trunc('day', g) range '6 days' preceding), sum(count(*)) over (order by date_trunc('day', g) desc range between '1 month' preceding and '2 days' following) from generate_series(timestamptz '2024-03-01', '2024-12-01', '7 hours') g group by 1 order by 1
select d, count(*) over (order by d range between '1 day' following and '1 week 2 hours' following) from (select generate_series(timestamptz '2024-03-01', '2024-12-01', '1 day') d union all select null) t order by 1
select g from generate_series(timestamptz '2024-03-09 02:30', '2024-03-13', '1 day') g union all select generate_series(timestamptz '2024-11-03 01:30-04', '2024-11-06', '1 day') order by 1
select g, n from generate_series(timestamptz '2024-12-31', '2023-04-03', '-1 month -1 day') with ordinality t(g, n) order by n
select g, g + make_interval(months => 1, days => -30 * n), g + make_interval(months => n, days => 1) from generate_series(timestamptz '2024-02-09 02:30', '2024-02-12', '1 day') g, generate_series(0, 1) n order by g, n
select g from (values (5 * interval '1 hour'), (interval '1 day 90 minutes'), (null)) v(step), generate_series(timestamptz '2024-11-01', '2024-11-06', step) g order by 1
select to_timestamp(to_char(placed, 'YYYY-MM-DD HH:MI'), 'YYYY-MM-DD HH:MI') from sales order by id limit 100
-- A subquery runs only where CASE or coalesce reaches it.
select l.code, case when exists (select 1 from docs where lang = l.code) then (select 100000 / count(*) from docs where lang = l.code) else 0 end from langs l order by 1
select m.id, case when m.id = 3 then (select n.i from mixed n where n.id between 3 and m.id) end from mixed m order by 1
select m.id, coalesce(nullif(m.id, 3), (select n.i from mixed n where n.id between 3 and m.id), (select id from mixed)) from mixed m where m.id > 3 order by 1
select m.id, coalesce(m.i, m.s, (select 7 / (m.id - 5)), (select id from mixed)) from mixed m order by 1
select code, case when code = 'zz' then (select code from langs) when code = 'yy' then (select (1 / count(*))::text from vacant) else name end from langs order by 1
select m.id, case when m.i = 0 then -1 when (select 1000 / m.i) > 5 then 1 when m.s = 0 then -2 when m.s in (select 100 / m.s from langs) then 2 else (select count(*) / m.s from langs) end from mixed m order by 1
select m.id from mixed m where case when m.i <> 0 then exists (select 1 from langs where length(name) > 100 / m.i) else true end order by 1
select m.id from mixed m where m.i <> 0 and case when 100 / m.i > 5 then (select 100 / count(*) from langs where m.i < 20) > 1 end order by 1
select m.ok, sum(case when m.s <> 0 then (select max(length(name)) / m.s from langs) end), count(*) filter (where case when m.i <> 0 then (select 5 / m.i) = 1 end), sum((select 100 / m.i)) filter (where m.i <> 0) from mixed m group by 1 order by 1
select m.id, case when m.s > 0 then array(select length(name) * 100 / m.s from langs order by name desc limit 3) end from mixed m order by 1
select m.id, case when m.s <> 0 then (select case when m.i <> 0 then (select 1000 / m.i / m.s from langs where code = 'en') else 1 / m.s end) end from mixed m order by 1
select m.id, case when m.s <> 0 then (select round(avg(length(name)) / m.s, 3) from langs) end, case when m.i <> 0 then (select 1.0 / m.i) end from mixed m order by 1
select m.id, sum(case when m.i <> 0 then (select 100 / m.i) end) over (order by m.id) from mixed m order by 1
select m.id, l.code from mixed m join langs l on case when m.s <> 0 then (select 50 / m.s) = length(l.name) end order by 1, 2
select case when (select count(*) from vacant) > 0 then (select 1 / count(*) from vacant) else 0 end, coalesce((select max(code) from langs), (select code from langs))
values (case when (select count(*) from vacant) > 0 then (select code from langs) else 'none' end)
select o.region, case when count(*) < 0 then (select code from langs where name > o.region) else (select min(code) || o.region from langs) end from orders o group by 1 order by 1
select m.id, case when m.id < 4 then (with recursive r(n) as (select 1 union all select n + 1 from r where n < 5) select sum(100 / n) from r) end, case when m.id > 3 then (select x / 2 from (select row_number() over (order by code) x from langs) r order by x desc limit 1) end from mixed m order by 1
-- Grouping sets for an outer row that matches nothing.
select l.code, r.* from langs l cross join lateral (select status, grouping(status), count(*) from docs where lang = l.code group by rollup (status)) r order by 1, 2, 3
select l.code, r.* from langs l left join lateral (select status, bytes > 9000 big, grouping(status, bytes > 9000) g, count(*), sum(bytes), count(bytes) + 1 from docs where lang = l.code group by cube (1, 2)) r on true order by 1, 2, 3, 4
select l.code, r.* from langs l, lateral (select status, bytes > 9000, grouping(status), count(*) from docs where lang = l.code group by grouping sets (1, 2)) r order by 1, 2, 3, 4
select l.code, r.* from langs l, lateral (select count(*), regr_count(bytes, score) from docs where lang = l.code group by grouping sets ((), ())) r order by 1
select l.code, r.* from langs l, lateral (select status, count(*) from docs where lang = l.code group by grouping sets ((status), (), ())) r order by 1, 2, 3
select l.code, (select count(*) from docs where lang = l.code group by rollup (status) having grouping(status) = 1), exists (select from docs where lang = l.code group by rollup (status)), array(select grouping(status) from docs where lang = l.code group by rollup (status) order by 1) from langs l order by 1
select l.code, r.* from langs l, lateral (select count(*), regr_count(bytes, score), count(distinct status), count(*) filter (where bytes > 0), coalesce(sum(bytes), -1) from docs where lang = l.code) r order by 1
-- The edge of a frame never moves back.
select id, count(*) over (order by placed range '1 month' preceding), sum(qty) over (order by placed range between current row and '1 month' following), count(*) over (partition by state order by placed desc range between '3 months' preceding and '1 month' following) from sales order by id
select account_id, at, count(*) over (order by at range between '2 months' preceding and '1 month' preceding), first_value(at) over (order by at desc range '1 month 1 hour' preceding) from hits order by 1, 2
select url, count(*) over (order by fetched range '1 day' preceding), count(*) over (order by fetched range between '1 day' following and '2 days' following) from docs order by url
select id, count(*) over (order by shipped nulls first range between '1 month' preceding and '1 month' following), count(*) over (order by placed::date range '1 month' preceding) from sales order by id
-- An expression around a key of GROUP BY.
select to_char(date_trunc('month', day), 'YYYY-MM'), count(*) from orders group by date_trunc('month', day) order by 1
select date_trunc('week', day)::date, extract(year from date_trunc('week', day)), date_trunc('year', date_trunc('week', day)), date_trunc('week', day) + interval '1 day', date_trunc('week', day)::text, date_trunc('week', day) at time zone 'UTC' from orders group by date_trunc('week', day) order by 1
select date_trunc('day', fetched)::date, to_char(date_trunc('day', fetched), 'Dy'), extract(epoch from date_trunc('day', fetched)) from docs group by date_trunc('day', fetched) order by 1
select (fetched::timestamp)::timestamptz, date_trunc('hour', fetched::timestamp) at time zone 'UTC' from docs group by fetched::timestamp order by 1, 2 limit 9
-- char(n) keeps its padding in some places, and ignores it in others.
select id, t::char(9) like '%c', t::char(9) not like 'abc', t::char(9) ~ 'c$', t::char(9) ilike 'ABC %', concat(t::char(9), '|'), format('%s|', t::char(4)), t::char(3) < 'abc ', t::char(3) in ('abc  ', 'x'), v::char(4) = (v || ' ')::varchar, v::char(4) = v || ' ', octet_length(t::char(9)), t like 'a%', v like 'a%', v !~ 'b', 'abc' like t, octet_length(v), octet_length('é') from mixed order by id
select count(distinct (t || repeat(' ', id % 3))::bpchar), (select count(*) from (select distinct (v || repeat(' ', id % 3))::bpchar from mixed) x), (select count(*) from (select v::char(3) from mixed union select v::char(5) from mixed) x) from mixed
select v::char(5), count(*), rank() over (order by v::char(5)) from mixed group by 1 order by 1
-- Values that are equal and yet not the same.
select count(distinct (f * 0, 1)), count(distinct (interval '1 day' * (id % 2) + interval '24 hours' * (1 - id % 2), 1)), count(distinct (case when ok then interval '1 year' else interval '360 days' end, 1)), count(distinct (t, v)), count(distinct (to_jsonb(n), 1)) from mixed
select k, (select date '2024-01-31' + span), (select span::text), e.* from (values (1, interval '1 month'), (2, '30 days'), (3, '720 hours'), (4, null), (5, '-1 year 2 days -00:00:00.000001')) p(k, span), lateral (select max(d + span) from mixed) e order by k
select k from (values (1, interval '1 month'), (2, '30 days')) p(k, span) where exists (select from mixed where d = date '2024-01-31' + span) order by k
select k, (select x::text || y::text), (select atan2(x, -1) from mixed limit 1) from (values (1, 0::float8, '-0'::real), (2, '-0'::float8, 0::real), (3, 0.1::float8, 0.1::real), (4, 'nan', '-infinity'), (5, null, 1e-40)) p(k, x, y) order by k
-- Years before Christ.
select id, date_trunc('century', ts - interval '2100 years'), date_trunc('decade', ts - interval '2020 years'), date_trunc('millennium', ts - interval '2100 years'), date_trunc('decade', ts), extract(decade from d - 739000), extract(decade from d), extract(century from d - 800000), extract(isoyear from d - 739000), to_char(d - 739000, 'YYYY-MM-DD'), to_char(d - 800000, 'IYYY YY'), to_char(d - 600000, 'YYYY-MM-DD') from mixed order by id
select id, degrees(f)::text, radians(f)::text, make_timestamp(2024, 1, 1, 0, 0, abs(s) % 50 + 0.1234565), make_time(1, 2, id % 60 + 0.0000015), nth_value(id, abs(s) + 1) over (order by id), ntile((select 3)) over (order by id), ('0e' || id)::float8, digits::real, ('inf' || repeat(' ', id))::float8 from mixed order by id
-- Digits that a double has.
select id, round(ln(abs(w) + 2), 10), ln(abs(w) + 2)::numeric(30,8), floor(log(abs(n) + 1)), to_char(ln(abs(w) + 2), '990.999'), sign(ln(abs(w) + 2)) from mixed order by id
select round(x, 2)::text, trim_scale(x)::text, to_char(x, '0.00'), x::numeric(5,1)::text from unnest(array[1, 0.5, 0.25]) x order by x
select array_to_string(array_agg(n order by id), ','), (percentile_disc(0.5) within group (order by n))::text, array_agg(coalesce(n, 0)::numeric(12,3) order by id)::text from mixed
select g::text from generate_series(0.0, 1, 0.5) g order by g
select x::text from (select 1 x except select n from mixed) y
-- Computed text that is cast, and frames that measure.
select id, ('2024-01-01 10:00+' || 10 + id % 5 || '30 ')::timestamptz, (' 2024-01-01T10:00:00+0' || id % 5 || e'\n')::timestamptz, ('{' || u || '}')::uuid, replace(u::text, '-', '')::uuid from mixed order by id
select id, count(*) over (order by r range between 0.1 preceding and current row), count(*) over (order by ts::time range '1 day' preceding), count(*) over (order by ts::time desc range between '25 hours' preceding and '3 hours' following) from mixed order by id
-- Subqueries that would fail, and that no row reaches.
select code, case when code = 'zz' then (select sum(1 / (id - 3)) from mixed) else 0 end, coalesce(name, code, (select max(t::int)::text from mixed)) from langs order by 1
select (select sum(1 / (id - id)) from mixed), (select code from langs), exists (select from mixed where 1 / (id - id) > 0) from vacant
select count(*) from langs where code = 'zz' and length(name) > (select max(1 / (id - id)) from mixed)
select count(*) from docs where bytes < -5 and status in (select 1 / (id - id) from mixed)
select code, code <> 'zz' or length(name) > (select max(1 / (id - id)) from mixed) from langs order by 1
select l.code, case when l.code = 'zz' then (select max(t::int) from mixed m where m.v = l.code and 1 / (m.id - m.id) > 0) end from langs l order by 1
select label, (select 1 / count(*) from vacant) from vacant
select count(*), sum(case when status < 0 then (select sum(1 / (id - id)) from mixed) else 1 end) from docs
-- The least integers modulo -1.
select id, (id - id - 9223372036854775807 - 1) % -1, (id - id - 2147483647 - 1) % (id - id - 1), b % nullif(s, 0) from mixed order by 1
select count(*) from mixed where (id - id - 9223372036854775807 - 1) % (id - id - 1) = 0
-- Top lists whose rounds leave groups out.
select host, count(*), round(avg(bytes)) a from docs group by 1 having count(*) >= 4 order by a desc, host limit 3
select bytes % 301, 100.0 * count(*) filter (where status >= 400) / count(*) from docs group by 1 having count(*) > 5 order by 2 desc, 1 limit 2
select bytes % 301, sum(bytes) / nullif(sum(status - 250), 0) from docs group by 1 order by 2, 1 limit 2
select host, coalesce(sum(bytes), 0), count(distinct lang) from docs group by 1 having count(*) > 2 order by 2 desc, 1 limit 2
select host, count(distinct bytes) from docs group by 1 order by 2 desc, 1 limit 2
select * from (select host, rank() over (order by count(*) desc) r from docs group by 1) t where r <= 3 order by 2, 1
select day, sum(sum(n)) over (order by day), avg(x), min(x) from (select fetched::date as day, 1 n, bytes x from docs union all select day, -1, amount from orders) u group by 1 order by 1
select count(*) filter (where least(qty / 3.0 * 3, 5) >= qty), count(*) filter (where greatest(price / (qty + 1), 10) > 10) from sales
select interval '01:30.5', interval '-1 day -59:59.25', interval '1:02:03.5', '30'::interval day, cast('2' as interval hour), timestamp '2024-05-31' - '30'::interval day
select timestamptz '2024-07-01 10:00 MET', timestamptz '2024-07-01 10:00 mest', timestamptz '2012-07-01 10:00 MSK', timestamptz '2008-07-01 10:00 MSK', timestamptz '1980-07-01 10:00 SGT'
select id, (tz - interval '12 years') at time zone 'MSK', (ts - interval '16 years') at time zone 'msk', tz at time zone 'MET' from mixed m where tz > '2020-01-01' and ts > '2020-01-01' order by id
select id, (tz - interval '2100 years')::text, to_json(tz - interval '2100 years'), jsonb_build_object(tz, 1, ts, 2) from mixed m where tz > '2020-01-01' and ts > '2020-01-01' order by id
select id, array[j] = array['1'::jsonb], array_position(array[j], '1'), array_remove(array[j, '2'], '1.00'), array[j] <@ array['1'::jsonb], j = any (array(select j)) from (select id, (id || '.0')::jsonb j from mixed m) t order by id
select var_pop(f), stddev_pop(f), var_samp(f) from (values ('Infinity'::float8)) t (f)
select k, var_pop(f) over (order by k), stddev(f) filter (where k < 3) over (order by k) from (values (1, 1), (2, 3), (3, 'Infinity'::float8), (4, null)) t (k, f) order by k
select variance(distinct f), stddev(f) from (values (1), ('NaN'::float8), (1)) t (f)
select count(*) from mixed m where s <> 0 and i / s = id or s = 0 or i % s = b
select id, s = 0 or (select max(length(code) / m.s) from langs) > 0, s <> 0 and exists (select from langs where length(code) / m.s > 0) from mixed m order by id
select array[s, s], 7 = any (array[s, s]), count(*) from mixed m group by array[s, s] order by 1
select count(distinct (select max(code) from langs where code > t)) from mixed
select id, x::date, x::timestamp, x::timestamptz, (x || ' Asia/Tokyo')::timestamptz, (x || ' PST')::timestamp from (select id, 'March ' || id % 28 + 1 || ', 2024 2:30 am' x from mixed m) t order by id
select id, ('3/' || id % 28 + 1 || '/0044 BC')::date, (id % 12 || ':5 pm')::time, (id || '.5 days ago')::interval, ('P' || id || 'Y2DT3H')::interval, (id || '00000 hours -1 mon 1.5 ms')::interval, ('2024010' || id % 9 + 1)::timestamptz from mixed m order by id
select count(*), sum(x), min(x), max(x), (select sum(y) from generate_series(3000, -0.125, -0.125) y) from generate_series(-0.25, 30000.1, 0.75) x
select make_timestamptz(2024, 1, 1, 12, 0, 0, '+02:00'), make_timestamptz(2024, 1, 1, 12, 0, 0, '-0330'), make_timestamptz(2024, 1, 1, 12, 0, 0, 'UTC+2')
select id, r = any (array[0.1, 3.25]), r <> all ('{0.1,100}'::numeric[]), r = any (array(select 0.1)), r = any ('{0.1}'), r in (0.1, 3.25), r in (0.1, n), r in (0.1, 7, n), r in (0.1), b in (9007199254740992, f), 16777217 + id - id in (16777216::real, 1) from mixed m order by id
select lang, lang, count(*), grouping(lang) from docs d group by rollup (1, 2)
select status + 1 a, status + 1 b, count(*) from docs d group by cube (a, b)
select id, (d || ' 10:00:00.123456789')::timestamp from mixed m where d > '2000-01-01' order by id
select id from mixed m where string_to_array(t, ' ') between '{a}' and '{p}' order by id
select id from mixed m where array[s, id] > '{0}' and array[s, id] < '{9,9}' order by id
select '1e-45'::real::text, '3e-45'::real::text, '5e-324'::float8::text, '1e-323'::float8::text, '1.4e-44'::real::text, '-1e-45'::real::text
select coalesce(array[n], array[n * 0.5])::numeric(20, 6)[]::text, (array[id]::numeric(10, 1)[] || 1.5)::text from mixed m order by id
select x::text from (select array[n * 0.5] x from mixed m except select array[n] from mixed m) t
select t ~ v from mixed
select t ~ '(a)\1' from mixed
select t ~ 'a(?=b)' from mixed
select substring(t from 'a.*?b.*') from mixed
select substring(t from '\w|\w+') from mixed
select regexp_replace(t, '\yabc\y', '') from mixed
select regexp_replace(t, 'x*', '-', 'g') from mixed
select substring(t from 'a*(?:ab)?') from mixed
select substring(t from '(a|ab)(c|bcd)') from mixed
select substring(t from '(a+c?)+') from mixed
select substring(t from 'c?(?:a?)([ab].)?') from mixed
select regexp_match(t, '^(a?b?(?:ac)?)(.*)') from mixed
select regexp_match(t, '(.??c*)?$') from mixed
select * from jsonb_to_record('{"a": 1}') r(a int)
select regexp_match(t, '.((c+.+))??c??$') from mixed
-- Names and clauses that are easily misread.
select lower(t) as t from mixed order by t collate "C", id
select count(*), upper(min(t)) as t, 'a' collate "C", min(v)::text collate "POSIX" from mixed group by t collate "C"
select count(*) from langs, regexp_matches(name, null)
select count(*) from (select regexp_matches(null, 'a'), json_object_keys(null), jsonb_array_elements(null), jsonb_path_query(null, '$'), regexp_split_to_table(null, 'a')) q
select count(*), count(key) from langs left join jsonb_each_text(null) with ordinality e on true
select json_agg(x), jsonb_agg(x.*), sum(x), max(to_json(x)::text) from unnest(array[1, 2]) x (a)
select to_jsonb(e) from jsonb_array_elements('[3, 4]') with ordinality e order by e.ordinality
select (select name from jsonb_array_elements_text('["inner"]') name) from langs
select (select public.langs.code from (select 'inner' as code) langs) from langs
select x::date, x::timestamp, x::timestamptz from unnest(array['2024-02-29 24:00:00', '2024-02-29 24:00+02', '2024-12-31 23:59:60']) x
select to_date(x, 'YYYY-DDD') from unnest(array['2024-366', '2366-001', '2023-365']) x
select nullif(d, now()), nullif(ts, tz), nullif(d, ts) from mixed order by id
with recursive a as (select count(*) from langs), langs as (select 1) table a
(select code from langs limit 1) order by code desc
(select code from langs order by code offset 1) limit 2
(select code from langs order by code limit 2) offset 1
-- Under "C", only ASCII has letters.
select x, lower(x collate "C"), upper(x || 'é' collate "POSIX"), initcap(trim(x collate ucs_basic)), lower(x) collate "C", x ilike 'é%' collate "C", x collate "C" not ilike any (array['%K']) from unnest(array['ÉA bé1x éb', chr(8490), 'ak', '']) x order by x
select x, x collate "C" ~ '^\w+$', x collate "C" ~* '^[à-ÿ]|É$', x collate "C" ~ '\mb\M', regexp_replace(x collate "C", '[^[:alpha:]]|\y', '_', 'g'), substring(x collate "C" from '\W+'), regexp_split_to_array(x collate "C", '\s'), 'é' collate "C" ~* x from unnest(array['É', 'é', 'aB', 'éb', 'a' || chr(8195) || 'b']) x order by x
select lower(c), lower(c collate "default"), lower(c::json #>> '{}'), lower(case c when c then 'É' end), lower((select c)) from (select * from (select distinct '"É"' collate "C" as c) a) b
select lower(u), lower(v), lower(w) from (select 'É' union all select 'Ä' collate "C") a (u), (values ('Ö' collate "C")) b (v), unnest(array['Ü' collate "C"]) w
select lower(string_agg(x, '' order by x collate "C")), lower(max(x collate "C")), lower(max(max(x)) over (order by max(x) collate "C")) from unnest(array['É']) x
-- A name has the collation "C", unless it is made from text.
select lower('É'::name), lower('É'::text::name), upper(x::name), upper(1::name || x), 'É'::name ilike x, 'É'::name ~ '\w', lower('É'::name collate "default") from unnest(array['é']) x
select lower(n), lower(m), initcap(nspname || 'é'), upper(format_type(23, null) || 'é') from unnest('{É}'::name[]) n, (select 'É'::name) q (m), pg_namespace where nspname = 'public'
select n, c ~ '\w', c ~ '\s', c ~ '[[:punct:]]', c ~ '[[:upper:]]', c ~ '[[:lower:]]', c ~ '[[:graph:]]', c || 'a' ~ '\ma', initcap(c || 'a') from (select n, chr(n) collate pg_c_utf8 c from unnest(array[43, 55, 133, 160, 173, 178, 233, 453, 769, 1635]) n) q order by n
select initcap(x), initcap(x collate "C"), initcap('दिa Ⅱb ẞA ßA'), x collate "C" ~* '(.)\1' from unnest(array['दिa Ⅱb ẞA ßA', 'aA', 'éÉ']) x
select x ~ p, x ~ '[[:<:]]b[[:>:]]', x ~ '[\w-]', x ~ '[+--a-c-]' from unnest(array[e'a\bb', e'\x1b']) x, unnest(array['\b', '[\e]']) p
select to_timestamp(x, 'yyyy-MM-dd HH:mm:ss'), to_date('2024-02-29 060', 'YYYY-MM-DD DDD'), to_date('2024-3-05 MARCH', 'YYYY-MM-DD Month') from unnest(array['2024-05-02 10:05:00']) x
select v::char(3) from mixed intersect select v::char(5) from mixed
select v::char(5), id % 2 from mixed except all select v::char(3), 0 from mixed where id % 3 = 0
select N'a' except select N'a ' union all (select N'b' except select N'c')
select x::int from (values ('1.0'::jsonb), ('1.0'), ('1.0'), ('2'), (null) intersect all values ('1'::jsonb), ('1.00'), (null)) q (x)
select array_agg(distinct case when id > 3 then N'a' else N'bb' end), mode() within group (order by N'a') from mixed
select (timestamp '2024-01-01', timestamp '2024-01-03') overlaps ('2024-01-02', interval '1 day'), ('2024-01-01', interval '1 day') overlaps (null, interval '1 day'), (time '10:00', time '12:00') overlaps ('09:00', interval '1 hour')
select (select max(x) from generate_series(1, 5) x where x < n), rank() over (order by (select max(x) from generate_series(1, 5) x where x < n)) from generate_series(1, 9) n group by 1
select (select n / 3) + 1, not (n in (select 2)), count(*) from generate_series(1, 9) n group by grouping sets ((select n / 3), ((select n / 3), n in (select 2))) having (select n / 3) < 3
select '{pg_class,pg_type}'::regclass[]::text, array_to_string(array[oid::regtype, 'int8'], ' '), to_json('{int4,NULL}'::regtype[]), null::regclass[]::text from pg_type where oid in (16, 23)
-- Whether a correlated IN is false or NULL depends on the rows for that outer row alone.
select v, v in (select n from generate_series(1, hi) n), v not in (select nullif(n, 7) from generate_series(1, 9) n where n < 90 / (hi + 1)), v in (select (select 1 where false) from generate_series(1, 3) n where n < hi) from (values (2, 5), (null, 0), (20, 29), (20, 2)) t (v, hi)
select v, v in (select nullif(n, 7) from generate_series(1, 9) n where n < hi - random() / 2), v > all (select n from generate_series(1, hi) n where n not in (select generate_series(2, n))) from (values (2, 5), (null, 0), (20, 3), (20, 9)) t (v, hi)
select v, w, (v, w) in (select n, nullif(n, 7) from generate_series(1, 9) n where n < 90 / (hi + 1)), (v, w) <> all (select n, n from generate_series(1, hi) n) from (values (2, 2, 5), (7, 7, 5), (7, 7, 29), (null, 3, 0), (null, 20, 5), (8, null, 2)) t (v, w, hi)
select count(*) from mixed m where (id % 5, nullif(id % 3, 0)) not in (select nullif(o.id % 7, 2), o.id % 4 from mixed o where o.id % 9 = m.id % 9 and 100 / (abs(o.id) + 1) > 2)
-- The value that IN looks for is not computed in a branch that is not taken.
select id, case when id % 4 <> 0 then 12 / (id % 4) in (select o.id from mixed o where o.id % 2 = m.id % 2) end, coalesce(nullif(id % 4 = 0, false), (12 / (id % 4), 1) not in (select n, n % 2 from generate_series(1, 5) n)) from mixed m
select sum(case when id % 4 <> 0 then (6 / (id % 4) in (select length(code) from langs))::int end) from mixed
with b as (select * from langs order by code desc limit 5) select (select code from b where code <= lang limit 1), count(*) from docs group by 1
select id, coalesce(nullif(id % 2, 0), (select n + 1 from (select n from unnest(array[5, 3, 9]) n union all select 99) q where n > 2 limit 1)) from mixed
select d in ('2026-11-01 23:30-08', tz) from (values (date '2026-11-01', timestamptz '2020-01-01')) t (d, tz)
select min(x), max(x) from (select case when id = 1 then N'z' when id % 2 = 0 then N'a ' else N'bbb' end x from mixed) q
select (select 1), (select 1) b from mixed group by rollup (1, b)
select count(*) from (select random() a, random() b from generate_series(1, 3) group by 1, 2) q where a = b
select (select n), (select n) from generate_series(1, 3) n group by rollup (2, (select n))
select g in (select 1), count(*) from generate_series(1, 3) t (g) group by g, rollup (t.g in (select 1))
select t.g not in (select 1), g + 1 > all (select 2), grouping(g not in (select 1)) from generate_series(1, 3) t (g) group by g, cube (g not in (select 1), t.g + 1 > all (select 2))
select (g, 1) in (select 2, 1), g + 1 in (select 2), g + (0 + 1) in (select 2), g in (select 3) from generate_series(1, 3) t (g) group by g, rollup ((t.g, 1) in (select 2, 1), t.g + 1 in (select 2), t.g in (select 2))
select (select t.g + 1), (select g + 2) from generate_series(1, 3) t (g) group by g, (select g + 1), rollup ((select g + 3))
select (select g + 1) from generate_series(1, 3) t (g) group by g, rollup ((select t.g + 1))
select not exists (select from docs d where lang = code) from langs group by code, rollup (exists (select from docs d where d.lang = langs.code))
select (select max(bytes) from docs d) from langs group by rollup ((select max(d.bytes) from docs d))
