-- A mobile operator's usage records: one row for each data session, call or text message, as its billing mediation writes them.
CREATE TABLE usage_records (
  subscriber_id bigint NOT NULL,
  record_id bigint NOT NULL,
  started_at timestamptz NOT NULL,
  service text NOT NULL,
  direction text NOT NULL,
  radio text NOT NULL,
  cell_id integer,
  handset_id integer NOT NULL,
  tariff text NOT NULL,
  prepaid boolean NOT NULL,
  activated_on date NOT NULL,
  visited_network varchar(6),
  other_number text,
  apn text,
  app_category text,
  duration_s integer NOT NULL,
  bytes_down bigint NOT NULL,
  bytes_up bigint NOT NULL,
  setup_ms integer,
  rsrp_dbm smallint,
  throughput_mbps double precision,
  voice_mos real,
  handovers smallint NOT NULL,
  release_cause smallint NOT NULL,
  charge numeric(12,4) NOT NULL,
  wholesale_cost numeric(12,6) NOT NULL,
  bundles text[] NOT NULL,
  rating jsonb NOT NULL,
  PRIMARY KEY (subscriber_id, record_id)
);

CREATE TABLE cells (
  cell_id integer PRIMARY KEY,
  cell_name text NOT NULL,
  site_code text NOT NULL,
  region text NOT NULL,
  district text NOT NULL,
  vendor text NOT NULL,
  band_mhz integer NOT NULL,
  terrain text NOT NULL,
  latitude double precision NOT NULL,
  longitude double precision NOT NULL,
  upgraded_on date
);

CREATE TABLE handsets (
  handset_id integer PRIMARY KEY,
  maker text NOT NULL,
  model text NOT NULL,
  os text NOT NULL,
  supports_5g boolean NOT NULL,
  list_price numeric(7,2) NOT NULL,
  released_on date NOT NULL
);
