-- Playback sessions of a video streaming service. The set is model-written: its data, panels and weights are synthetic.

-- One row for each press of "play". Keys are evenly spread hexadecimal, so the key '8' splits the table in half.
CREATE TABLE playback_sessions (
    session_id     text PRIMARY KEY,
    started_at     timestamptz NOT NULL,
    account_id     bigint,                -- NULL for a guest
    signed_up_on   date,                  -- NULL for a guest
    plan           text NOT NULL,
    country_code   text,                  -- NULL where the address could not be placed
    network_id     integer,
    title_id       integer NOT NULL,
    stream_type    text NOT NULL,
    platform       text NOT NULL,
    app_version    text NOT NULL,
    edge_host      text NOT NULL,         -- machine.cdn.example
    startup_ms     integer,               -- NULL if no frame was ever shown
    watch_seconds  integer NOT NULL,
    stall_count    smallint NOT NULL,
    stall_seconds  double precision NOT NULL,
    bitrate_kbps   integer,
    error_code     text,                  -- FAMILY_DETAIL
    ads_shown      smallint NOT NULL,
    revenue_usd    numeric(10, 4),        -- from advertisements or a rental; NULL if the subscription covers the play
    experiments    text[],                -- 'experiment:arm'
    context        jsonb NOT NULL         -- "source", and at times "row", "query" or "subs"
);

CREATE TABLE titles (
    title_id         integer PRIMARY KEY,
    title_name       text NOT NULL,
    genre            text NOT NULL,
    studio           text NOT NULL,
    is_original      boolean NOT NULL,
    released_on      date NOT NULL,
    runtime_seconds  integer NOT NULL,
    royalty_per_hour numeric(6, 4)        -- NULL for originals
);

CREATE TABLE networks (
    network_id  integer PRIMARY KEY,
    isp_name    text NOT NULL,
    access_type text NOT NULL
);

CREATE TABLE markets (
    country_code text PRIMARY KEY,
    country_name text NOT NULL,
    region       text NOT NULL,
    time_zone    text NOT NULL,
    tax_rate     numeric(4, 3) NOT NULL
);
