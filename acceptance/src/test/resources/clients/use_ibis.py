"""Ibis learns the types of a query's columns from a temporary view."""

import os

import ibis

connection = ibis.postgres.connect(
    host=os.environ["PGHOST"], port=int(os.environ["PGPORT"]), user="minitable", database="minitable"
)
pages = connection.create_table("ibis_pages", ibis.memtable({"lang": ["en", "en", "fi"], "size": [1, 2, 4]}))

by_lang = connection.sql("SELECT lang, max(size) AS most FROM ibis_pages GROUP BY lang")
assert by_lang.schema() == ibis.schema({"lang": "string", "most": "int64"}), by_lang.schema()
assert by_lang.order_by("lang").execute().values.tolist() == [["en", 2], ["fi", 4]]
assert pages.alias("large").sql("SELECT count(*) AS n FROM large WHERE size > 1").execute().n[0] == 2
print("passed")
