-- A part of the key.
select count(*), sum(bytes) from drill_docs where host = 'h17'
select url from drill_docs where host in ('h1', 'h17', 'h3', 'none', 'h4/1') and status = 404
select url from drill_docs where split_part(url, '/', 1) = 'h1' or url like 'h33/1%' or url between 'h5/1' and 'h5/2' order by url desc limit 30
select count(*) from drill_docs where left(url, 4) = 'h17/'
select count(*) from drill_docs where substring(url from '^(?:g|h)([^/]+)') = '17'
select count(*) from drill_docs where host = 'h1' and host = 'h2'
select id / 100, count(*), min(id), max(id) from drill_events where id / 100 in (-3, 0, 2, 2000000000) group by 1

-- Lists.
select * from drill_docs join (values ('h0/1'), ('h30/2'), ('h30/2'), ('none'), (null)) v (url) using (url)
select * from drill_docs where url in (select unnest(array['h0/1', 'h9/2']))
select * from drill_list left join drill_docs using (url)
select * from drill_docs right join drill_list using (url)
select * from drill_docs d where exists (select from drill_list l where l.url = d.url and l.n > 1)
select * from drill_docs where url = (select max(url) from drill_list where n < 3)
select * from drill_docs where url = any (array(select url from drill_list))
select * from drill_docs where url in (select url from drill_list where false)
select * from drill_list l where not exists (select from drill_docs d where d.url = l.url)
select n, (select status from drill_docs d where d.url = l.url) from drill_list l
select n, url in (select url from drill_docs where status = 200) from drill_list where url is not null
select url from drill_list except select url from drill_docs
select n, target from drill_list l, lateral (select target from drill_links where src = l.url order by target desc limit 2) t
select n, count(*) from drill_list l join drill_docs d on d.host = split_part(l.url, '/', 1) group by n
select n, count(*) from drill_list l join drill_docs d on d.url like l.url || '%' group by n
select lo, count(*) from (values (-900, -880), (-890, -870), (5, 9)) r (lo, hi) join drill_events on id >= lo and id < hi group by lo
select * from drill_events join generate_series(-3000000000, 3000000000, 1000000000) id using (id)
select * from drill_links where (src, target) in (values ('h1/1', 'h2/1'), ('h9/3', 'h10/3'), ('h9/3', 'x'))
select * from drill_list join (select src, count(*) from drill_links group by src) c on src = url
select * from drill_list join (select distinct on (src) * from drill_links order by src, target) c on src = url
select * from drill_list join (select url, status from drill_docs union all select src, 0 from drill_links) c using (url)
select * from drill_docs d join drill_links k on src = d.url join drill_docs t on t.url = target join drill_list l on l.url = d.url

-- A range of another table.
select src, target, status from drill_links left join drill_docs on target = url where src like 'h7/%' and status is distinct from 200
select count(*) from drill_links where src like 'h7/%' and target not in (select url from drill_docs)
select url, count(*) from drill_docs join drill_links on src = url where url like 'h7/%' group by url
select url, count(target) from drill_docs left join drill_links on src = url where host = 'h7' group by url
select count(*) from drill_links where src in (select url from drill_docs where host = 'h7' and status = 404)
select * from (select * from drill_docs where host = 'h7' order by bytes desc limit 3) d join drill_links on src = url
with top as (select target, count(*) from drill_links where src like 'h7/%' group by 1 order by 2 desc, 1 limit 5) select * from top join drill_docs on url = target, (select count(*) from top) t
select count(*) from drill_links a join drill_links b on b.src = a.target and b.target <> a.src where a.src = 'h7/1'

-- Every row can matter.
scans: select count(*) from drill_docs left join drill_list using (url)
scans: select count(*) from drill_docs full join drill_list using (url)
scans: select count(*) from drill_docs where url not in (select url from drill_list where url is not null)
scans: select count(*) from drill_docs d where not exists (select from drill_list l where l.url = d.url)
scans: select count(*) from drill_docs where url in (select url from drill_list) or status = 404
scans: select n, url not in (select url from drill_docs) from drill_list where n > 3
scans: select n, url not in (select nullif(url, 'h20/1') from drill_docs) from drill_list
scans: select * from drill_list join (select url, rank() over (order by bytes) from drill_docs) r using (url)
scans: select * from drill_list join (select url from drill_docs order by bytes limit 900) r using (url)
scans: select count(*) from drill_docs d where exists (select count(*) from drill_list l where l.url = d.url)
scans: select count(*) from drill_docs where split_part(url, '/', 2) = '7' or host = 'h1'
scans: select count(*) from drill_docs where substring(url from '([^/h]+)') = '17'
-- Keys that are computed from constants. The second half has functions that only DuckDB computes.
select status from drill_docs where url = lower('H17/3')
select status from drill_docs where 'h1' || length(md5('1')) / 8 || '/' || trim(' 3 ') = url
select url from drill_docs where url in (concat('h', 3, '/', 4), replace('https://h35/7', 'https://', ''), format('h%s/%s', 9, 9), nullif('a', 'a'))
select url from drill_docs where url = any (string_to_array('h1/1,h22/2,h44/4', ','))
select url from drill_docs where url like lower('H17') || '/1%'
select url from drill_docs where host = split_part('h17/3', '/', 1) and status = 404
select url from drill_docs where 'h17/3' = 'All' or url = case when 1 < 2 then 'h17/3' else 'h1' end
select url from drill_docs where url = nullif('a', 'a')
select url from (select url, bytes from drill_docs) d where url = (select lower('H17/3'))
select id from drill_events where id between abs(-5) and greatest(7, 3) or id = -length('four')
select status from drill_docs where url = translate('x17/3', 'x', 'h')
select url from drill_docs where url in (chr(104) || '1/1', 'h35/7', convert_from(decode('6834342f34', 'hex'), 'UTF8'))
select url from drill_docs where url = jsonb_path_query_first('{"u": "h17/3"}', '$.u') #>> '{}' and status > 0
select target from drill_links where src = chr(104) || '17/3' and target >= chr(104)
select id from drill_events where id between get_byte('\x05'::bytea, 0) and bit_length('a')
