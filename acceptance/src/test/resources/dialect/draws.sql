-- Each has one answer, whatever is drawn.
select count(*) from (select id, gen_random_uuid() a, gen_random_uuid() b from mixed order by id) t where a = b
select count(*) from (select distinct id, random() x, random() y from mixed) t where x = y
select count(*) from (select distinct on (id) id, random() x, random() y from mixed) t where x = y
select sum(random()) = sum(random()), max(gen_random_uuid()::text) = max(gen_random_uuid()::text) from mixed
select count(*) from (select sum(random()) over (order by id) x, sum(random()) over (order by id desc) y from mixed) t where x = y
select count(*) from (select unnest(array[random(), random()]) x, unnest(array[random(), random()]) y from mixed) t where x = y
select count(*) from mixed where random() = random()
select count(*) from docs where floor(random() * 3)::int not in (0, 1, 2)
select count(*) from docs where floor(random() * 3)::int = any (array[0, 1, 2]) and floor(random() * 2) in (0, (select 1))
select count(*) from docs where (floor(random() * 2)::int::text like any (array['0', '1'])) is not true
select count(*) from docs where (floor(random() * 2)::int::char(2) in ('0', '1 ')) is not true
select count(*) from docs where floor(random() * 2)::int not in (select k from generate_series(0, 1) k)
select count(*) from docs where nullif(floor(random() * 2)::int, 0) = 0 or coalesce(nullif(floor(random() * 2)::int, 0), 1) <> 1
select count(distinct l.u) from mixed m, lateral (select gen_random_uuid() u, m.id) l
select count(distinct l.u) from mixed m, lateral (values (gen_random_uuid(), ok)) l (u, k)
select count(distinct (select gen_random_uuid() where ok is not null or ok is null)) from mixed
select count(distinct (select code from langs where ok is not null order by random() limit 1)) > 3 from mixed
select count(distinct (select max(x) from (select random() x from langs) r where ok is not null or ok is null)) from mixed
select count(distinct (select gen_random_uuid())) from mixed
select count(distinct id) = (select count(*) from mixed) from mixed m, generate_series(1, 400) g where random() < 0.2
select count(distinct id) = (select count(*) from mixed), count(distinct g) > 390 from mixed m join generate_series(1, 400) g on random() < 0.5
select count(distinct g) > 390, count(g) < count(distinct id) * 300 from mixed m left join generate_series(1, 400) g on random() < 0.5
select count(distinct url) > 0.9 * (select count(*) from docs) from (select url from docs, generate_series(1, 40) g) t where random() < 0.2
select count(*) from (select floor(random() * 3) + 1 k, count(*) from docs group by floor(random() * 3)) t where k between 1 and 3
select count(distinct k) from (select floor(random() * 3) k from docs group by floor(random() * 3)) t
select bool_and(x >= before) from (select x, lag(x) over () before from (select random() x from mixed order by random()) s) t
select count(*) from (select format('%1$s/%2$s/%1$s/%2$s/%3$s', gen_random_uuid(), random(), (select 1)) x from mixed) t where split_part(x, '/', 1) <> split_part(x, '/', 3) or split_part(x, '/', 2) <> split_part(x, '/', 4) or split_part(x, '/', 1) = split_part(x, '/', 2)
select count(*) from mixed where array_length(array_remove(array[floor(random() * 2)::int], 0), 1) = 0
select count(*) from mixed where cardinality(array_remove(array[0, 1], floor(random() * 2)::int)) <> 1
select count(*) from mixed where cardinality(array_positions(array[0, 1], floor(random() * 2)::int)) <> 1
select count(*) from mixed where array_replace(array[0, 0], 0, floor(random() * 2)::int)::text not in ('{0,0}', '{1,1}')
select count(*) from mixed where random() < any (array[(select 2), 0.0])
select count(*) from mixed where random() < all (array[case when i <> 0 then (select 2 + 0 / i) else 2 end, 3])
select count(*) from mixed where (select timestamptz '2024-01-01') + random() * interval '1 day' >= '2024-01-01'
