"""Loads rows as psycopg and pandas do when left to their defaults."""

import pandas
import psycopg
import sqlalchemy

with psycopg.connect(autocommit=True) as admin:
    admin.execute("CREATE ROLE py_loader LOGIN IN ROLE admin")
    admin.execute("CREATE TABLE py_loaded (id integer PRIMARY KEY, word text)")


def rows(query):
    with psycopg.connect() as reader:
        return reader.execute(query).fetchall()


with psycopg.connect(user="py_loader") as loader:
    loader.execute("INSERT INTO py_loaded VALUES (0, 'rolled back')")
    loader.rollback()
    loader.cursor().executemany("INSERT INTO py_loaded VALUES (%s, %s)", [(i, "many") for i in range(1, 2001)])
    with loader.cursor().copy("COPY py_loaded FROM STDIN") as copy:
        copy.write_row((2001, "copied"))
    assert rows("SELECT count(*) FROM py_loaded") == [(0,)]
assert rows("SELECT count(*), min(id) FROM py_loaded") == [(2001, 1)]

for driver in ("psycopg", "psycopg2"):
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://py_loader@")
    frame = pandas.DataFrame({"id": [-1, -2], "word": driver})
    rows_before = rows("SELECT count(*) FROM py_loaded")[0][0]
    frame.assign(id=frame.id - rows_before).to_sql("py_loaded", engine, if_exists="append", index=False)
    assert rows(f"SELECT count(*) FROM py_loaded WHERE word = '{driver}'") == [(2,)]

    frame.to_sql(f"py_{driver}", engine, index=False)
    frame.to_sql(f"py_{driver}", engine, index=False, if_exists="append")
    assert pandas.read_sql(f"py_{driver}", engine).shape == (4, 2)
    frame[["word"]].to_sql(f"py_{driver}", engine, index=False, if_exists="replace")
    assert rows(f"SELECT * FROM py_{driver}") == [(driver,)] * 2
    engine.dispose()

with psycopg.connect(autocommit=True) as admin:
    admin.execute("DROP ROLE py_loader")
print("passed")
