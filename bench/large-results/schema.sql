-- Narrow rows with two nearly unique columns, for bench/large-results.py. All data is synthetic.
CREATE TABLE trips (
  city_id integer NOT NULL,
  trip_id bigint NOT NULL,
  requested_at timestamptz NOT NULL,
  vertical text NOT NULL,
  status text NOT NULL,
  rider_id bigint NOT NULL,
  fare numeric(10,2),
  receipt text NOT NULL,
  PRIMARY KEY (city_id, trip_id)
);
