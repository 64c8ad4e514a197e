-- 100 more questions about the crawl in schema.sql, in the format of questions.sql. They are synthetic and model-made. They were
-- written from the manual, the schema and crawl.py's values, before their writer had seen the estimators or the other questions.
-- Do not change one because of what Minitable does with it.

-- fetch_outcomes totals (outcome): How did the fetches end?
SELECT CASE WHEN status < 300 THEN 'ok' WHEN status < 400 THEN 'redirect' WHEN status < 500 THEN 'client error' ELSE 'server error' END AS outcome,
  count(*) AS pages FROM pages GROUP BY 1 ORDER BY 2 DESC;

-- indexable_share totals (): What share of the crawl could go into the index?
SELECT round(100.0 * count(*) FILTER (WHERE status = 200 AND NOT noindex) / count(*), 1) AS percent FROM pages;

-- text_volume totals (): How many words of text do we hold, and how many does a page have?
SELECT sum(words) AS words, round(avg(words)) AS per_page FROM pages WHERE mime = 'text/html';

-- training_text_by_language totals (lang): Which languages have the most text in pages of 200 words or more?
SELECT lang, sum(words) AS words FROM pages WHERE words >= 200 AND lang IS NOT NULL GROUP BY lang ORDER BY words DESC LIMIT 5;

-- hosting_countries totals (country): Where are the pages hosted?
SELECT coalesce(country, 'unknown') AS country, count(*) AS pages FROM pages GROUP BY 1 ORDER BY 2 DESC LIMIT 10;

-- tld_shares totals (tld): What share of the crawl does each of the largest TLDs have?
SELECT tld, round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS percent FROM pages GROUP BY tld ORDER BY percent DESC LIMIT 8;

-- crawler_hours totals (): How many hours did the fetchers spend, and how many on failures?
SELECT round(sum(fetch_ms) / 3600000.0, 1) AS hours, round(sum(fetch_ms) FILTER (WHERE status >= 400) / 3600000.0, 1) AS wasted FROM pages;

-- pdf_storage totals (): How many PDFs are there, and how many megabytes?
SELECT count(*) AS files, round(sum(bytes) / 1e6) AS megabytes FROM pages WHERE mime = 'application/pdf';

-- blocked_fetches totals (status): How often were we blocked or throttled?
SELECT status, count(*) AS pages FROM pages WHERE status IN (403, 429, 503) GROUP BY status ORDER BY status;

-- missing_metadata totals (): How many HTML pages lack a title or a language?
SELECT count(*) AS pages, count(*) - count(title) AS untitled, count(*) - count(lang) AS no_language FROM pages WHERE mime = 'text/html';

-- cms_by_scheme totals (cms, https): How do the main systems split between HTTP and HTTPS?
SELECT cms, https, count(*) AS pages FROM pages WHERE cms IN ('WordPress', 'Shopify', 'Wix') GROUP BY cms, https ORDER BY cms, https;

-- mime_rollup totals (mime): Pages by media type, with a total.
SELECT coalesce(mime, 'all') AS mime, count(*) AS pages FROM pages WHERE mime IS NOT NULL GROUP BY ROLLUP (pages.mime) ORDER BY pages DESC;

-- pages_with_traffic totals (): How many pages were shown in search, and how many were clicked?
SELECT count(*) FILTER (WHERE impressions > 0) AS shown, count(*) FILTER (WHERE clicks > 0) AS clicked FROM pages;

-- search_totals totals (): What are the month's impressions, clicks and click-through rate?
SELECT sum(impressions) AS impressions, sum(clicks) AS clicks, round(100.0 * sum(clicks) / sum(impressions), 2) AS rate FROM pages;

-- monthly_fetches time (month): How many pages were last fetched in each month?
SELECT to_char(fetched_at, 'YYYY-MM') AS month, count(*) AS pages FROM pages GROUP BY 1 ORDER BY 1;

-- last_two_weeks time (day): How many fetches a day in the last two weeks?
SELECT fetched_at::date AS day, count(*) AS pages FROM pages WHERE fetched_at >= '2026-06-17' GROUP BY 1 ORDER BY 1;

-- weekly_failures time (week): What share of fetches failed in each week of the quarter?
SELECT date_trunc('week', fetched_at)::date AS week, round(100 * avg((status >= 400)::int), 1) AS percent FROM pages
WHERE fetched_at >= '2026-04-06' GROUP BY 1 ORDER BY 1;

-- monthly_latency time (month): How did the median and the 90th percentile of fetch time move?
SELECT date_trunc('month', fetched_at)::date AS month, percentile_cont(0.5) WITHIN GROUP (ORDER BY fetch_ms) AS p50,
  percentile_cont(0.9) WITHIN GROUP (ORDER BY fetch_ms) AS p90 FROM pages GROUP BY 1 ORDER BY 1;

-- staleness_buckets time (age): How stale is the crawl?
SELECT CASE WHEN fetched_at >= '2026-06-24' THEN 'a week' WHEN fetched_at >= '2026-06-01' THEN 'a month'
  WHEN fetched_at >= '2026-04-01' THEN 'a quarter' ELSE 'older' END AS age, count(*) AS pages FROM pages GROUP BY 1 ORDER BY 2 DESC;

-- discovered_so_far time (year): How did the number of known pages grow over the years?
SELECT extract(year FROM first_seen)::int AS year, sum(count(*)) OVER (ORDER BY extract(year FROM first_seen)::int) AS known FROM pages GROUP BY 1 ORDER BY 1;

-- month_over_month time (month): How does each month's volume compare with the month before?
SELECT month, pages, round(1.0 * pages / lag(pages) OVER (ORDER BY month), 2) AS factor
FROM (SELECT date_trunc('month', fetched_at)::date AS month, count(*) AS pages FROM pages GROUP BY 1) m ORDER BY month;

-- weekday_load time (weekday): Is the load even over the week?
SELECT to_char(fetched_at, 'Dy') AS weekday, count(*) AS pages, round(avg(fetch_ms)) AS ms FROM pages GROUP BY 1 ORDER BY 1;

-- smoothed_daily_fetches time (day): What is the seven-day average of fetches in June?
SELECT day, round(avg(pages) OVER (ORDER BY day ROWS 6 PRECEDING)) AS smoothed
FROM (SELECT fetched_at::date AS day, count(*) AS pages FROM pages WHERE fetched_at >= '2026-06-01' GROUP BY 1) d ORDER BY day DESC;

-- mean_known_age time (): For how many days has the average page been known, and how old is its last fetch?
SELECT round(avg(date '2026-07-01' - first_seen)) AS known_days,
  round(avg(extract(epoch FROM timestamptz '2026-07-01' - fetched_at)) / 86400, 1) AS fetched_days FROM pages;

-- monthly_gigabytes time (month): How many gigabytes did each month's fetches bring?
SELECT date_trunc('month', fetched_at)::date AS month, round(sum(bytes) / 1e9, 2) AS gigabytes FROM pages GROUP BY 1 ORDER BY 1;

-- yesterday_by_hour time (hour): How many fetches in each hour of the last day, without gaps?
SELECT h AS hour, count(p.url) AS pages FROM generate_series(0, 23) h
LEFT JOIN pages p ON extract(hour FROM p.fetched_at) = h AND p.fetched_at >= '2026-06-30' GROUP BY h ORDER BY h;

-- this_week_and_last time (): How does this week compare with the last?
SELECT count(*) FILTER (WHERE fetched_at >= '2026-06-24') AS this_week, count(*) FILTER (WHERE fetched_at < '2026-06-24') AS last_week
FROM pages WHERE fetched_at >= '2026-06-17';

-- html_size_quartiles distribution (): What are the quartiles of an HTML page's size?
SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY bytes) AS q1, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) AS q2,
  percentile_disc(0.75) WITHIN GROUP (ORDER BY bytes) AS q3 FROM pages WHERE mime = 'text/html';

-- word_histogram distribution (bucket): How long are the texts?
SELECT width_bucket(words, 0, 2000, 10) AS bucket, count(*) AS pages FROM pages WHERE words IS NOT NULL GROUP BY 1 ORDER BY 1;

-- size_magnitudes distribution (digits): How are sizes spread over the powers of ten?
SELECT floor(log(greatest(bytes, 1)))::int AS digits, count(*) AS pages FROM pages WHERE status = 200 GROUP BY 1 HAVING count(*) >= 1000 ORDER BY 1;

-- timeout_budget distribution (): What share of fetches would timeouts of one and two seconds cut off?
SELECT round(100.0 * count(*) FILTER (WHERE fetch_ms > 1000) / count(*), 2) AS one, round(100.0 * count(*) FILTER (WHERE fetch_ms > 2000) / count(*), 2) AS two FROM pages;

-- latency_by_country distribution (country): What is the median fetch time in the large hosting countries?
SELECT country, percentile_cont(0.5) WITHIN GROUP (ORDER BY fetch_ms) AS median FROM pages WHERE country IS NOT NULL
GROUP BY country HAVING count(*) >= 20000 ORDER BY country;

-- weight_by_cms distribution (cms): How heavy are each system's pages?
SELECT cms, count(*) AS pages, round(avg(bytes) / 1024) AS kilobytes FROM pages WHERE cms IS NOT NULL GROUP BY cms ORDER BY pages DESC;

-- latency_spread distribution (): How much does the fetch time vary?
SELECT round(avg(fetch_ms)) AS mean, round(stddev(fetch_ms)) AS deviation FROM pages;

-- size_and_time distribution (): Do larger pages take longer?
SELECT round(corr(ln(bytes + 1), ln(fetch_ms + 1))::numeric, 3) AS correlation FROM pages WHERE status = 200;

-- text_density distribution (lang): How many words are in a kilobyte, in the main languages?
SELECT lang, round(1024.0 * sum(words) / sum(bytes), 1) AS density FROM pages WHERE lang IN ('en', 'de', 'fr', 'ru', 'ja') GROUP BY lang ORDER BY lang;

-- larger_than_average distribution (): How many pages are more than twice the average size?
SELECT count(*) AS pages FROM pages WHERE bytes > 2 * (SELECT avg(bytes) FROM pages);

-- biggest_download distribution (): What is the largest response, and the slowest fetch?
SELECT max(bytes) AS largest, max(fetch_ms) AS slowest FROM pages;

-- url_depth urls (depth): How deep are the URLs?
SELECT length(url) - length(replace(url, '/', '')) AS depth, count(*) AS pages FROM pages GROUP BY 1 ORDER BY 1;

-- url_length urls (): How long is a URL, on average and at the 95th percentile?
SELECT round(avg(length(url)), 1) AS mean, percentile_disc(0.95) WITHIN GROUP (ORDER BY length(url)) AS p95 FROM pages;

-- query_strings urls (has_query): Are URLs with a query string more often marked noindex?
SELECT url LIKE '%?%' AS has_query, count(*) AS pages, round(100.0 * count(*) FILTER (WHERE noindex) / count(*), 1) AS noindex FROM pages GROUP BY 1 ORDER BY 1;

-- campaign_sources urls (source): Which campaign sources pollute the crawl?
SELECT substring(url FROM 'utm_source=([a-z]+)') AS source, count(*) AS pages FROM pages WHERE url LIKE '%utm_source=%' GROUP BY 1 ORDER BY 2 DESC;

-- first_folders urls (folder): What are the commonest first folders?
SELECT split_part(url, '/', 2) AS folder, count(*) AS pages FROM pages WHERE url ~ '^[^/]+/[a-z]+/' GROUP BY 1 ORDER BY 2 DESC LIMIT 6;

-- parameter_names urls (parameter): Which query parameters occur?
SELECT split_part(pair, '=', 1) AS parameter, count(*) AS uses FROM pages, unnest(string_to_array(split_part(url, '?', 2), '&')) pair
WHERE url LIKE '%?%' GROUP BY 1 ORDER BY 2 DESC LIMIT 10;

-- session_ids urls (): How many URLs carry a session id?
SELECT count(*) AS pages FROM pages WHERE url ~* '[?&](sid|phpsessid|jsessionid)=';

-- dated_articles urls (year): How many articles have each year in their path?
SELECT substring(url FROM '/(20[0-9]{2})/[0-9]{2}/') AS year, count(*) AS pages FROM pages WHERE url ~ '/20[0-9]{2}/[0-9]{2}/' GROUP BY 1 ORDER BY 1 DESC LIMIT 8;

-- offsite_redirects urls (): What share of redirects leave their host?
SELECT count(*) AS redirects, round(100.0 * count(*) FILTER (WHERE split_part(redirect_to, '/', 1) <> host) / count(*), 1) AS offsite
FROM pages WHERE redirect_to IS NOT NULL;

-- soft_errors content (title): How many pages answer 200 but are errors or walls?
SELECT title, count(*) AS pages FROM pages WHERE status = 200 AND title IN ('Page not found', 'Just a moment...', 'Log in', 'Index of /') GROUP BY title ORDER BY title;

-- gambling_titles content (): How many titles mention casinos, loans or bitcoin?
SELECT count(*) AS pages FROM pages WHERE title ~* '(casino|loan|bitcoin)';

-- title_lengths content (verdict): How many titles are too short or too long for a search result?
SELECT CASE WHEN length(title) < 20 THEN 'short' WHEN length(title) > 60 THEN 'long' ELSE 'fine' END AS verdict, count(*) AS pages
FROM pages WHERE title IS NOT NULL GROUP BY 1 ORDER BY 1;

-- commonest_title_words content (word): Which words are commonest in titles?
SELECT word, count(*) AS uses FROM pages, regexp_split_to_table(lower(split_part(title, ' | ', 1)), ' ') word GROUP BY word ORDER BY uses DESC LIMIT 5;

-- unique_bodies content (): How many distinct bodies are there?
SELECT count(digest) AS bodies, count(DISTINCT digest) AS distinct_bodies FROM pages;

-- most_copied content (digest): Which bodies have the most copies?
SELECT digest, count(*) AS copies FROM pages WHERE digest IS NOT NULL GROUP BY digest ORDER BY copies DESC LIMIT 3;

-- english_abroad content (tld): What share of each country's pages is in English?
SELECT tld, round(100.0 * count(*) FILTER (WHERE lang = 'en') / count(lang), 1) AS percent FROM pages WHERE tld IN ('com', 'org', 'net', 'uk') GROUP BY tld ORDER BY tld;

-- languages_seen content (): How many languages and hosting countries does the crawl have?
SELECT count(DISTINCT lang) AS languages, count(DISTINCT country) AS countries FROM pages;

-- main_language_by_tld content (tld): What is the main language of some TLDs?
SELECT tld, mode() WITHIN GROUP (ORDER BY lang) AS lang FROM pages WHERE tld IN ('com', 'de', 'fr', 'jp', 'ru', 'br') GROUP BY tld ORDER BY tld;

-- server_families headers (family): Which server software serves the pages?
SELECT lower(split_part(headers ->> 'server', '/', 1)) AS family, count(*) AS pages FROM pages WHERE headers ? 'server' GROUP BY 1 ORDER BY 2 DESC;

-- protective_headers headers (): What share of HTTPS pages send each protective header?
SELECT round(100 * avg((headers ? 'strict-transport-security')::int), 1) AS hsts, round(100 * avg((headers ? 'content-security-policy')::int), 1) AS csp,
  round(100 * avg((headers ? 'x-frame-options')::int), 1) AS frames FROM pages WHERE https;

-- outdated_php headers (version): How many pages run on a PHP that is no longer supported?
SELECT headers ->> 'x-powered-by' AS version, count(*) AS pages FROM pages WHERE headers ->> 'x-powered-by' ~ '^PHP/[57]' GROUP BY 1 ORDER BY 1;

-- cache_hits headers (cache): How much faster is a hit in a cache?
SELECT headers ->> 'x-cache' AS cache, count(*) AS pages, percentile_cont(0.5) WITHIN GROUP (ORDER BY fetch_ms) AS median FROM pages WHERE headers ? 'x-cache' GROUP BY 1 ORDER BY 1;

-- header_names headers (name): Which headers are sent most?
SELECT name, count(*) AS pages FROM pages, jsonb_object_keys(headers) name GROUP BY name ORDER BY pages DESC;

-- uncompressed_html headers (): How many megabytes of HTML were sent without compression?
SELECT round(sum(bytes) / 1e6) AS megabytes FROM pages WHERE mime = 'text/html' AND NOT headers ? 'content-encoding';

-- technology_ranking headers (technology): Which technologies are on the most pages?
SELECT technology, count(*) AS pages FROM pages, unnest(technologies) technology GROUP BY technology ORDER BY pages DESC LIMIT 8;

-- ads_without_consent headers (): How many pages have ads and no consent banner?
SELECT count(*) AS pages FROM pages WHERE 'Ads' = ANY (technologies) AND NOT 'Consent banner' = ANY (technologies);

-- stack_sizes headers (stack): Does a larger stack mean a larger page?
SELECT least(cardinality(technologies), 5) AS stack, count(*) AS pages, round(avg(bytes)) AS bytes FROM pages WHERE mime = 'text/html' GROUP BY 1 ORDER BY 1;

-- lcp_by_device vitals (device): What is the 75th percentile of LCP on each device?
SELECT vitals ->> 'device' AS device, percentile_cont(0.75) WITHIN GROUP (ORDER BY (vitals ->> 'lcp_ms')::int) AS p75 FROM pages WHERE vitals IS NOT NULL GROUP BY 1 ORDER BY 1;

-- passing_vitals vitals (): What share of the measured pages has good vitals?
SELECT round(100.0 * count(*) FILTER (WHERE (vitals ->> 'lcp_ms')::int <= 2500 AND (vitals ->> 'cls')::numeric <= 0.1) / count(*), 1) AS percent FROM pages WHERE vitals IS NOT NULL;

-- audit_scores vitals (uses_cms): Do pages with a content system score better?
SELECT cms IS NOT NULL AS uses_cms, round(avg((vitals #>> '{scores,accessibility}')::int), 1) AS accessibility, round(avg((vitals #>> '{scores,seo}')::int), 1) AS seo
FROM pages WHERE vitals IS NOT NULL GROUP BY 1 ORDER BY 1;

-- request_mix vitals (type): What do browsers fetch, and how large is the median response?
SELECT type, count(*) AS requests, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median FROM requests GROUP BY type ORDER BY requests DESC;

-- protocol_speed vitals (protocol): How do the protocols compare?
SELECT protocol, round(100.0 * count(*) / sum(count(*)) OVER (), 1) AS percent, round(avg(time_ms)) AS ms FROM requests GROUP BY protocol ORDER BY protocol;

-- page_weight vitals (): What does the median page load?
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) AS requests, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS bytes
FROM (SELECT count(*) AS n, sum(bytes) AS bytes FROM requests GROUP BY page) p;

-- third_party_reach vitals (request_host): Which third parties are on the most pages?
SELECT request_host, count(DISTINCT page) AS pages FROM requests WHERE request_host <> split_part(page, '/', 1) GROUP BY 1 ORDER BY 2 DESC LIMIT 5;

-- broken_assets vitals (): How many measured pages have an asset that fails?
SELECT count(DISTINCT page) AS pages FROM requests WHERE status >= 400;

-- scripts_by_device vitals (device): How many scripts does a page load on each device?
SELECT p.vitals ->> 'device' AS device, round(1.0 * count(*) FILTER (WHERE r.type = 'script') / count(DISTINCT p.url), 1) AS scripts
FROM pages p JOIN requests r ON r.page = p.url GROUP BY 1 ORDER BY 1;

-- host_count sites (): How many hosts did we reach?
SELECT count(DISTINCT host) AS hosts FROM pages;

-- largest_hosts sites (host): Which hosts have the most pages, and what share of their fetches fail?
SELECT host, count(*) AS pages, round(100.0 * count(*) FILTER (WHERE status >= 400) / count(*), 1) AS failing FROM pages GROUP BY host ORDER BY pages DESC LIMIT 10;

-- host_sizes sites (size): How many hosts are tiny, small or larger?
SELECT CASE WHEN n = 1 THEN 'one page' WHEN n <= 5 THEN '2 to 5' WHEN n <= 50 THEN '6 to 50' ELSE 'more' END AS size, count(*) AS hosts
FROM (SELECT count(*) AS n FROM pages GROUP BY host) h GROUP BY 1 ORDER BY 2 DESC;

-- cms_market sites (cms): What is each system's market, by hosts?
SELECT cms, count(DISTINCT host) AS hosts FROM pages WHERE cms IS NOT NULL GROUP BY cms ORDER BY hosts DESC LIMIT 5;

-- fully_secure_hosts sites (): What share of hosts serve every page over HTTPS?
SELECT round(100 * avg(secure::int), 1) AS percent FROM (SELECT bool_and(https) AS secure FROM pages GROUP BY host) h;

-- dead_hosts sites (): How many hosts failed every fetch?
SELECT count(*) AS hosts FROM (SELECT host FROM pages GROUP BY host HAVING min(status) >= 400) h;

-- budget_of_the_largest sites (): What share of the crawl goes to the hundred largest hosts?
WITH sizes AS (SELECT host, count(*) AS n FROM pages GROUP BY host)
SELECT round(100.0 * (SELECT sum(n) FROM (SELECT n FROM sizes ORDER BY n DESC LIMIT 100) t) / sum(n), 1) AS percent FROM sizes;

-- slowest_large_hosts sites (host): Which large hosts are slowest?
SELECT host, round(avg(fetch_ms)) AS ms FROM pages GROUP BY host HAVING count(*) >= 5000 ORDER BY ms DESC LIMIT 5;

-- platform_tenants sites (domain): Which domains have the most hosts?
SELECT domain, count(DISTINCT host) AS hosts FROM pages GROUP BY domain ORDER BY hosts DESC LIMIT 4;

-- largest_networks sites (asn): Which networks serve the most pages?
SELECT asn, count(*) AS pages FROM pages GROUP BY asn ORDER BY pages DESC LIMIT 5;

-- parked_hosts sites (): How many hosts are parked?
SELECT count(DISTINCT host) AS hosts FROM pages WHERE title = 'This domain is for sale';

-- link_attributes links (rel): How are links marked?
SELECT coalesce(rel, 'none') AS rel, count(*) AS links FROM links GROUP BY 1 ORDER BY 2 DESC;

-- outbound_share links (): What share of links leave their host?
SELECT round(100.0 * count(*) FILTER (WHERE split_part(src, '/', 1) <> split_part(target, '/', 1)) / count(*), 1) AS percent FROM links;

-- most_cited_hosts links (cited): Which hosts get the most links from elsewhere?
SELECT split_part(target, '/', 1) AS cited, count(*) AS links FROM links WHERE split_part(src, '/', 1) <> split_part(target, '/', 1) GROUP BY 1 ORDER BY 2 DESC LIMIT 10;

-- links_on_a_page links (): How many links does a linking page have?
SELECT round(avg(n), 2) AS mean, percentile_disc(0.9) WITHIN GROUP (ORDER BY n) AS p90 FROM (SELECT count(*) AS n FROM links GROUP BY src) s;

-- anchors_to_the_newspaper links (anchor): How do others describe the newspaper?
SELECT anchor, count(*) AS links FROM links WHERE target LIKE 'www.dailyledger.com/%' AND src NOT LIKE 'www.dailyledger.com/%' AND anchor IS NOT NULL
GROUP BY anchor ORDER BY links DESC LIMIT 3;

-- links_by_language links (lang): From which languages do the links come?
SELECT p.lang, count(*) AS links FROM pages p JOIN links l ON l.src = p.url WHERE p.lang IS NOT NULL GROUP BY 1 ORDER BY 2 DESC LIMIT 5;

-- dead_end_pages links (): How many HTML pages link to nothing?
SELECT count(*) AS pages FROM pages p WHERE mime = 'text/html' AND NOT EXISTS (SELECT 1 FROM links l WHERE l.src = p.url);

-- uncrawled_targets links (): What share of links lead to a page that we have not crawled?
SELECT round(100.0 * count(*) FILTER (WHERE p.url IS NULL) / count(*), 1) AS percent FROM links l LEFT JOIN pages p ON p.url = l.target;

-- followed_links_by_kind links (outbound): What share of inner and of outbound links may be followed?
SELECT split_part(src, '/', 1) <> split_part(target, '/', 1) AS outbound, round(100.0 * count(*) FILTER (WHERE rel IS DISTINCT FROM 'nofollow') / count(*), 1) AS percent
FROM links GROUP BY 1 ORDER BY 1;

-- shop_health lookups (status): How did the shop's fetches end?
SELECT status, count(*) AS pages FROM pages WHERE host = 'shop.kitebarn.com' GROUP BY status ORDER BY pages DESC;

-- best_docs lookups (url): Which of the documentation's pages are shown most?
SELECT url, impressions, clicks FROM pages WHERE url LIKE 'docs.ferrodb.io/%' ORDER BY impressions DESC, url LIMIT 10;

-- newspaper_sections lookups (section): How large and how slow are the newspaper's sections?
SELECT split_part(url, '/', 2) AS section, count(*) AS pages, round(avg(fetch_ms)) AS ms FROM pages
WHERE url LIKE 'www.dailyledger.com/%' AND split_part(url, '/', 2) IN ('blog', 'news', 'products', 'forum') GROUP BY 1 ORDER BY 1;

-- bakery_links lookups (target): Where does the bakery link to that is not its own?
SELECT DISTINCT target FROM links WHERE src LIKE 'www.baeckerei-lind.de/%' AND target NOT LIKE 'www.baeckerei-lind.de/%' ORDER BY target LIMIT 20;

-- four_home_pages lookups (url): What do we know of these home pages?
SELECT url, status, bytes, fetch_ms FROM pages WHERE url IN ('en.openpedia.org/', 'www.dailyledger.com/', 'shop.kitebarn.com/', 'docs.ferrodb.io/') ORDER BY url;

-- most_clicked_pages lookups (url): Which pages of the whole crawl get the most clicks?
SELECT url, clicks FROM pages ORDER BY clicks DESC, url LIMIT 10;
