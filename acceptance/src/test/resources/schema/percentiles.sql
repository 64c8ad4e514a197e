create table loads (id int primary key, client text, bytes int, took float8)
insert into loads select i, (array['desktop', 'mobile', null])[i % 3 + 1], nullif(i * 7919 % 1000, 5), sqrt(i) from generate_series(1, 600) i
create table fractions (name text primary key, part numeric(4,3))
insert into fractions values ('least', 0), ('p10', 0.1), ('p99.9', 0.999), ('most', 1), ('none', null)
sample: loads

-- A list in the query.
scanned: select p, percentile_disc(p / 100.0) within group (order by bytes) from loads, unnest(array[10, 25, 50, 90, 100]) p group by p
scanned: select p, client, count(*), sum(bytes), percentile_cont(p / 100.0) within group (order by took) from unnest(array[0.0, 10.0, 99.9]) p cross join loads group by 1, 2
scanned: select p, percentile_disc(1 - p / 100.0) within group (order by id desc) filter (where client = 'mobile') from loads, generate_series(5, 100, 5) p where p <> 50 and id > 100 group by p having count(*) > 3
scanned: select label, percentile_disc(q) within group (order by id), percentile_disc(0.5) within group (order by id) from loads, (values ('low', 0.07), ('high', 0.57)) v (label, q) group by label, q
scanned: select q, c, percentile_disc(q) within group (order by b) from (select p / 100.0 q, upper(client) c, bytes + 1 b from loads, unnest('{10,30,70}'::int[]) p) s group by 1, 2
select p, percentile_disc(p / 3.0) within group (order by id) from loads, (select 1 p union all select 2) l group by p
select q, percentile_disc(q) within group (order by id) from loads, (select p / 3.0 q from generate_series(1, 3) p) l group by q
select p, percentile_disc(p) within group (order by client), percentile_cont(p) within group (order by id * interval '7 min') from loads, generate_series(0.1, 0.9, 0.2) p group by p order by p desc limit 3
select p, name, percentile_disc(p::float8 / 100) within group (order by bytes) from unnest(array[7, 50]) p cross join loads left join fractions on id = 1000 * part group by 1, 2
select p, percentile_disc(p / 100.0) within group (order by bytes) from loads, unnest(array[50, 90]) p where id < 0 group by p
select p, percentile_disc(p) within group (order by bytes) from loads, unnest(array[0.5]) p group by p

-- Rows that depend on the list, and lists with repeats or NULL.
select p, count(*), percentile_cont(p / 100.0) within group (order by bytes) from loads, unnest(array[33, 33, null, 90]) p group by p
select p, percentile_disc(p / 100.0) within group (order by bytes) from loads, unnest(array[10, 90]) p where id > p group by p
select p, sum(p), percentile_disc(p / 100.0) within group (order by bytes * p) from loads, unnest(array[10, 90]) p group by p
select p, client, percentile_cont(p) within group (order by took) from loads, unnest(array[0.1, 0.9]) p group by p, rollup (client)
select p, percentile_cont(array[p, 1 - p]) within group (order by id % 5), percentile_disc(array[p, 1 - p]) within group (order by id) from loads, unnest(array[0.1, 0.3]) p group by p
select p, percentile_disc(p / 200.0) within group (order by id) from loads, generate_series(0, 200) p group by p

-- Fractions from a table, a key, an outer query and a subquery.
select name, percentile_disc(part) within group (order by bytes), percentile_cont(part) within group (order by took desc), percentile_cont(part) within group (order by id * interval '7 min') from loads, fractions group by name
select id % 4, percentile_cont(id % 4 / 4.0) within group (order by took) from loads group by id % 4
select name, (select percentile_cont(part) within group (order by took) from loads) from fractions
select p, v from unnest(array[0.1, 0.5]) p, lateral (select percentile_disc(p) within group (order by bytes) v from loads) s
select percentile_cont((select part from fractions where name = 'p10')) within group (order by took) from loads

select percentile_disc(p) within group (order by bytes) from loads, unnest(array[0.1, 0.5]) p
select p, percentile_disc(p) within group (order by bytes) from loads, unnest(array[0.5, 50]) p group by p
select p, percentile_cont(p) within group (order by bytes) from loads, unnest(array[0.5, 50]) p group by p
select part, percentile_cont(part * 2) within group (order by bytes) from loads, fractions group by part
drop table loads, fractions
