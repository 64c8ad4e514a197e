-- PostgreSQL answers each line. Minitable could not give the same answer, and must refuse with 0A000.
select date_trunc(case when ok then 'day' else 'hour' end, ts) from mixed
select to_char(d, 'J') from mixed
select to_char(i, 'RN') from mixed
select string_agg(t, v) from mixed
select m from mixed m
select array[array[i]] from mixed
select (select max(m.i)) from mixed m
select b'101'
select current_time
select 'NaN'::numeric
select 'infinity'::timestamp
select url from docs for update
select to_char(r, '9999999.9') from mixed
select (f + 'nan')::numeric from mixed
select to_char(d, 'FM') from mixed
with recursive g(n, v) as (select 1, 100.0 union all select n + 1, v * 1.05 from g where n < 6) select * from g order by 1
select jsonb_agg(distinct props::jsonb) from hits
select json_agg(e) from (select null::int) e
select rank(100) within group (order by ms) from hits
select l.code, r.* from langs l, lateral (select random() < 2, count(*) from docs where lang = l.code group by rollup (1)) r
select g::text from generate_series(0, 1, 0.25) g
select x::text from (select coalesce(n, 0) x from mixed where id = 4 intersect select 0) y
select array_to_string(array[n, 1], ',') from mixed
select to_json(array[n, 1]) from mixed
select 'x' || (array[n, 1])[2] from mixed
select array_agg(coalesce(n, 0))::text from mixed
select (mode() within group (order by coalesce(n, 0)))::text from mixed
select (x + 1)::text from unnest(array[1, 0.5]) x
select ntile(abs(s) + 1) over (order by id) from mixed
select case when count(*) > 1000000 then set_config('timezone', 'Asia/Tokyo', false) end from mixed
select set_config('timezone', 'Asia/Tokyo', false) where false
explain select set_config('timezone', 'Asia/Tokyo', false)
select id from mixed where (id, s) = (select id, s from mixed where id = 1)
select id from mixed where (id, s) < (select 3, 4)
select (case when id > 2 then array[n] else array[n * 0.5] end)::text from mixed
select (case when id > 2 then array[1.5] else array[1.25] end)::text from mixed
select coalesce(array[id], array[n])::text from mixed
select (coalesce(array[n], array[n * 0.5]))[1]::text from mixed
select (array[id] || 1.5)::text from mixed
select (array[1.5] || array[n * 0.5])::text from mixed
select (lag(array[n], 1, array[n * 0.5]) over (order by id))::text from mixed
select x::text from (select array[n] x from mixed union all select array[n * 0.5] from mixed) t
select x::text from (select array[1.5] x union select array[1.25]) t
select x::text from (values (array[1.5]), (array[1.25])) t (x)
select lang from docs d group by lang having exists (select from mixed m where m.id < max(d.bytes))
select set_config('timezone', 'Asia/Tokyo', false) from pg_settings where false
select set_config('timezone', 'Asia/Tokyo', false) from pg_settings where name = 'no_such_setting'
select (select sum(m.id + max(d.bytes)) from mixed m) from docs d
select status, (select count(*) from generate_series(1, max(d.status))) from docs d group by 1
select (select x from (values (max(d.status))) v(x)) from docs d
select to_timestamp('2024 060 1', 'YYYY DDD DD')
select to_timestamp('2024 30 3', 'YYYY MS US')
select e from jsonb_array_elements('[3]') with ordinality e
select array_agg(distinct x::char(3)) from unnest(array['a', 'b']) x
select make_time(23, 59, 59.9999996)
