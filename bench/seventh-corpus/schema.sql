-- A parcel carrier's tracking scans. Synthetic and model-written, not a record of real traffic.

-- One row each time a label is read. The scanner makes the random key, so the table halves at 80000000-0000-0000-0000-000000000000.
-- A parcel is billed on its DELIVERED scan: only that one has a charge. Only EXCEPTION scans have an exception_code.
-- courier_id is NULL inside buildings, weight_kg where nobody weighed the parcel, and promised_at for services without a promise.
CREATE TABLE scans (
  scan_id uuid PRIMARY KEY,
  tracking_no text NOT NULL,
  scanned_at timestamptz NOT NULL,
  scan_type text NOT NULL,
  facility_id integer NOT NULL,
  origin_facility_id integer NOT NULL,
  shipper_id integer NOT NULL,
  service_id smallint NOT NULL,
  courier_id integer,
  dest_country text NOT NULL,
  dest_postcode text,
  promised_at timestamptz,
  minutes_in_network integer NOT NULL,
  upload_lag_s double precision NOT NULL,
  attempt smallint,
  exception_code text,
  weight_kg numeric(7,2),
  charge numeric(10,2),
  surcharge numeric(10,2),
  handling text[],
  device jsonb,
  note text
);

CREATE TABLE facilities (
  facility_id integer PRIMARY KEY,
  code text NOT NULL,
  kind text NOT NULL,
  region text NOT NULL,
  time_zone text NOT NULL,
  hourly_capacity integer NOT NULL
);

CREATE TABLE shippers (
  shipper_id integer PRIMARY KEY,
  name text NOT NULL,
  tier text NOT NULL,
  industry text,
  discount numeric(4,3) NOT NULL,
  signed_on date NOT NULL
);

CREATE TABLE services (
  service_id smallint PRIMARY KEY,
  name text NOT NULL,
  family text NOT NULL,
  target_hours integer NOT NULL,
  money_back boolean NOT NULL
);
