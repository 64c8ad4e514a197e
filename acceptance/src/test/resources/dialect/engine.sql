-- Shapes for which some release of DuckDB is wrong, by its own history or by ours. LargeTablesTest has the tables.

-- Limits
select count(*) from (select id from stays where lo > all (select lo from wards) limit 10) r
select count(*) from (select id from stays where kind < (select max(kind) from wards) limit 10) r
select count(*) from (select s.id from stays s join (select max(kind) top from wards) w on s.kind < top limit 10) r
select exists (select from stays where lo > all (select lo from nobody))
select count(*) from (select w.id from wards w group by cube (w.id, w.lo, w.hi) limit 10) r
with recursive r (n) as (select min(id) from wards union all select n + 1 from r) select n from r limit 5
with recursive r (n) as (select min(id) from wards union all (select * from (select n + 1 from r, wards where n < 4 order by 1 limit 1) s)) select n from r order by 1

-- Values that compare as equal, and can be told apart
select id, at + interval '30 days', at + interval '1 month', at - interval '360 days', at - interval '1 year' from oddities where id % 50 = 0
select count(*) filter (where at + interval '30 days' < '2024-03-01'), count(*) filter (where at + interval '1 month' < '2024-03-01'), min(at + interval '30 days'), min(at + interval '1 month') from oddities
select count(*) from oddities where at + interval '1 month' >= '2024-03-01' and at + interval '30 days' >= '2024-03-01'
select count(*) from oddities where at + interval '30 days' < '2024-03-01' or at + interval '1 month' < '2024-03-02'
select id, (id * '0'::float8)::text, (id * '-0'::float8)::text from oddities where id < 9
select sum(atan2('0'::float8, -id)), sum(atan2('-0'::float8, -id)), count(*) filter (where (id * '0'::float8)::text = '0' and (id * '-0'::float8)::text = '0') from oddities
select a.id, b.id, a.x::text, b.x::text from oddities a join oddities b on a.x = b.x where a.id < 9 and b.id < 9
select a.id, b.id, a.xs::text, b.xs::text from oddities a join oddities b on a.xs = b.xs where a.id < 9 and b.id < 9
select at + a.span, at + b.span from (select id, at, id * interval '1 month' span from oddities where id < 9) a join (select id * interval '30 days' span from wards) b on a.span = b.span
select count(*) from (select * from oddities where id < 9) a join (select * from oddities where id < 9) b on a.x = b.x where a.x::text = '-0'
select count(*) from (select * from oddities where id < 9) a join (select * from oddities where id < 9) b on a.x = b.x and a.x::text <> b.x::text
select id, (select o.x::text || i.x::text from oddities i where i.id = 7 and i.x = o.x) from oddities o where id < 16
select id, v::text from oddities, unnest(xs) v where id < 16
select count(*) from (select x from oddities where id = 1 except select x from oddities where id = 7) r where x::text = '-0'
select count(*) from (select id * interval '1 month' span from wards except select id * interval '30 days' from wards) r where extract(day from span) = 0
select sum(n) from (select x, count(*) n from oddities where id in (1, 7, 8) group by x) r where x::text in ('-0', '0')
select coalesce(sum(n), 3) from (select x, count(*) n from oddities where id in (1, 7, 8) group by x) r where x::text = '-0'
select id, greatest(id * interval '1 month', interval '45 days'), least(id * interval '1 month', interval '45 days') from wards
select a.span, b.span from (select distinct id * interval '1 month' span from wards) a join (select distinct id * interval '30 days' span from wards) b on a.span = b.span and random() < 2

-- Rewritten comparisons
select count(*) from oddities where -x < 'NaN'
select count(*) filter (where x + 1 >= 'NaN'), count(*) filter (where not x < 1), count(*) filter (where x * 0 = 0) from oddities
select count(*) from oddities where date_trunc('day', at) < '2024-02-01 12:00' and date_trunc('month', at) <> '2024-01-15'
select count(*) from oddities where date_trunc('hour', at) is distinct from '2024-01-01 01:37'
select count(*) from oddities where at::time = '12:00' or at::date = '2024-02-02'
select count(*) filter (where t ilike 'é_'), count(*) filter (where t ilike '%È'), count(*) filter (where t ~ '^()'), count(*) filter (where t ~ 'a()b') from oddities
select kind, sum(case when lo > 700 then hi else 0 end) from stays group by 1

-- Joins
select count(*), count(c.id), sum(s.id) from stays s left join closures c on s.lo < c.hi and s.hi > c.lo and s.kind <> c.kind and s.kind + c.kind > 9
select count(*), sum(c.id) from stays s right join closures c on s.lo < c.hi and s.hi > c.lo and s.kind <> c.kind and s.kind + c.kind > 9 where s.id is null
select count(*), sum(id), count(kind) from stays s where exists (select from closures c where s.lo < c.hi and s.hi > c.lo and s.kind <> c.kind and (s.id + c.id) % 2 = 0)
select count(*), sum(id), count(kind) from stays s where not exists (select from closures c where s.lo < c.hi and s.hi > c.lo and (s.id + c.id) % 2 = 0)
select count(*) from stays s join closures c on s.lo < c.hi and s.hi > c.lo and s.kind is not distinct from c.kind
select w.hi::text, count(c.id) from stays s join wards w on w.id = s.kind left join closures c on c.lo = s.id or c.hi = s.id group by 1
select a.id, b.id, c.id from wards a left join wards b on a.kind in (select kind from stays where id < 4) and b.id > 6 join wards c on a.id <> c.id
select a.id, b.lo, c.hi from wards a left join wards b on a.id = (select min(id) from stays) and b.id > 6 join wards c on a.id < c.id
select count(*) from stays s left join closures c on s.lo = c.lo and c.kind is null where c.id is null
select id, n from (select id, row_number() over (partition by kind order by id) + 10 n from stays) r where n <= 11
select count(*) from stays s, closures c where (s.lo = c.hi and s.kind = 1) or (s.lo = c.hi and c.kind > s.kind)
select count(*), count(c.id) from stays s left join closures c on (s.lo = c.hi and s.kind = 1) or (s.lo = c.hi and c.kind > s.kind) or (s.lo = c.hi and s.id = c.id)

-- Subqueries
select w.id, l.id from wards w left join lateral (select id, kind from stays s where s.lo > w.lo order by lo, id limit 3) l on l.kind in (select kind from wards where id <> w.id)
select w.id, l.id from wards w join lateral (select id, kind from stays s where s.lo > w.lo order by lo, id limit 3) l on l.kind < (select max(kind) from wards)
select id, array(select max(s.id) from stays s where s.kind = w.kind and s.id < 9), (select count(*) over () from (select max(s.id) from stays s where s.kind = w.kind and s.id < 9) m) from wards w
select w.id, l.top from wards w, lateral (select max(s.id) top from stays s where s.kind = w.kind and s.id < 9 union all select min(s.id) from stays s where s.kind = w.kind and s.id < 9) l
select w.id, l.n from wards w, lateral (select generate_series(1, coalesce(max(s.id), 2)) n from stays s where s.kind = w.kind and s.id < 9) l
select id from wards w where exists (select from (select id * interval '1 month' span from wards where id >= w.id except select id * interval '30 days' from wards where id > 3) r where extract(day from span) = 0)
select id, (select count(*) from stays s where s.lo = w.lo and random() < 2), (select c.lo from closures c where c.id = w.id and c.kind <> w.kind) from wards w
select id, (select count(*) from unnest(ns) p join unnest(ns) q on p = q) from oddities where id < 9
select id, (select c.id from closures c where c.kind = w.kind and c.id <> w.id) from wards w
select id, (select count(*) from wards a left join wards b on b.id in (select w.id from wards) where b.id in (select id from wards)) from wards w
select id from oddities where (1 in ((select max(1) where flag), 1)) <> flag and id < 30
select id, (select unnest(array[coalesce(sum(s.id), 0)]) from stays s where s.kind = w.kind and s.id < 9) from wards w
select id, (select count(*) filter (where s.lo > 9) from stays s where s.kind = w.kind and s.id < 9) from wards w
select o.id, m.v, n.v from oddities o, unnest(ns) a, unnest(ns) b, lateral (select a v) m, lateral (select b v) n where m.v = 1 and o.id < 9
select id, (kind, lo) in (select kind, lo from stays), (kind, hi) not in (select kind, hi from closures) from wards
select id, array[kind, lo] > any (select array[kind, lo] from stays where id < 5) from wards

-- Percentiles whose row is all but a whole number
select id, percentile_disc(array[0.07, 0.55, 0.56, 0.9, 0.95, 0.99, 1]) within group (order by n), percentile_disc(0.55) within group (order by n desc) from stays, generate_series(1, id) n where id <= 200 group by id

-- Grouping sets
select w.id, r.total from wards w left join lateral (select sum(id) total from stays where kind = w.kind + 6 group by grouping sets ((), ())) r on true
select count(distinct kind), sum(distinct lo), count(*) from stays group by grouping sets ((), ())
select count(distinct s.kind), sum(distinct s.lo), count(*) from stays s join wards w on s.kind <> w.kind or s.lo = w.hi group by grouping sets ((), ())
select w.id, count(distinct s.kind), count(*) from stays s join wards w on s.kind <> w.kind or s.lo = w.hi group by grouping sets ((w.id), (w.id), ())
select 42 from stays group by grouping sets ((), ())
select 42 from nobody group by grouping sets ((), ())
select kind, count(distinct lo) from stays group by grouping sets ((kind), (kind), (), ())
select kind % 2 k, count(*) from stays group by grouping sets ((1), (k))

-- Each draw is one of its own. A wrong plan misses these bounds, and a right one less than once in a billion runs.
select count(*) between 550 and 950 from stays where random() < 0.5 and random() < 0.5
select count(distinct id) between 2050 and 2450 from (select id, unnest(array[1, 2]) n from stays) r where random() < 0.5
select count(distinct s.id) > 2900 from stays s, wards w where random() < 0.5
select count(distinct s.id) > 2900 from stays s join wards w on random() < 0.5
select count(*) between 1300 and 1700 from stays s left join wards w on w.id = 1 and random() < 0.5 where w.id is null

-- Text that is cast
select ('0.0000000001234e1' || id % 2)::numeric(6, 2), ('0.000000000000000000123e2' || id % 2)::numeric(18, 2) from wards
select ('2024-01-01 12:00:00.123457' || id)::timestamp, ('14:42:04.99999999' || id)::time from wards where id <> 5

-- Numerics that have no digit before the point
select * from fractions
select ps from fractions where id = 1
select ps::text, n::text, to_json(n)::text, to_jsonb(n), array[n]::text from fractions
