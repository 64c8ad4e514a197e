-- No ORDER BY asks for the order of the elements, and PostgreSQL keeps it.
select id, array_agg(lower(part)), string_agg(part, '/') from mixed m, unnest(string_to_array(t, ' ')) part group by id order by id
select string_agg(c, '') from mixed m, regexp_split_to_table(t, '') c where id = 2
select id, string_agg(part, '/') from mixed m left join lateral unnest(string_to_array(t, ',')) part on true group by id order by id
select id, array(select upper(part) from unnest(string_to_array(t, ' ')) part where part <> '') from mixed m order by id
select id, (select string_agg(c, '-') from regexp_split_to_table(t, '') c), (select c from regexp_split_to_table(t, '') c limit 1 offset 1) from mixed m order by id
select id, json_agg(k), jsonb_agg(k * 2) from mixed m, generate_series(id + 3, id, -1) k group by id order by id
select id, array_agg(word || c) from mixed m, unnest(string_to_array(t, ' ')) word, regexp_split_to_table(word, '') c group by id order by id
select id, array_agg(part) from (select id, unnest(string_to_array(t, ' ')) part from mixed m) u group by id order by id
select id, part, row_number() over (partition by id) n from mixed m, unnest(string_to_array(t, ' ')) part order by id, n
select id, array(select id + k from generate_series(1, 4) k), array(select id * k from unnest(array[3, 1, 2]) k) from mixed m order by id
select array_agg(c), max(n) from (select c, row_number() over () n from mixed m, regexp_split_to_table(t, '') c where id = 2) u
select url, (select e from unnest(string_to_array(url, '.')) e limit 1), (select array_agg(e) from unnest(string_to_array(url, '/')) e) from docs d order by url
select id, array(select unnest(string_to_array(t, ' ')) union all select 'last' union all select unnest(array[v, t])) from mixed m order by id
select url, unnest(string_to_array(url, '/')) from docs d order by url
select url, part from docs d, unnest(string_to_array(url, '.')) part order by url desc limit 50
select distinct on (host) host, unnest(string_to_array(url, '/')) from docs d order by host, url desc
select id, array_agg(k) from mixed m, unnest(array[3, 1, 2]) k group by id order by id
