-- Both servers must fail on each line, with the same SQLSTATE.
select 1 +
select * from docs where
select 1 < 2 < 3
select 'unterminated
select 123abc
select nothing from docs
select docs.nothing from docs
select x.url from docs
select * from absent
select url from docs, links
select 1 from docs, docs
select lang, count(*) from docs
select lang from docs group by status
select count(*) from docs where count(*) > 1
select sum(count(*)) from docs
select count(*) from docs group by count(*)
select url from docs where row_number() over () = 1
select rank() from docs
select lower(url) over () from docs
select url from docs order by 2
select distinct lang from docs order by url
select distinct on (lang) url from docs order by url
select url from docs limit -1
select url from docs where bytes
select url + 1 from docs
select url = 1 from docs
select sum(url) from docs
select round(score, 2) from docs
select no_such_function(1)
select read_csv('x.csv')
select * from read_text('x.txt')
select * from duckdb_settings()
select 1::no_such_type
select true::date
select case when true then 1 else url end from docs
select 1 union select 1, 2
select 1 union select url from docs
select (select 1, 2)
select (select url from docs)
select 'x'::int
select '1.5'::int
select t::int from mixed
select n::text::int from mixed
select t::numeric from mixed
select t::boolean from mixed
select t::date from mixed
select '2021-02-30'::date
select 1 / 0
select i / s from mixed
select i % s from mixed
select n / s from mixed
select f / s from mixed
select 2147483647 + 1
select i * i from mixed
select b * b from mixed
select b::int from mixed
select n::numeric(4,1) from mixed
select sqrt(f) from mixed
select ln(f) from mixed
select power(f, 0.5) from mixed
select exp(f) from mixed
select substr(t, 1, s) from mixed
select split_part(t, ',', s) from mixed
select t ~ '(' from mixed
select t like '%\' from mixed
select date_trunc('fortnight', ts) from mixed
select tz at time zone 'Mars/Olympus' from mixed
select make_date(2021, 2, 30 + id) from mixed
select generate_series(1, 2, 0)
select percentile_cont(2) within group (order by f) from mixed
select * from docs tablesample bernoulli (101)
select f * 1e300 from mixed
select r * 1e35::real from mixed
select f / 1e-300 from mixed
select f * 1e293 + f * 1e293 from mixed
select -f * 1e293 - f * 1e293 from mixed
select count(*) from mixed where f * 1e-320 > 0
select sum(f * 1e300) from mixed
select degrees(f * 1e293) from mixed
select exp(-f) from mixed
select power(f, -40) from mixed where f > 1
select (f * 1e-60)::real from mixed
select percentile_disc(-0.1) within group (order by t) from mixed
select sum(1e308::float8 + id) from mixed
select ok, avg(1e308::float8 + id) from mixed group by 1
select sum(1e308::float8 + id) over (order by id) from mixed
select (w / 0.0000001 * 7)::numeric(5,2) from mixed
select avg(i) / 0 from mixed
select '{"a": 1'::jsonb ->> 'a'
select '[1,]'::json
select '"\u0000"'::jsonb
select '"\ud83d"'::jsonb
select jsonb_array_length('{}')
select ('"1"'::jsonb)::int
select '1'::jsonb - 'a'
select ('1e' || id * 10)::float8 from mixed
select ('1e-' || id * 10)::float8 from mixed
select ('1e' || id)::real from mixed
select nth_value(id, 0) over (order by id) from mixed
select ('-' || u)::uuid from mixed
select count(*) over (order by s range 1.5 preceding) from mixed
select count(*) from mixed where id + 2147483640 > 2147483642
select count(*) from mixed where id * 1000000000 = 2000000000
select count(*) from mixed where -2147483640 - id in (-2147483642, -2147483643)
select count(*) from docs where (bytes + 3000000000)::int = 5
select count(*) from docs where bytes::smallint > 5
select code, case when code = 'en' then (select sum(1 / (id - id)) from mixed) end from langs
select 'a' || (select max(t::int) from mixed) from langs
select count(*) from langs where code = 'en' and length(name) > (select max(1 / (id - id)) from mixed)
select sum(1 / (id - id)), (select count(*) from langs) from mixed
select w::int from mixed
select interval '2024-03-10'
select t ~ '[a-c-e]' from mixed
select t ~ '[\w-.]' from mixed
select t ~ '[[:ALPHA:]]' from mixed
select t ~ '^*' from mixed
select t ~ 'a{1' from mixed
select t ~ '***C\w' from mixed
select t ~ '***A\w' from mixed
select t ~ ('***A' || id) from mixed
select to_timestamp(x, 'yyyy-MM-dd HH:mm:ss') from unnest(array['2024-05-02 10:06:00']) x
select x::numeric(6, 1) from unnest(array[16777216::real]) x
select x::numeric(6, 1) from unnest(array['1.67772e7']) x
