create table urls (id int primary key, u text, ip text, doc jsonb)
insert into urls values (1, 'https://www.example.co.uk/a/b.min.js?x=1&y=22', '10.1.2.3', '{"a": [1, 2.50, {"b": "x"}], "links": [{"rel": "next", "n": 3}, {"rel": "prev", "n": "7", "o": null}], "s": "Abc\nd"}'), (2, 'http://bücher.example/😀aa/the the', '192.168.7.1/24', '{"a": 5, "links": [], "s": "12"}'), (3, '', '2001:db8:0:0:1::5/64', '[1, [2, 3], null]'), (4, null, null, null), (5, e'ab\nabcd aac', '::ffff:1.2.3.4', '"text"'), (6, 'twelve bytes', '10.0.0.0/8', '{"a": null}'), (7, 'eleven byte', '9.255.0.1', '{}')
sample: urls

-- Patterns that RE2 lacks, or would match otherwise.
select id, substring(u from 'https?://(.*?)/'), substring(u from '(?:co\.uk|[^.]+)$'), substring(u from '(a|b)(?:\.min)?\.js'), substring(u from '(?<=//)(?!www)[^/]+') from urls
select id, u ~ 'a(?=b)', u ~* '(\w)\1', u ~ '\m(\w+) \1\M', u !~ '(?<!t)t\Y', regexp_like(u, '(?<=^a)b$', 'n'), regexp_like(u, 'b.a', 'p'), regexp_like(u, 'b$.^a', 'w') from urls
select id, regexp_replace(u, 'x*', '-', 'g'), regexp_replace(u, '\y(\w)(?=\w)', '<\1\&\\\2\q>', 'g'), regexp_replace(u, '(?=e)', '$'), regexp_replace(u, 'e', 'E', 3, 2), regexp_replace(u, 'E', '', 2, 0, 'i') from urls
select id, regexp_split_to_array(u, '(?<=/)'), regexp_split_to_array(u, ' *'), regexp_match(u, '(a|ab)(c|bcd)?(x)?'), regexp_count(u, 'a*'), regexp_count(u, 'E', 5, 'i') from urls
select id, regexp_matches(u, '(?<=[?&])(\w)=(\d)(\d)?', 'g') from urls
select id, regexp_instr(u, 'a+'), regexp_instr(u, '(e)(x)?', 2, 2, 1, 'i', 1), regexp_instr(u, '(e)(x)?', 1, 1, 0, '', 2), regexp_substr(u, '\w+', 4), regexp_substr(u, '(\w)\w+', 3, 2, '', 1) from urls
select id, u ~ ('^.{' || id || '}t'), substring(u from left(u, 1) || '.') from urls
select substring(u from '^(\w+?)s?(?=:)'), count(*) from urls group by 1
select u ~ '(?=a)*' from urls
select u ~ '(a)\2' from urls
select u ~ '(?=a' from urls
select regexp_instr(u, 'a', 0) from urls

-- Numbers from texts.
select id, hashtext(u), hashtextextended(u, id - 2), crc32(u::bytea), crc32c(convert_to(u, 'UTF8')) from urls
select id, ('x' || md5(u))::bit(32)::int, ('x' || left(md5(u), 8))::bit(32)::bigint, ('x' || md5(u))::bit(64)::bigint, ('x' || left(md5(u), 3))::bit(30)::int, '101'::bit(3)::int from urls
select ('x' || u)::bit(32)::int from urls

postgres: create extension fuzzystrmatch
select id, levenshtein(u, 'http://bucher.example/aa'), levenshtein('twelve', u, 2, 3, 4) from urls
select levenshtein(repeat(u, 30), 'a') from urls
postgres: drop extension fuzzystrmatch

-- Networks.
select id, ip::inet, ip::inet::text, host(ip::inet), masklen(ip::inet), family(ip::inet), network(ip::inet), broadcast(ip::inet), netmask(ip::inet), ip::inet::cidr, set_masklen(ip::inet, 16), set_masklen(ip::inet::cidr, 7) from urls
select id, ip::inet << '10/8', ip::inet <<= cidr '10', '192.168.0.0/16' >> ip::inet, ip::inet && '2001:db8::/32', ip::inet = '9.255.0.1', ip::inet <<= any (array['10.0.0.0/8', '::/0']::cidr[]) from urls
select ip::inet, concat(ip::inet), to_json(ip::inet), format('%s', ip::inet), ip::inet || '' from urls order by 1
select network(set_masklen(ip::inet, 8)), count(distinct ip::inet), min(ip::inet), max(ip::inet), array_agg(ip::inet order by id) from urls group by 1
select '::1'::inet, '::1.2.3.4'::inet, '1:0:0:2:0:0:0:3'::inet, '128.1'::cidr, '{1.2.3.4,::/0}'::inet[], inet(ip) from urls
select u::inet from urls
select ip::cidr from urls

-- Paths.
select id, jsonb_path_query_first(doc, '$.links[*] ? (@.rel == "next").n'), doc @? '$.a[*] ? (@ > 2)', doc @@ '$.a[*] > 2', doc @? 'strict $.a.b', doc @@ '$.a', jsonb_path_exists(doc, '$.a'::jsonpath) from urls
select id, jsonb_path_query(doc, '$.**') from urls
select id, q from urls, jsonb_path_query(doc, '$.links[*] ? (@.n.double() >= $least && !(@.rel starts with "x") || exists (@.zz))', '{"least": 4}') q
select id, p, jsonb_path_query_array(doc, p::jsonpath, '{}', true) from urls, unnest(array['$.*', '$[*]', '$.a[0, last]', '$.a[1 to 9]', '$.a.b', '$.a.size()', '$.*.type()', '$.a[0] / 3', '-$.a[0]', '$."a"[last - 1].floor()', 'strict $.a[3]', '$.s ? (@ like_regex "^a.c$" flag "im")', '$.a ? (@ != null)', '$.a ? ((@ > 1) is unknown)', '$.s.number() * 2', '$.a == 5', '$.a[0].string()', 'strict $.**.n']) p
select id, json_value(doc, '$.s'), json_value(doc, '$.s' returning int), json_value(doc, '$.a' returning numeric default -1 on empty), json_value(doc, '$.a[$i]' passing 1 as i), json_value(doc::text, '$.a[*]') from urls where doc is not null
select id, json_query(doc, '$.a'), json_query(doc, '$.a[*]'), json_query(doc, '$.a[*]' with wrapper), json_query(doc, '$.a[*]' with conditional array wrapper empty array on empty), json_exists(doc, 'strict $.a'), json_exists(doc, 'strict $.a' unknown on error) from urls where doc is not null
select id, r.* from urls, jsonb_to_recordset(doc -> 'links') r (rel text, n int, o jsonb, missing date)
select * from json_to_record('{"a": 1.5, "b": {"c": [1]}}') as (a numeric, b json)
select * from jsonb_to_recordset('[1]') r (a int)
select jsonb_path_query(doc, 'strict $.zz') from urls where id = 1
select jsonb_path_query(doc, '$.a + 1') from urls where id = 1
select jsonb_path_query(doc, '$.a ? (@ > $x)') from urls where id = 1
select doc @? '$.[' from urls
select json_value(doc, '$.a' error on error) from urls where id = 1

-- Users' functions.
create function host(url text) returns text language sql immutable strict return coalesce(substring(url from '://([^/]+)'), '?')
create or replace function share(numeric, whole double precision) returns int as $$ select 100 * $1 / share.whole; $$ language sql
create function tld(text) returns text return upper(split_part(host($1), '.', -1))
create view tlds as select tld(u), share(count(*), 7) from urls group by 1
select * from tlds
select host(u), host(ip::inet), public.host('http://a/'), share(id, 3) from urls
create or replace function host(url text) returns text return 'x.' || length(url)
select * from tlds
create function tld(text) returns text return 'a'
create or replace function tld(text) returns int return 1
create function bad(a text) returns date return length(a)
create function bad(a text) returns text return b
refused: create function bad(a text) returns bigint return (select count(*) from urls)
refused: create function bad() returns int language plpgsql as 'begin return 1; end'
refused: create function lower(text) returns text return 'a'
select proname::text, pg_get_function_result(oid), pg_get_function_arguments(oid) from pg_proc where pronamespace = 'public'::regnamespace
select tld(1)
drop function tld
drop function if exists tld(int)
drop function public.host(text) cascade
select * from tlds
select tld('a')
drop function share
drop table urls
