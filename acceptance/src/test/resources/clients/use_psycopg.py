"""Uses Minitable through psycopg 3. The PG* variables say where it is."""

import datetime
import decimal
import time
import uuid

import psycopg

ROW = (
    "jp.例え/'\\\n", -3, 2**62, 0.5, 1e100, decimal.Decimal("-12.340"), True, datetime.date(1999, 12, 31),
    datetime.datetime(2024, 2, 29, 1, 2, 3, 456789), datetime.datetime(2024, 7, 1, tzinfo=datetime.timezone.utc),
    b"\x00\xff", uuid.UUID(int=7),
)
TYPES = "text int2 int8 float4 float8 numeric bool date timestamp timestamptz bytea uuid".split()


def expect(sqlstate, action):
    try:
        action()
    except psycopg.Error as error:
        assert error.sqlstate == sqlstate, (error.sqlstate, error)
    else:
        raise AssertionError(f"no error {sqlstate}")


def every_type_survives_text_binary_and_copy(connection):
    connection.execute(
        "CREATE TABLE psycopg_types (a text PRIMARY KEY, b smallint, c bigint, d real, e double precision,"
        " f numeric(10,3), g boolean, h date, i timestamp, j timestamptz, k bytea, l uuid)")
    for marker in ("%t", "%b"):
        connection.execute(f"INSERT INTO psycopg_types VALUES ({', '.join([marker] * len(ROW))})", ROW)
        for binary in (False, True):
            assert connection.execute("SELECT * FROM psycopg_types WHERE a = %s", ROW[:1], binary=binary).fetchall() == [ROW]
        assert connection.execute("DELETE FROM psycopg_types WHERE a = ANY(%s)", [[ROW[0]]]).rowcount == 1
    for format_name in ("text", "binary"):
        with connection.cursor().copy(f"COPY psycopg_types FROM STDIN (FORMAT {format_name})") as copy:
            copy.set_types(TYPES)
            copy.write_row(ROW)
        with connection.cursor().copy(f"COPY psycopg_types TO STDOUT (FORMAT {format_name})") as copy:
            copy.set_types(TYPES)
            assert list(copy.rows()) == [ROW]
        connection.execute("DELETE FROM psycopg_types")


def a_pipeline_is_one_transaction(connection):
    connection.execute("CREATE TABLE psycopg_rows (id integer PRIMARY KEY)")
    insert = "INSERT INTO psycopg_rows VALUES (%s)"
    connection.cursor().executemany(insert, [[number] for number in range(50)])
    expect("23505", lambda: connection.cursor().executemany(insert, [[0], [50]]))
    expect("23505", lambda: connection.cursor().executemany(insert, [[50], [0]]))
    connection.execute(insert, [50])
    assert connection.execute("SELECT count(*) FROM psycopg_rows").fetchone() == (51,)


def an_analyst_pages_through_a_sample_and_sees_its_notice(connection):
    connection.execute("CALL minitable.create_sample(%s, %s)", ["psycopg_rows", "100%"])
    while connection.execute("SELECT state FROM minitable.samples WHERE table_name = 'psycopg_rows'").fetchone() != ("ready",):
        time.sleep(0.1)
    written = connection.execute("INSERT INTO psycopg_rows VALUES (51) RETURNING _commit_ts").fetchone()[0]
    with psycopg.connect(dbname="minitable@100pct", options=f"-c minitable.min_watermark={written}") as analyst:
        notices = []
        analyst.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        with analyst.cursor(name="pages") as cursor:
            cursor.itersize = 7
            cursor.execute("SELECT id FROM psycopg_rows WHERE id >= %s ORDER BY id", [0])
            assert [row[0] for row in cursor] == list(range(52))
        assert len([notice for notice in notices if notice.startswith("sample=100% watermark=")]) == 1, notices
        analyst.execute("SET minitable.transactions = refuse")
        expect("0A000", lambda: analyst.execute("INSERT INTO psycopg_rows VALUES (99)"))


with psycopg.connect(autocommit=True) as writer:
    every_type_survives_text_binary_and_copy(writer)
    a_pipeline_is_one_transaction(writer)
    an_analyst_pages_through_a_sample_and_sees_its_notice(writer)
print("passed")
