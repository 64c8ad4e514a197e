-- Each line must give PostgreSQL's text, digit for digit and with the same trailing zeros.
select n / 3, n / 7 * 100, w / 3, b / 7.0, i / 0.0003, 1 / (abs(n) + 1), - (n / 3), (n / 3) % 2, sqrt(abs(n)), sqrt(abs(w) / 7) from mixed order by id
select round(n, s), round(w / 7, 12), trunc(w / 7, 3), floor(n / 3 * 3), ceil(n / 3 * 3), round(b / 3.0, -2), (w / 3)::numeric(30,10), (n / 3 * 1.5)::bigint from mixed order by id
select coalesce(n, 0), case when ok then n else 1.5 end, greatest(n, 10), least(n / 3, 1), nullif(n / 3, 0), coalesce(n, 0) + 1, score::numeric / 3 from mixed, (select 0.7::float8 score) x order by id
select case when s = 0 then 0 else 100.0 * i / s end, coalesce(n / nullif(s, 0), 0), (id || '.2500')::numeric, (id || '.50')::numeric * 2 from mixed order by id
select avg(s), avg(i), avg(b), avg(n), avg(w), avg(distinct s), avg(n) filter (where ok), round(avg(b), 2), avg(n) / 1024, max(n) - avg(n) from mixed
select stddev(s), var_pop(i), stddev_pop(b), variance(b), stddev_samp(n), var_samp(n) from mixed
select lang, avg(bytes), 100.0 * count(*) / sum(count(*)) over (), sum(bytes) / count(*), coalesce(stddev(status), 0) from docs group by 1 order by 1
select host, avg(bytes) from docs group by 1 order by 2 desc, 1 limit 7
select region, paid, avg(amount), coalesce(sum(amount) filter (where quantity < 0), 0) from orders group by rollup (1, 2) order by 1, 2, 3
select day, avg(amount) - lag(avg(amount)) over (order by day), avg(count(*)) over (order by day rows 2 preceding) from orders group by 1 order by 1
select code, a, a * 2, (select avg(bytes) from docs where lang = code) from langs left join (select lang, coalesce(avg(bytes), 0) a from docs group by 1) g on lang = code order by 1
select 'a' k, avg(amount) from orders union all select 'b', count(*) from orders union all select 'c', sum(amount) from orders order by 1
select avg(amount), stddev(amount), coalesce(avg(amount), 0) from vacant
select url, bytes / 1024.0 / 1024 from docs order by bytes desc nulls last, url limit 5
select 1 / 3.0, 2 / 3.0 * 3, 0 / 7.0, 10000 / 2.0, 1e30 / 7, 1e-20 / 3, 123456789012345678901234567890123456789012 + 1
select trim_scale(n), trim_scale(n / 4) from mixed order by id
