"""Usage: compare.py QUERIES_JSON PORT. Asks what the charts asked again, under best and exactly, and prints a line for each.

A figure misses if it is off by more than 25% of itself, and by more than 5% of the least of its column's three leaders.
"""
import json
import statistics
import sys
from pathlib import Path
from typing import Any

import psycopg2

Rows = list[tuple[Any, ...]]


def fetch(cursor: Any, sql: str) -> Rows:
    cursor.execute(sql)
    return list(cursor.fetchall())


def compared(drawn: Rows, exact: Rows) -> str:
    """A row's figure is its last cell."""
    truths = {row[:-1]: float(row[-1]) for row in exact}
    leaders = sorted(truths.values(), reverse=True)[:3]
    least = min(leader for leader in leaders if leader >= leaders[0] / 5)
    pairs = [(float(row[-1]), truths[row[:-1]]) for row in drawn if row[-1] is not None and truths.get(row[:-1])]
    misses = sum(abs(figure - truth) > max(0.25 * truth, 0.05 * least) for figure, truth in pairs)
    return (f"{sum(row[:-1] in truths for row in drawn)} of {len(exact)} rows, {sum(row[-1] is None for row in drawn)} blank, {misses} miss, "
            f"median error {statistics.median(abs(figure / truth - 1) for figure, truth in pairs):.1%}")


def main(file: str, port: str) -> None:
    connections = [psycopg2.connect(host="127.0.0.1", port=port, user=user, dbname=database)
                   for user, database in [("charts", "minitable@best"), ("minitable", "minitable")]]
    for connection in connections:
        connection.autocommit = True
    best, source = (connection.cursor() for connection in connections)
    source.execute("SET minitable.allow_large_scans = on")
    for query in sorted(json.loads(Path(file).read_text()), key=lambda query: (query["step"], query.get("chart", 0))):
        sql = " ".join((query.get("sql") or "").split())
        if query.get("error"):
            outcome = "refused: " + query["error"].splitlines()[0]
        elif query["step"] == "first" or "chart" not in query or "(" not in sql.partition(" FROM ")[0]:
            outcome = f"{query.get('rows')} rows"
        else:
            outcome = compared(fetch(best, sql), fetch(source, sql))
        print(f"{query['step']:9} {query.get('chart', '-'):>2} {outcome}\n{'':12} {sql[:150]}")


if __name__ == "__main__":
    main(*sys.argv[1:])
