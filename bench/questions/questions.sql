-- 100 questions about the crawl in schema.sql. They are synthetic and model-made, and written for PostgreSQL. Do not change
-- one because of what Minitable does with it. Each header gives a name, a kind, and the columns that identify a row.

-- crawl_size totals (): How much did we fetch, and how much of it succeeded?
SELECT count(*) AS pages, sum(bytes) / 1e9 AS gb, avg((status = 200)::int) AS ok_share FROM pages;

-- status_codes totals (status): Which status codes came back?
SELECT status, count(*) AS pages, round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS pct
FROM pages GROUP BY status ORDER BY pages DESC;

-- storage_by_type totals (mime): Which media types take the space?
SELECT mime, count(*) AS pages, sum(bytes) AS bytes FROM pages WHERE status = 200 GROUP BY mime ORDER BY 3 DESC;

-- language_shares totals (lang): What share of the HTML is in each language?
SELECT coalesce(lang, 'unknown') AS lang, 100.0 * count(*) / (SELECT count(*) FROM pages WHERE mime = 'text/html') AS pct
FROM pages WHERE mime = 'text/html' GROUP BY 1 ORDER BY 2 DESC, 1;

-- text_funnel totals (): How much survives each filter for a corpus of English text?
SELECT count(*) AS html, count(*) FILTER (WHERE lang = 'en') AS english,
  count(*) FILTER (WHERE lang = 'en' AND words >= 200) AS long_enough,
  sum(words) FILTER (WHERE lang = 'en' AND words >= 200 AND NOT noindex) AS words_kept
FROM pages WHERE status = 200 AND mime = 'text/html';

-- small_languages totals (lang): How much text is there in some small languages?
SELECT lang, count(*) AS pages, sum(words) AS words FROM pages WHERE lang IN ('cy', 'eu', 'is', 'sw', 'yo') GROUP BY lang ORDER BY lang;

-- duplicate_share totals (): What share of the bodies are exact copies?
SELECT count(DISTINCT digest) AS bodies, 1 - count(DISTINCT digest)::numeric / count(*) AS duplicate_share FROM pages WHERE status = 200;

-- https_by_country totals (country): Does the use of HTTPS differ by where the server is?
SELECT country, count(*) AS pages, avg(https::int) AS https_share
FROM pages WHERE country IS NOT NULL GROUP BY country ORDER BY pages DESC, country;

-- english_abroad totals (tld): How much of Europe's national domains is in English?
SELECT tld, 100.0 * sum(CASE WHEN lang = 'en' THEN 1 ELSE 0 END) / count(lang) AS english_pct
FROM pages WHERE tld IN ('de', 'fr', 'it', 'es', 'nl', 'pl', 'se', 'cz') GROUP BY tld ORDER BY tld;

-- turned_away totals (): How often is the crawler blocked, throttled or timed out?
SELECT count(*) FILTER (WHERE status = 403) AS forbidden, count(*) FILTER (WHERE status = 429) AS throttled,
  count(*) FILTER (WHERE fetch_ms >= 30000) AS timed_out
FROM pages;

-- title_problems totals (problem): How many titles are missing, short or long?
SELECT CASE WHEN title IS NULL THEN 'missing' WHEN length(title) < 15 THEN 'short' WHEN length(title) > 60 THEN 'long' ELSE 'none' END AS problem,
  count(*) AS pages
FROM pages WHERE mime = 'text/html' GROUP BY 1 ORDER BY 2 DESC;

-- topic_size totals (): How many pages are about climate and energy?
SELECT count(*) AS pages, avg(words) AS mean_words FROM pages WHERE title ILIKE '%climate%' AND title ILIKE '%energy%';

-- pages_without_traffic totals (traffic): What share of pages get no traffic from search?
SELECT CASE WHEN impressions = 0 THEN 'never shown' WHEN clicks = 0 THEN 'no clicks' WHEN clicks <= 10 THEN '1-10'
  WHEN clicks <= 100 THEN '11-100' ELSE 'over 100' END AS traffic, count(*) / sum(count(*)) OVER () AS share
FROM pages WHERE status = 200 AND NOT noindex GROUP BY 1 ORDER BY 2 DESC;

-- clicks_by_language totals (lang): What are the clicks and their rate in the main markets?
SELECT lang, sum(clicks) AS clicks, sum(clicks)::float8 / nullif(sum(impressions), 0) AS ctr
FROM pages WHERE lang IN ('en', 'de', 'ja', 'fr', 'es', 'ru') GROUP BY lang ORDER BY 2 DESC;

-- truncation_savings totals (): What would cutting bodies at 1 MiB save?
SELECT count(*) AS truncated, sum(bytes - 1048576) / 1e6 AS mb_saved FROM pages WHERE bytes > 1048576;

-- protocol_shares totals (protocol): Which versions of HTTP carry the requests?
SELECT protocol, count(*) AS requests, avg(time_ms) AS mean_ms FROM requests GROUP BY protocol ORDER BY requests DESC;

-- daily_fetches trends (day): How many pages were fetched on each day of June?
SELECT fetched_at::date AS day, count(*) AS pages, sum(bytes) / 1e6 AS mb FROM pages WHERE fetched_at >= '2026-06-01' GROUP BY 1 ORDER BY 1;

-- weekly_errors trends (week): Are errors getting more common?
SELECT date_trunc('week', fetched_at)::date AS week, avg((status BETWEEN 400 AND 499)::int) AS client_errors, avg((status >= 500)::int) AS server_errors
FROM pages GROUP BY 1 ORDER BY 1 DESC;

-- last_day_by_hour trends (hour): Did the crawler keep its pace on the last day?
SELECT extract(hour FROM fetched_at) AS hour, count(*) AS pages, avg(fetch_ms) AS mean_ms
FROM pages WHERE fetched_at >= '2026-06-30' AND fetched_at < '2026-07-01' GROUP BY 1 ORDER BY 1;

-- monthly_growth trends (month): How does each month compare with the one before?
SELECT month, pages, 100.0 * (pages - lag(pages) OVER (ORDER BY month)) / lag(pages) OVER (ORDER BY month) AS growth_pct
FROM (SELECT to_char(fetched_at, 'YYYY-MM') AS month, count(*) AS pages FROM pages GROUP BY 1) m ORDER BY month;

-- known_urls trends (year): How has the number of known URLs grown?
SELECT extract(year FROM first_seen) AS year, count(*) AS found, sum(count(*)) OVER (ORDER BY extract(year FROM first_seen)) AS known
FROM pages GROUP BY 1 ORDER BY 1;

-- new_or_revisited trends (month): How much of each month's crawl was newly found?
SELECT date_trunc('month', fetched_at)::date AS month, avg(CASE WHEN fetched_at::date - first_seen < 30 THEN 1.0 ELSE 0 END) AS new_share
FROM pages GROUP BY 1 ORDER BY 1;

-- language_drift trends (month, language): Is the mix of languages drifting?
SELECT month, language, count(*) / sum(count(*)) OVER (PARTITION BY month) AS share
FROM (
  SELECT date_trunc('month', fetched_at)::date AS month, CASE WHEN lang IN ('en', 'de', 'ru', 'ja') THEN lang ELSE 'other' END AS language
  FROM pages WHERE lang IS NOT NULL
) p GROUP BY 1, 2 ORDER BY 1 DESC, 2;

-- weekly_hosts trends (week): How many hosts do we reach in a week?
SELECT date_trunc('week', fetched_at)::date AS week, count(DISTINCT host) AS hosts FROM pages GROUP BY 1 ORDER BY 1 DESC;

-- smoothed_throttling trends (day): What is the seven-day average of throttled fetches?
WITH daily AS (SELECT fetched_at::date AS day, count(*) AS n FROM pages WHERE status IN (429, 503) GROUP BY 1)
SELECT day, avg(n) OVER (ORDER BY day ROWS 6 PRECEDING) AS throttled FROM daily ORDER BY day DESC LIMIT 30;

-- cms_by_quarter trends (cms): How do the two quarters compare for each CMS?
SELECT cms, count(*) FILTER (WHERE fetched_at < '2026-04-01') AS q1, count(*) FILTER (WHERE fetched_at >= '2026-04-01') AS q2
FROM pages WHERE cms IS NOT NULL GROUP BY cms ORDER BY q2 DESC;

-- html_size percentiles (): How large is an HTML document?
SELECT percentile_cont(0.1) WITHIN GROUP (ORDER BY bytes) AS p10, percentile_cont(0.25) WITHIN GROUP (ORDER BY bytes) AS p25,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS p50, percentile_cont(0.75) WITHIN GROUP (ORDER BY bytes) AS p75,
  percentile_cont(0.9) WITHIN GROUP (ORDER BY bytes) AS p90
FROM pages WHERE mime = 'text/html';

-- pdf_size percentiles (percentile): How large is a PDF?
SELECT unnest(ARRAY[10, 25, 50, 75, 90, 99]) AS percentile,
  unnest(percentile_disc(ARRAY[0.1, 0.25, 0.5, 0.75, 0.9, 0.99]) WITHIN GROUP (ORDER BY bytes)) / 1024 AS kb
FROM pages WHERE mime = 'application/pdf' ORDER BY 1;

-- fetch_time_by_country percentiles (country): How slow are the servers of each country?
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY fetch_ms) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY fetch_ms) AS p95
FROM pages GROUP BY country ORDER BY count(*) DESC, country LIMIT 15;

-- timeout_to_choose percentiles (): How short could the timeout be?
SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY fetch_ms) AS p99, percentile_disc(0.999) WITHIN GROUP (ORDER BY fetch_ms) AS p999
FROM pages WHERE status = 200;

-- words_by_language percentiles (lang): How long is the typical text in each language?
SELECT lang, count(*) AS pages, percentile_disc(0.5) WITHIN GROUP (ORDER BY words) AS median_words
FROM pages WHERE lang IS NOT NULL GROUP BY lang HAVING count(*) >= 1000 ORDER BY pages DESC, lang;

-- size_summary percentiles (mime): What are the middle, the spread and the largest size of each media type?
SELECT mime, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median, avg(bytes) AS mean, stddev(bytes) AS spread, max(bytes) AS largest
FROM pages WHERE mime IS NOT NULL GROUP BY mime ORDER BY mime;

-- paint_time_by_cms percentiles (cms, device): What is the 75th percentile of LCP for each CMS and device?
SELECT cms, vitals ->> 'device' AS device, percentile_cont(0.75) WITHIN GROUP (ORDER BY (vitals ->> 'lcp_ms')::int) AS p75
FROM pages WHERE vitals IS NOT NULL AND cms IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- word_histogram percentiles (bucket): How are the lengths of texts distributed?
SELECT width_bucket(words, 0, 3000, 15) AS bucket, count(*) AS pages FROM pages WHERE words IS NOT NULL GROUP BY 1 ORDER BY 1;

-- resource_sizes percentiles (type): How large is each type of resource?
SELECT type, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes / 1024.0) AS p50_kb, percentile_cont(0.9) WITHIN GROUP (ORDER BY bytes / 1024.0) AS p90_kb
FROM requests WHERE status = 200 GROUP BY type ORDER BY type;

-- page_weight percentiles (): What does a whole page weigh, and how many requests does it make?
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY kb) AS p50_kb, percentile_cont(0.9) WITHIN GROUP (ORDER BY kb) AS p90_kb,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY n) AS p50_requests, percentile_cont(0.9) WITHIN GROUP (ORDER BY n) AS p90_requests
FROM (SELECT page, count(*) AS n, sum(bytes) / 1024.0 AS kb FROM requests GROUP BY page) p;

-- age_of_clicked_pages percentiles (): How old is our copy of the pages that people click on?
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY date '2026-07-01' - fetched_at::date) AS p50_days,
  percentile_cont(0.9) WITHIN GROUP (ORDER BY date '2026-07-01' - fetched_at::date) AS p90_days
FROM pages WHERE clicks >= 10;

-- largest_hosts top (host): Which hosts have the most pages?
SELECT host, count(*) AS pages FROM pages GROUP BY host ORDER BY pages DESC, host LIMIT 25;

-- largest_domains top (domain): Which domains take the most space?
SELECT domain, sum(bytes) / 1e6 AS mb, count(*) AS pages FROM pages GROUP BY domain ORDER BY mb DESC, domain LIMIT 20;

-- largest_networks top (asn): Which networks serve the most pages?
SELECT asn, count(*) AS pages, avg(fetch_ms) AS mean_ms FROM pages GROUP BY asn ORDER BY pages DESC, asn LIMIT 10;

-- most_clicked_pages top (url): Which pages get the most clicks?
SELECT url, clicks, impressions FROM pages ORDER BY clicks DESC, url LIMIT 20;

-- most_clicked_hosts top (host): Which hosts get the most clicks?
SELECT host, sum(clicks) AS clicks FROM pages GROUP BY host ORDER BY 2 DESC, 1 LIMIT 50;

-- boilerplate_titles top (title): What are the most common titles?
SELECT title, count(*) AS pages FROM pages WHERE title IS NOT NULL GROUP BY title ORDER BY pages DESC, title LIMIT 10;

-- most_copied_bodies top (digest): Which bodies were fetched most often?
SELECT digest, count(*) AS copies FROM pages WHERE digest IS NOT NULL GROUP BY digest HAVING count(*) > 1 ORDER BY copies DESC, digest LIMIT 20;

-- failing_hosts top (host): Which sizeable hosts have the worst rate of errors?
SELECT host, count(*) AS pages, avg((status >= 400)::int) AS error_rate
FROM pages GROUP BY host HAVING count(*) >= 500 ORDER BY error_rate DESC, host LIMIT 20;

-- leaders_by_language top (lang, host): What are the three largest sources of each of some languages?
SELECT lang, host, pages FROM (
  SELECT lang, host, count(*) AS pages, row_number() OVER (PARTITION BY lang ORDER BY count(*) DESC, host) AS place
  FROM pages WHERE lang IN ('de', 'fr', 'ja', 'pt', 'pl', 'ru') GROUP BY lang, host
) ranked WHERE place <= 3 ORDER BY lang, place;

-- title_words top (word): Which words do English titles use most?
SELECT word, count(*) AS uses
FROM pages, regexp_split_to_table(lower(split_part(title, ' | ', 1)), '\s+') AS word
WHERE lang = 'en' AND length(word) > 3 GROUP BY word ORDER BY uses DESC, word LIMIT 30;

-- most_linked_hosts top (host): Which hosts are linked from the most other hosts?
SELECT split_part(target, '/', 1) AS host, count(DISTINCT split_part(src, '/', 1)) AS linking_hosts, count(*) AS links
FROM links WHERE split_part(src, '/', 1) <> split_part(target, '/', 1) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- widest_third_parties top (request_host): Which third parties are on the most pages?
SELECT request_host, count(DISTINCT page) AS pages, sum(bytes) / 1e6 AS mb
FROM requests WHERE request_host <> split_part(page, '/', 1) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- hosts_and_domains sites (): How many hosts and domains are in the crawl?
SELECT count(DISTINCT host) AS hosts, count(DISTINCT domain) AS domains FROM pages;

-- tld_table sites (tld): How many pages and hosts does each TLD have?
SELECT tld, count(*) AS pages, count(DISTINCT host) AS hosts FROM pages GROUP BY tld ORDER BY pages DESC, tld;

-- pages_per_host sites (): How many pages does a host have?
SELECT avg(n) AS mean, percentile_disc(0.5) WITHIN GROUP (ORDER BY n) AS p50, percentile_disc(0.9) WITHIN GROUP (ORDER BY n) AS p90,
  percentile_disc(0.99) WITHIN GROUP (ORDER BY n) AS p99
FROM (SELECT host, count(*) AS n FROM pages GROUP BY host) h;

-- host_size_classes sites (magnitude): How are hosts and pages spread over sizes of host?
SELECT floor(log(n))::int AS magnitude, count(*) AS hosts, sum(n) AS pages FROM (SELECT count(*) AS n FROM pages GROUP BY host) h GROUP BY 1 ORDER BY 1;

-- one_page_hosts sites (): Of how many hosts do we have only one page?
SELECT count(*) AS hosts FROM (SELECT host FROM pages GROUP BY host HAVING count(*) = 1) h;

-- share_of_top_hosts sites (): How much of the crawl comes from the largest 1,000 hosts?
WITH ranked AS (SELECT count(*) AS n, row_number() OVER (ORDER BY count(*) DESC) AS place FROM pages GROUP BY host)
SELECT sum(n) FILTER (WHERE place <= 1000) / sum(n) AS share FROM ranked;

-- cap_per_host sites (): What would be left with at most 100 pages a host?
SELECT sum(least(n, 100)) AS pages_kept, count(*) FILTER (WHERE n > 100) AS hosts_capped
FROM (SELECT host, count(*) AS n FROM pages WHERE status = 200 GROUP BY host) h;

-- dead_hosts sites (): How many hosts gave nothing but errors?
SELECT count(*) AS hosts FROM (SELECT host FROM pages GROUP BY host HAVING min(status) >= 400) h;

-- https_migration sites (state): How many hosts use HTTPS always, in part or never?
SELECT state, count(*) AS hosts
FROM (SELECT CASE WHEN bool_and(https) THEN 'always' WHEN bool_or(https) THEN 'in part' ELSE 'never' END AS state FROM pages GROUP BY host) h
GROUP BY state ORDER BY hosts DESC;

-- multilingual_hosts sites (languages): In how many languages does a host publish?
SELECT languages, count(*) AS hosts
FROM (SELECT host, count(DISTINCT lang) AS languages FROM pages WHERE lang IS NOT NULL GROUP BY host) h GROUP BY 1 ORDER BY 1;

-- parallel_text_hosts sites (): How many hosts have both English and German pages?
SELECT count(*) AS hosts FROM (SELECT host FROM pages WHERE lang = 'en' INTERSECT SELECT host FROM pages WHERE lang = 'de') h;

-- cms_market sites (cms): What is each CMS's share of sites?
SELECT cms, count(DISTINCT host) AS hosts, 100.0 * count(DISTINCT host) / sum(count(DISTINCT host)) OVER () AS pct
FROM pages WHERE cms IS NOT NULL GROUP BY cms ORDER BY hosts DESC;

-- home_page_technologies sites (technology): Which technologies do home pages use?
SELECT technology, count(*) AS sites FROM pages CROSS JOIN LATERAL unnest(technologies) AS technology
WHERE url = host || '/' GROUP BY 1 ORDER BY 2 DESC;

-- hosting_platforms sites (domain): Which domains have many subdomains?
SELECT domain, count(DISTINCT host) AS hosts FROM pages GROUP BY domain HAVING count(DISTINCT host) >= 50 ORDER BY hosts DESC, domain;

-- hsts_by_site_size sites (size): Are larger sites more likely to send HSTS?
WITH hosts AS (SELECT host, count(*) AS n, bool_or(headers ? 'strict-transport-security') AS hsts FROM pages GROUP BY host)
SELECT CASE WHEN n < 10 THEN 'small' WHEN n < 200 THEN 'medium' ELSE 'large' END AS size, avg(hsts::int) AS hsts_share FROM hosts GROUP BY 1 ORDER BY 1;

-- hosts_full_of_copies sites (): On how many hosts is over a fifth of the content a copy?
SELECT count(*) AS hosts, sum(n - bodies) AS wasted_fetches
FROM (SELECT host, count(*) AS n, count(DISTINCT digest) AS bodies FROM pages WHERE status = 200 GROUP BY host) h WHERE n >= 10 AND bodies < 0.8 * n;

-- hosts_without_home sites (): How many hosts have working pages but no working home page?
SELECT count(DISTINCT p.host) AS hosts FROM pages p
WHERE p.status = 200 AND NOT EXISTS (SELECT 1 FROM pages home WHERE home.url = p.host || '/' AND home.status = 200);

-- gambling_blocklist sites (): How much would go if we dropped every host with a casino in a title?
SELECT count(DISTINCT host) AS hosts, count(*) AS pages FROM pages WHERE host IN (SELECT host FROM pages WHERE title ILIKE '%casino%');

-- public_bodies_with_pdfs sites (tld): How many academic and government sites publish PDFs?
SELECT tld, count(DISTINCT host) AS hosts, count(DISTINCT host) FILTER (WHERE mime = 'application/pdf') AS with_pdfs
FROM pages WHERE tld IN ('edu', 'gov') GROUP BY tld ORDER BY tld;

-- outward_links_by_cms joins (cms): How often do each CMS's links leave the site, or say nofollow?
SELECT p.cms, count(*) AS links, avg((split_part(l.target, '/', 1) <> p.host)::int) AS external_share,
  count(*) FILTER (WHERE l.rel = 'nofollow')::numeric / count(*) AS nofollow_share
FROM pages p JOIN links l ON l.src = p.url GROUP BY p.cms ORDER BY links DESC;

-- out_degree joins (links): How many links does a page have, counting those with none?
SELECT least(n, 15) AS links, count(*) AS pages
FROM (SELECT p.url, count(l.target) AS n FROM pages p LEFT JOIN links l ON l.src = p.url WHERE p.mime = 'text/html' GROUP BY p.url) d
GROUP BY 1 ORDER BY 1;

-- link_rot joins (status): What do links lead to?
SELECT p.status, count(*) AS links FROM links l JOIN pages p ON p.url = l.target GROUP BY p.status ORDER BY links DESC;

-- frontier joins (): How many linked URLs have not been fetched?
SELECT count(DISTINCT l.target) AS urls FROM links l LEFT JOIN pages p ON p.url = l.target WHERE p.url IS NULL;

-- links_between_languages joins (from_lang, to_lang): Which languages link to which?
SELECT a.lang AS from_lang, b.lang AS to_lang, count(*) AS links
FROM links l JOIN pages a ON a.url = l.src JOIN pages b ON b.url = l.target
WHERE a.lang <> b.lang GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- cited_by_universities joins (cited): Which sites do academic and government pages link to?
SELECT split_part(l.target, '/', 1) AS cited, count(*) AS links FROM pages p JOIN links l ON l.src = p.url
WHERE p.tld IN ('edu', 'gov') AND split_part(l.target, '/', 1) <> p.host GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- pages_with_paid_links joins (lang): How many pages carry a sponsored link?
SELECT lang, count(*) AS pages FROM pages p WHERE EXISTS (SELECT 1 FROM links l WHERE l.src = p.url AND l.rel = 'sponsored')
GROUP BY lang ORDER BY pages DESC, lang LIMIT 10;

-- link_lists joins (): How many pages have many links and little text?
SELECT count(*) AS pages, avg(d.links) AS mean_links
FROM pages p JOIN (SELECT src, count(*) AS links FROM links GROUP BY src) d ON d.src = p.url WHERE d.links >= 10 AND p.words < 150;

-- hosts_linked_per_host joins (): To how many other hosts does a German site link, if to any?
SELECT count(*) AS hosts, avg(n) AS mean, percentile_disc(0.9) WITHIN GROUP (ORDER BY n) AS p90
FROM (
  SELECT p.host, count(DISTINCT split_part(l.target, '/', 1)) AS n FROM pages p JOIN links l ON l.src = p.url
  WHERE p.tld = 'de' AND split_part(l.target, '/', 1) <> p.host GROUP BY p.host
) h;

-- third_party_share joins (type): What share of each type's requests and bytes are from third parties?
SELECT r.type, avg((r.request_host <> p.host)::int) AS of_requests, sum(r.bytes) FILTER (WHERE r.request_host <> p.host)::numeric / sum(r.bytes) AS of_bytes
FROM requests r JOIN pages p ON p.url = r.page GROUP BY r.type ORDER BY r.type;

-- script_weight_by_cms joins (cms): How much JavaScript does the median page of each CMS load?
WITH weights AS (
  SELECT p.url, p.cms, sum(r.bytes) / 1024.0 AS kb FROM pages p JOIN requests r ON r.page = p.url WHERE r.type = 'script' GROUP BY p.url, p.cms
)
SELECT coalesce(cms, 'none') AS cms, count(*) AS pages, percentile_cont(0.5) WITHIN GROUP (ORDER BY kb) AS median_kb FROM weights GROUP BY 1 ORDER BY 2 DESC;

-- requests_and_paint_time joins (requests): Do pages with more requests paint later?
SELECT least(r.n / 10 * 10, 80) AS requests, count(*) AS pages, avg((p.vitals ->> 'lcp_ms')::int) AS mean_lcp
FROM (SELECT page, count(*) AS n FROM requests GROUP BY page) r JOIN pages p ON p.url = r.page GROUP BY 1 ORDER BY 1;

-- tracker_reach joins (tld): How many sites in each TLD load one tracker?
SELECT p.tld, count(DISTINCT p.host) AS sites FROM pages p JOIN requests r ON r.page = p.url
WHERE r.request_host = 'pixel.friendfeedr.com' GROUP BY p.tld ORDER BY sites DESC, p.tld LIMIT 10;

-- pages_with_broken_resources joins (): What share of the pages loaded in a browser have a broken resource?
SELECT count(b.page)::numeric / count(*) AS share
FROM pages p LEFT JOIN (SELECT DISTINCT page FROM requests WHERE status >= 400) b ON b.page = p.url WHERE p.vitals IS NOT NULL;

-- one_site_statuses drill (status): How did the crawl of the newspaper go?
SELECT status, count(*) AS pages, avg(fetch_ms) AS mean_ms FROM pages WHERE host = 'www.dailyledger.com' GROUP BY status ORDER BY pages DESC;

-- one_site_sections drill (section): What are the encyclopedia's largest sections?
SELECT split_part(split_part(url, '?', 1), '/', 2) AS section, count(*) AS pages, sum(words) AS words
FROM pages WHERE url LIKE 'en.openpedia.org/%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- shown_but_not_clicked drill (url): Which of the shop's pages are shown often and seldom clicked?
SELECT url, title, impressions, clicks FROM pages
WHERE url LIKE 'shop.kitebarn.com/%' AND clicks < 0.01 * impressions ORDER BY impressions DESC, url LIMIT 20;

-- small_site_coverage drill (): Is the bakery's site in the crawl, and since when?
SELECT count(*) AS pages, min(first_seen) AS known_since, max(fetched_at)::date AS last_fetched FROM pages WHERE domain = 'baeckerei-lind.de';

-- one_site_missing_pages drill (url): Which pages of the manual are gone?
SELECT url, status, first_seen FROM pages WHERE host = 'docs.ferrodb.io' AND status IN (404, 410) ORDER BY url LIMIT 100;

-- compare_sites drill (host): How do four sites compare?
SELECT host, count(*) AS pages, percentile_cont(0.5) WITHIN GROUP (ORDER BY fetch_ms) AS median_ms, avg(words) AS mean_words
FROM pages WHERE host IN ('en.openpedia.org', 'www.dailyledger.com', 'shop.kitebarn.com', 'docs.ferrodb.io') GROUP BY host ORDER BY host;

-- look_up_urls drill (url): What do we have for these URLs?
SELECT url, status, title, bytes, headers ->> 'server' AS server FROM pages
WHERE url IN ('en.openpedia.org/', 'www.dailyledger.com/about', 'shop.kitebarn.com/privacy', 'docs.ferrodb.io/', 'www.baeckerei-lind.de/contact')
ORDER BY url;

-- seed_list_coverage drill (url): Which URLs of a seed list were fetched?
SELECT s.url, p.url IS NOT NULL AS fetched
FROM (VALUES ('www.dailyledger.com/'), ('www.dailyledger.com/subscribe'), ('docs.ferrodb.io/about'), ('docs.ferrodb.io/install'),
  ('www.baeckerei-lind.de/'), ('example.org/')) AS s (url)
LEFT JOIN pages p ON p.url = s.url ORDER BY s.url;

-- one_site_backlinks drill (anchor): With which words do other sites link to the shop?
SELECT lower(anchor) AS anchor, count(*) AS links FROM links
WHERE target LIKE 'shop.kitebarn.com/%' AND src NOT LIKE 'shop.kitebarn.com/%' AND anchor IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- query_parameters urls (parameter): Which query parameters are most common?
SELECT split_part(pair, '=', 1) AS parameter, count(*) AS urls
FROM pages, unnest(string_to_array(split_part(url, '?', 2), '&')) AS pair WHERE url LIKE '%?%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- path_depth urls (depth): How deep and how long are URLs?
SELECT length(url) - length(replace(url, '/', '')) AS depth, count(*) AS pages, avg(length(url)) AS mean_length FROM pages GROUP BY 1 ORDER BY 1;

-- years_in_urls urls (year): From which years are the articles whose URL has a date?
SELECT substring(url FROM '/(20\d\d)/\d\d/') AS year, count(*) AS pages FROM pages WHERE url ~ '/20\d\d/\d\d/' GROUP BY 1 ORDER BY 1 DESC;

-- urls_without_queries urls (): How many URLs are left if query strings are dropped?
SELECT count(*) AS urls, count(DISTINCT regexp_replace(url, '\?.*$', '')) AS without_queries FROM pages;

-- image_formats urls (format): Which image formats are in use, and how large are they?
SELECT lower(substring(path FROM '\.(\w+)$')) AS format, count(*) AS images, avg(bytes) AS mean_bytes
FROM requests WHERE type = 'image' AND status = 200 GROUP BY 1 ORDER BY 2 DESC;

-- server_software json (server): Which web servers answer, and how often with Brotli?
SELECT lower(split_part(headers ->> 'server', '/', 1)) AS server, count(*) AS pages, avg((headers @> '{"content-encoding": "br"}')::int) AS brotli_share
FROM pages GROUP BY 1 ORDER BY 2 DESC;

-- header_names json (header): Which response headers are sent most?
SELECT header, count(*) AS pages FROM pages, jsonb_object_keys(headers) AS header GROUP BY header ORDER BY pages DESC;

-- php_versions json (version): How many sites run each version of PHP?
SELECT (regexp_match(headers ->> 'x-powered-by', '^PHP/(\d+\.\d+)'))[1] AS version, count(DISTINCT host) AS hosts
FROM pages WHERE headers ->> 'x-powered-by' LIKE 'PHP/%' GROUP BY 1 ORDER BY 1;

-- good_vitals json (device): What share of pages have good vitals, and how accessible are they?
SELECT vitals ->> 'device' AS device, avg(((vitals ->> 'lcp_ms')::int <= 2500 AND (vitals ->> 'cls')::numeric <= 0.1)::int) AS good_share,
  avg((vitals #>> '{scores,accessibility}')::int) AS accessibility
FROM pages WHERE vitals IS NOT NULL GROUP BY 1 ORDER BY 1;
