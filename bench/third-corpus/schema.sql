-- A video streaming service. The schema, the data and the panels are synthetic and model-made.

-- A log, with a row for each time that a viewer pressed play.
CREATE TABLE plays (
    play_id       bigint PRIMARY KEY,
    started_at    timestamptz NOT NULL,
    ended_at      timestamptz,
    viewer_id     bigint NOT NULL,
    session_id    uuid NOT NULL,
    title_id      integer NOT NULL,
    country       char(2),
    platform      text NOT NULL,
    app_version   text NOT NULL,
    plan          text NOT NULL,
    cdn           text NOT NULL,
    asn           integer,
    watch_seconds integer NOT NULL,
    startup_ms    integer,
    rebuffer_ms   integer NOT NULL,
    bitrate_kbps  double precision,
    ad_revenue    numeric(10,4),
    autoplay      boolean NOT NULL,
    error_code    text,
    search_query  text,
    context       jsonb
);

-- Reviews are edited, moderated and withdrawn, all over their keys.
CREATE TABLE reviews (
    review_id     uuid PRIMARY KEY,
    created_at    timestamp NOT NULL,
    moderated_at  timestamp,
    viewer_id     bigint NOT NULL,
    title_id      integer NOT NULL,
    author_email  varchar(80) NOT NULL,
    locale        text NOT NULL,
    stars         smallint,
    status        text NOT NULL,
    moderator     text,
    helpful_votes integer NOT NULL,
    toxicity      real,
    spoiler       boolean NOT NULL,
    labels        text,
    body          text
);

CREATE TABLE titles (
    title_id        integer PRIMARY KEY,
    name            text NOT NULL,
    kind            text NOT NULL,
    genre           text NOT NULL,
    studio          text,
    released        date NOT NULL,
    runtime_minutes smallint NOT NULL,
    original        boolean NOT NULL,
    hourly_royalty  numeric(6,4) NOT NULL
);
