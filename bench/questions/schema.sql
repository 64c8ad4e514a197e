-- A web crawl. All data is synthetic and model-made. ask.py fills in the holes: how host is made, and Minitable's tablets.

-- The last fetch of each URL, which is written without its scheme: 'example.com/path'.
CREATE TABLE pages (
  url text PRIMARY KEY,
  host text {{generated}},
  domain text NOT NULL,
  tld text NOT NULL,
  https boolean NOT NULL,
  fetched_at timestamptz NOT NULL,
  first_seen date NOT NULL,
  status smallint NOT NULL,
  mime text,
  lang text,
  title text,
  bytes integer NOT NULL,
  words integer,
  fetch_ms integer NOT NULL,
  digest text,                      -- of the body, so copies share it
  redirect_to text,
  noindex boolean NOT NULL,
  country text,                     -- of the server
  asn integer NOT NULL,
  cms text,
  technologies text[] NOT NULL,
  impressions integer NOT NULL,     -- in search results, over the last month
  clicks integer NOT NULL,
  headers jsonb NOT NULL,
  vitals jsonb                      -- only for the pages that were also loaded in a browser
) {{tablets}};

-- A target may not have been crawled.
CREATE TABLE links (
  src text,
  target text,
  anchor text,
  rel text,
  PRIMARY KEY (src, target)
) {{tablets}};

-- What the browser fetched for each page that has vitals.
CREATE TABLE requests (
  page text,
  seq integer,
  request_host text NOT NULL,
  path text NOT NULL,
  type text NOT NULL,
  status smallint NOT NULL,
  protocol text NOT NULL,
  bytes integer NOT NULL,
  time_ms integer NOT NULL,
  PRIMARY KEY (page, seq)
) {{tablets}};
