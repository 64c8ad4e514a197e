"""Asks PostgreSQL and Minitable the questions in questions.sql, and counts Minitable's useful answers.

The data and the questions are synthetic and model-made. An answer is useful if it has 80% of the exact answer's first 20
rows, and each column's median error over those is within 10%. The load replaces the tables pages, links and requests.
With --tally it also counts what verdict.py judges: the figures that miss their limit under auto and best, and the intervals that hold at a fixed rate.
The tables must count as large: start Minitable with gateway.free_scan_bytes=1kB and gateway.max_scan_tablets=16.
"""
import argparse
import hashlib
import json
import math
import multiprocessing
import re
import statistics
import string
import sys
import time
from collections import Counter
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import psycopg

from crawl import COLUMNS, Crawl

Connection = psycopg.Connection[tuple[Any, ...]]
Value = float | str | None
Row = dict[str, Value]
Rows = list[Row]

HERE = Path(__file__).parent
ROLE = "crawl_analyst"
SAMPLED_BY = {"pages": "host", "links": "src", "requests": "page"}
OUTCOMES = ["useful", "far off", "refused", "unsupported", "error"]
MAX_ERROR = 0.05
ROUGHEST = 0.25
AUTOMATIC = ["auto", "best"]


class Question(NamedTuple):
    name: str
    kind: str
    key: list[str]
    sql: str


def read_questions(file: Path) -> list[Question]:
    found = re.findall(r"^-- (\w+) (\w+) \(([\w, ]*)\): [^\n]*\n(.*?);$", file.read_text(), re.M | re.S)
    return [Question(name, kind, re.findall(r"\w+", key), sql) for name, kind, key, sql in found]


def connect(address: str, user: str | None = None) -> Connection:
    connection = psycopg.connect(address, user=user, autocommit=True, prepare_threshold=None)
    connection.execute("SET TIME ZONE 'UTC'")
    return connection


def create_tables(connection: Connection, sites: bool, tablets: str) -> None:
    schema = re.sub("--.*", "", (HERE / "schema.sql").read_text()).replace("{{tablets}}", tablets)
    schema = schema.replace("{{generated}}", "GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED" if sites else "")
    for statement in [f"DROP TABLE IF EXISTS {table}" for table in COLUMNS] + schema.split(";")[:-1]:
        connection.execute(statement)


def copy_rows(connections: list[Connection], crawl: Crawl, sites: bool) -> None:
    columns = {table: [name for name in names if not (sites and name == "host")] for table, names in COLUMNS.items()}
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        for batch in pool.imap(partial(crawl.copy_text, columns), crawl.batches()):
            for table, text in batch.items():
                for connection in connections:
                    with connection.cursor().copy(f"COPY {table} ({', '.join(columns[table])}) FROM STDIN") as copy:
                        copy.write(text)


def load(postgres: Connection, admin: Connection, crawl: Crawl, rates: list[str], sites: bool) -> None:
    # With 26 tablets the scan guard stops a read of a whole table, but not one of a site or of a short list of URLs.
    create_tables(admin, sites, "WITH (tablet_splits = '{" + ",".join(string.ascii_lowercase[1:]) + "}')")
    create_tables(postgres, sites, "")
    copy_rows([postgres, admin], crawl, sites)
    for table, column in SAMPLED_BY.items():
        postgres.execute(f"VACUUM ANALYZE {table}")
        for rate in rates:
            admin.execute(f"CALL minitable.create_sample('{table}', '{rate}', wait => true)")
            if sites:
                admin.execute(f"CALL minitable.create_sample('{table}', '{rate}', by => '{column}', wait => true)")


def connect_analyst(admin: Connection, address: str, rate: str) -> Connection:
    if not admin.execute(f"SELECT 1 FROM pg_roles WHERE rolname = '{ROLE}'").fetchall():
        admin.execute(f"CREATE ROLE {ROLE} LOGIN")
    admin.execute(f"ALTER ROLE {ROLE} SET minitable.allow_large_scans = off")
    analyst = connect(address, ROLE)
    for table in COLUMNS:
        try:
            analyst.execute(f"SELECT count(*) FROM {table} WHERE {SAMPLED_BY[table]} LIKE '%x%'")
        except psycopg.errors.ProgramLimitExceeded:
            continue
        sys.exit(f"{ROLE} may scan {table}, so its answers would be exact. See --help for the gateway's settings.")
    analyst.execute(f"SET minitable.sample = '{rate}'")
    analyst.execute("SET statement_timeout = '120s'")
    return analyst


def fetch(connection: Connection, sql: str) -> Rows:
    cursor = connection.execute(sql)
    names = [column.name for column in cursor.description or []]
    return [{name: None if value is None else float(value) if isinstance(value, (int, float, Decimal)) else str(value)
             for name, value in zip(names, row)} for row in cursor]


def exact_answers(postgres: Connection, admin: Connection, questions: list[Question], file: Path) -> list[Rows]:
    """The first 20 rows of each. A kept answer is used only for the same text and the same data, and needs no rows in PostgreSQL."""
    kept: dict[str, Rows] = json.loads(file.read_text()) if file.exists() else {}
    data = fetch(admin, "SELECT count(*), sum(bytes), (SELECT count(*) FROM links) AS links FROM pages")
    answers = []
    for question in questions:
        label = f"{question.name} {hashlib.sha256(f'{data}{question.sql}'.encode()).hexdigest()[:16]}"
        if label not in kept:
            start = time.monotonic()
            rows = fetch(postgres, question.sql)
            if len({identity(question, row) for row in rows}) < len(rows):
                sys.exit(f"{question.name}: the columns {question.key} do not identify a row.")
            print(f"PostgreSQL: {question.name}, {len(rows)} rows in {time.monotonic() - start:.1f} s", file=sys.stderr)
            kept[label] = rows[:20]
            file.write_text(json.dumps(kept))
        answers.append(kept[label])
    return answers


def identity(question: Question, row: Row) -> tuple[Value, ...]:
    return tuple(row[column] for column in question.key)


def relative_error(exact: Value, given: Value) -> float:
    if exact == given:
        return 0
    if isinstance(exact, float) and isinstance(given, float) and exact != 0 and math.isfinite(given):
        return abs(given / exact - 1)
    return math.inf


def paired(question: Question, exact: Rows, answer: Rows) -> list[tuple[Row, Row]]:
    given = {identity(question, row): row for row in answer}
    return [(row, given[identity(question, row)]) for row in exact if identity(question, row) in given]


def figure_columns(question: Question, exact: Rows) -> list[str]:
    return [column for column in exact[0] if column not in question.key and any(isinstance(row[column], float) for row in exact)] if exact else []


def count_misses(question: Question, exact: Rows, answer: Rows, has_allowance: bool, own_limit: float, tally: Counter[str]) -> None:
    """A figure's limit is that share of its own size. With the allowance, it is at least max_error of its column's least leader."""
    for column in figure_columns(question, exact):
        sizes = sorted((abs(size) for row in exact if isinstance(size := row[column], float)), reverse=True)
        least = min(size for size in sizes[:3] if size >= sizes[0] / 5) if has_allowance else 0
        for row, other in paired(question, exact, answer):
            if isinstance(true := row[column], float) and isinstance(given := other[column], float):
                tally["figures"] += 1
                tally["figures off"] += not abs(given - true) <= max(own_limit * abs(true), MAX_ERROR * least)
            elif isinstance(true, float):
                tally["blank"] += 1


def count_intervals(analyst: Connection, question: Question, exact: Rows, tally: Counter[str]) -> None:
    """An interval that is open on both sides says nothing, and is not counted."""
    columns = figure_columns(question, exact)
    bounds = "".join(f', minitable_low({column}) AS "{column} low", minitable_high({column}) AS "{column} high"' for column in columns)
    try:
        answer = fetch(analyst, f"SELECT *{bounds} FROM ({question.sql}) t")
    except psycopg.errors.FeatureNotSupported:
        return
    for row, other in paired(question, exact, answer):
        for column in columns:
            true, low, high = row[column], other[f"{column} low"], other[f"{column} high"]
            if isinstance(true, float) and (low, high) != (None, None):
                slack = 1e-9 * abs(true)
                tally["intervals"] += 1
                tally["intervals held"] += not (isinstance(low, float) and true < low - slack or isinstance(high, float) and true > high + slack)


def judge(question: Question, exact: Rows, answer: Rows) -> tuple[str, str]:
    if not exact:
        return "far off" if answer else "useful", "the exact answer is empty"
    pairs = paired(question, exact, answer)
    errors = [(statistics.median(relative_error(row[column], other[column]) for row, other in pairs), column)
              for column in exact[0] if pairs and column not in question.key]
    worst, column = max(errors, default=(0, ""))
    useful = 5 * len(pairs) >= 4 * len(exact) and round(worst, 9) <= 0.1
    return "useful" if useful else "far off", f"{len(pairs)} of {len(exact)} rows" + (f", {column} off by {worst:.1%}" if worst else "")


def classify(error: psycopg.Error, question: Question, admin: Connection) -> str:
    if error.sqlstate == "0A000":
        # Refusals and missing features share this code. Only a missing feature also stops the plan of an exact query.
        try:
            admin.execute(f"EXPLAIN {question.sql}")
        except psycopg.Error as again:
            return "unsupported" if again.sqlstate == "0A000" else "error"
        return "refused"
    if error.sqlstate in ("54000", "55000", "42501"):
        return "refused"
    return "unsupported" if (error.sqlstate or "").startswith("42") else "error"


def ask(analyst: Connection, admin: Connection, rate: str, question: Question, exact: Rows, tally: Counter[str]) -> str:
    samples: list[str] = []
    notices: list[str] = []

    def note(notice: psycopg.errors.Diagnostic) -> None:
        notices.append(notice.message_primary or "")
        samples.extend(re.findall(r"^sample=(.*?)(?: watermark=|$)", notices[-1]))

    analyst.add_notice_handler(note)
    start = time.monotonic()
    try:
        answer = fetch(analyst, question.sql)
        seconds = time.monotonic() - start
        outcome, detail = judge(question, exact, answer)
        if set(samples) - {"off"}:
            is_rough = any(notice.startswith("no sample meets") for notice in notices)
            has_allowance = is_rough or any(notice.startswith("only the leading figures") for notice in notices)
            count_misses(question, exact, answer, has_allowance, ROUGHEST if is_rough and rate == "best" else MAX_ERROR, tally)
    except psycopg.Error as error:
        seconds = time.monotonic() - start
        outcome, detail = classify(error, question, admin), f"{error.sqlstate} {str(error).splitlines()[0]}"
    analyst.remove_notice_handler(note)
    sample = ",".join(dict.fromkeys(samples)) or "-"
    print(f"{question.name:32} {question.kind:12} {outcome:12} {sample:14} {seconds * 1000:6.0f} ms  {detail}", flush=True)
    tally[outcome] += 1
    return outcome


def ask_all(admin: Connection, address: str, rate: str, questions: list[Question], answers: list[Rows]) -> Counter[str]:
    analyst = connect_analyst(admin, address, rate)
    tally: Counter[str] = Counter()
    totals: dict[str, Counter[str]] = {question.kind: Counter() for question in questions}
    for question, exact in zip(questions, answers):
        if analyst.closed:
            analyst = connect_analyst(admin, address, rate)
        totals[question.kind][ask(analyst, admin, rate, question, exact, tally)] += 1
        if rate not in AUTOMATIC:
            count_intervals(analyst, question, exact, tally)
    print(f"\n{rate:12}" + "".join(f"{outcome:>13}" for outcome in OUTCOMES))
    for kind, counts in (totals | {"total": tally}).items():
        print(f"{kind:12}" + "".join(f"{counts[outcome]:13}" for outcome in OUTCOMES))
    return tally


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("postgres", help="a connection string, for a database with the C collation")
    parser.add_argument("minitable", help=f"an admin's connection string, for a gateway that lets {ROLE} in without a password")
    parser.add_argument("--pages", type=int, default=3_000_000, help="about how many to load (default %(default)s)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--salt", type=int, default=0, choices=range(26), metavar="0..25", help="each gives another draw of the hash")
    parser.add_argument("--tally", type=Path, help="ask at the first of the rates too, and write the counts of all the rounds here")
    parser.add_argument("--rates", default="10%,1%,0.1%", help="of the samples that the load makes (default %(default)s)")
    parser.add_argument("--no-sites", action="store_true", help="load host as a plain column, and make only samples of rows")
    parser.add_argument("--skip-load", action="store_true", help="use the tables and samples that are there")
    parser.add_argument("--answers", type=Path, default=Path("answers.json"), help="keeps PostgreSQL's answers (default %(default)s)")
    parser.add_argument("--questions", type=Path, default=HERE / "questions.sql", help="another file of them, such as second-questions.sql")
    parser.add_argument("--only", default="", metavar="PATTERN", help="ask only the questions whose name or kind matches")
    options = parser.parse_args()

    questions = [question for question in read_questions(options.questions)
                 if any(re.search(options.only, text) for text in (question.name, question.kind))]
    postgres, admin = connect(options.postgres), connect(options.minitable)
    admin.execute("SET minitable.allow_large_scans = on")
    if not options.skip_load:
        start = time.monotonic()
        load(postgres, admin, Crawl(options.pages, options.seed, options.salt), options.rates.split(","), not options.no_sites)
        print(f"The load took {time.monotonic() - start:.0f} s", file=sys.stderr)
    answers = exact_answers(postgres, admin, questions, options.answers)

    tallies = {rate: ask_all(admin, options.minitable, rate, questions, answers) for rate in AUTOMATIC}
    if options.tally:
        tallies["fixed"] = ask_all(admin, options.minitable, options.rates.split(",")[0], questions, answers)
        options.tally.write_text(json.dumps(tallies))


if __name__ == "__main__":
    main()
