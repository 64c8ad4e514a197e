-- A company that sells a public API by the call. All data is synthetic and model-made, and all money is in US dollars.

-- One row for each request that reached the gateway: the root span of its trace. Account 0 is a caller who was not identified.
CREATE TABLE api_requests (
  account_id integer NOT NULL,
  request_id uuid NOT NULL,
  started_at timestamptz NOT NULL,
  trace_id text NOT NULL,
  api_key_id bigint,
  end_user_id text,
  endpoint_id integer NOT NULL,
  service text NOT NULL,
  method text NOT NULL,
  path text NOT NULL,
  status_code smallint NOT NULL,
  duration_ms double precision NOT NULL,
  db_ms double precision,
  request_bytes integer,
  response_bytes bigint NOT NULL,
  cache_status text,
  region text NOT NULL,
  pod text NOT NULL,
  release text NOT NULL,
  client_ip text NOT NULL,
  client_country text,
  user_agent text,
  is_sandbox boolean NOT NULL,
  billed_usd numeric(12,6),
  error_message text,
  attributes jsonb NOT NULL,
  PRIMARY KEY (account_id, request_id)
);

CREATE TABLE accounts (
  account_id integer PRIMARY KEY,
  name text NOT NULL,
  plan text NOT NULL,
  industry text,
  account_manager text,
  signed_up_on date NOT NULL,
  monthly_commit_usd numeric(10,2)
);

CREATE TABLE endpoints (
  endpoint_id integer PRIMARY KEY,
  route text NOT NULL,
  product text NOT NULL,
  owner_team text NOT NULL,
  slo_ms integer NOT NULL,
  deprecated boolean NOT NULL
);
