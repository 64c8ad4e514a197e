-- Each line must give PostgreSQL's very text.
select props::jsonb -> 'device' d, count(*) from hits group by 1 order by 2 desc, (props::jsonb -> 'device')::text
select props::jsonb from hits order by account_id, at limit 5
select props::json -> 'device', props::json -> 'items' -> 0, props::json ->> 'tags' from hits order by account_id, at limit 5
select props::jsonb ->> 'tags' t, count(*) from hits group by 1 order by 1
select (props::jsonb -> 'n')::int n, round(sum((props::jsonb -> 'value')::numeric), 2) from hits group by 1 order by 1
select i ->> 'sku' sku, sum((i ->> 'q')::int) from hits, jsonb_array_elements(props::jsonb -> 'items') i group by 1 order by 1
select value ->> 'sku' sku, count(*) from hits cross join lateral json_array_elements(props::json -> 'items') group by 1 order by 1
select k, count(*) from hits, jsonb_object_keys(props::jsonb) k group by 1 order by 1
select key, count(distinct value) from hits, jsonb_each_text(props::jsonb -> 'device') group by 1 order by 1
select count(*) from hits where props::jsonb @> '{"device": {"os": "ios"}}'
select count(*) from hits where props::jsonb -> 'tags' @> '["y"]'
select count(*) filter (where props::jsonb ? 'coupon'), count(*) filter (where props::jsonb ?| array['coupon', 'z']), count(*) filter (where props::jsonb -> 'tags' ?& array['x', 'y']) from hits
select count(*) from hits where props::jsonb -> 'coupon' is not null and props::jsonb -> 'ab' = '"a"' and props::jsonb -> 'tags' <> '[]'::jsonb
select props::jsonb #>> '{items,0,sku}' s, count(*) from hits group by 1 order by 1
select jsonb_array_length(coalesce(props::jsonb -> 'tags', '[]')) n, count(*) from hits group by 1 order by 1
select (props::jsonb)['device']['os'] from hits order by account_id, at limit 5
select count(*) from hits where props is json
select jsonb_build_object('plan', plan, 'n', count(*), 'first', min(signed_up)) from accounts group by plan order by plan
select json_build_object('plan', plan, 'avg', avg(id), 'c', array_agg(distinct country)) from accounts group by plan order by plan
select jsonb_agg(jsonb_build_object('sku', sku, 'cost', cost) order by sku) from products
select jsonb_object_agg(plan, n) from (select plan, count(*) n from accounts group by 1) t
select json_agg(t) from (select plan, count(*) n from accounts group by 1 order by 1) t
select coalesce(json_agg(row_to_json(p) order by sku), '[]') from products p
select to_jsonb(a) from accounts a order by id limit 3
select json_agg(distinct plan), jsonb_agg(distinct country) from accounts
select array_to_json(array_agg(sku order by sku)), to_json(array[1,2]), jsonb_build_array(1, 'a', null, 1.50) from products
select props::jsonb - 'items' || '{"z": 1}' from hits order by account_id, at limit 2
select j::jsonb, j::json, j::jsonb -> 0, j::json -> 0, j::jsonb ->> -1, j::json ->> 'a', j::jsonb ->> 'a', j::jsonb #> '{a,1}', j::json #>> '{0}', j::jsonb #>> '{0}', j::jsonb #>> '{}', j::json #> '{}', j::json #>> '{}', jsonb_typeof(j::jsonb), json_typeof(j::json), j::jsonb || '[1]', j::jsonb || '{"a": 7}', j::jsonb ? 'a', j::jsonb @> '1', j::jsonb @> '[[1]]', j::jsonb @> '{"a": []}', '[1, "a", [1, 2]]' <@ j::jsonb, j::jsonb = '1.00', j::jsonb ?| array['a', null], j::jsonb ?& array['a', null], j::jsonb ?& '{}', j is json, (j::jsonb)[0], (j::jsonb)['a'][-1] from (values (1, ' {"bb":1e3, "a" : [ 1.50 , {"x":"\u00e9\n\u001f\/"} ] , "é":-0.0,"a":[ 1,-2E-2 ] } '), (2, '[1, "a",[2,1] , null]'), (3, '1 '), (4, '"a"'), (5, 'null'), (6, '[]'), (7, '{}'), (8, null), (9, 'true'), (10, '{"a": "\ud83d\ude00 😀", "": 12345678901234567890123456789012345678901234567890}'), (11, '[ {"a": 1} ]'), (12, '{"a":1.0}'), (13, '{"a":null}')) v(n, j) order by n
select n, dense_rank() over (order by j::jsonb) from (values (1, '{"b": 1}'), (2, '{"aa": 1}'), (3, '[]'), (4, 'null'), (5, '"b"'), (6, '"ab"'), (7, '-2'), (8, '-2.5'), (9, '10'), (10, '10.0'), (11, 'true'), (12, 'false'), (13, '[2]'), (14, '[1, 1]'), (15, '{}'), (16, '[[]]'), (17, '[null]'), (18, '{"b": 0, "a": 1}'), (19, '0'), (20, '0.05'), (21, '"a"'), (22, null)) v(n, j) order by 1
select j, j is json, j is not json from (values (''), ('{'), ('[1,]'), ('01'), ('NaN'), ('1 2'), ('{"a":1}x'), ('''a'''), ('[1'), ('{"a"}'), ('"\x"'), ('["\x"]'), ('{"a": ["\u12"]}'), ('1.'), ('-'), ('nul'), (' ')) v(j)
select ('1.5'::jsonb)::int, ('2.50'::jsonb)::numeric, ('true'::jsonb)::bool, ('null'::jsonb)::float8, ('1e2'::jsonb)::float8, '["a", 1]'::jsonb - 'a', '{"b":1,"a":2}'::json::jsonb::json
select * from json_each('{"b": [1, 2], "a":"x", "b": null}') a, jsonb_each_text('{"b": [1,2], "a":"x", "c": null}') with ordinality b order by 1, a.value::text, 3
select e, e.value, jsonb_array_elements_text('[1.50, {"a":1}, null, "é"]') from json_array_elements('[ {"a" : 1} ]') e
select a.id, to_json(p), json_build_object('p', p.*) from accounts a left join products p on p.sku = 's' || a.id * 10 order by 1 limit 5
select json_agg(array[qty, null] order by id), json_build_object(), json_build_array(), to_json(array[]::int[]), to_json(null::int[]), to_json(interval '1 day'), to_json('\x01'::bytea), to_json(array['a"', null]), to_jsonb(array[timestamp '2024-01-01']), to_json(E'\x1f\x7f\b'::text), to_json(1e30::float8), to_jsonb(1e30::float8) from (select * from sales order by id limit 2) t
select props::jsonb -> 'tags' t, count(*), count(distinct props::jsonb -> 'value') from hits group by rollup (1) order by 1, 2
select distinct props::jsonb -> 'device' from hits order by 1
select (j::json #> '{}')::text, j::json #>> '{}' from (values (1, E'\n\t 1.0 '), (2, ' null '), (3, ' "a " '), (4, ' [ 1] '), (5, 'false'), (6, ' {} ')) v(n, j) order by n
select jsonb_pretty(j::jsonb), jsonb_strip_nulls(j::jsonb) from (values (1, 'null'), (2, '"a"'), (3, '[]'), (4, '[[],{},[null,{"a":null}]]'), (5, '{"b":{"c":null},"a":null,"d":[1,2e2]}'), (6, null)) v(n, j) order by n
select jsonb_pretty(props::jsonb), jsonb_strip_nulls(props::jsonb) from hits order by account_id, at limit 50
