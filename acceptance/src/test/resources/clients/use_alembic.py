"""Applies Alembic's revisions with its default settings: each upgrade is one transaction, however many revisions it has."""

import textwrap
from pathlib import Path

import sqlalchemy
from alembic import command
from alembic.config import Config

URL = "postgresql+psycopg://"
REVISIONS = [
    """
    sitemaps = op.create_table("sitemaps", sa.Column("url", sa.Text, primary_key=True), sa.Column("size", sa.Integer))
    op.bulk_insert(sitemaps, [{"url": "a", "size": 1}])
    """,
    """
    op.add_column("sitemaps", sa.Column("etag", sa.Text, server_default="none", nullable=False))
    """,
    """
    op.alter_column("sitemaps", "size", new_column_name="bytes")
    op.add_column("sitemaps", sa.Column("size", sa.Text))
    """,
    """
    op.alter_column("sitemaps", "etag", new_column_name="tag")
    op.drop_column("sitemaps", "size")
    op.create_table("feeds", sa.Column("url", sa.Text, primary_key=True))
    op.add_column("feeds", sa.Column("title", sa.Text))
    """,
    """
    op.add_column("sitemaps", sa.Column("never", sa.Text))
    raise InterruptedError
    """,
]

config = Config("alembic.ini")
command.init(config, "migrations")
config = Config("alembic.ini")
config.set_main_option("sqlalchemy.url", URL)
for number, body in enumerate(REVISIONS, 1):
    Path(f"migrations/versions/{number}.py").write_text(
        "import sqlalchemy as sa\nfrom alembic import op\n"
        f"revision = 'r{number}'\ndown_revision = {repr(f'r{number - 1}') if number > 1 else None}\n"
        f"def upgrade():{textwrap.indent(textwrap.dedent(body), '    ')}"
    )
engine = sqlalchemy.create_engine(URL)


def state():
    with engine.connect() as connection:
        version = connection.exec_driver_sql("SELECT version_num FROM alembic_version").scalar_one()
        return version, [dict(row) for row in connection.exec_driver_sql("SELECT * FROM sitemaps").mappings()]


command.upgrade(config, "r2")
assert state() == ("r2", [{"url": "a", "size": 1, "etag": "none"}]), state()

command.upgrade(config, "r4")
upgraded = ("r4", [{"url": "a", "bytes": 1, "tag": "none"}])
assert state() == upgraded, state()
assert [column["name"] for column in sqlalchemy.inspect(engine).get_columns("feeds")] == ["url", "title"]

try:
    command.upgrade(config, "head")
except InterruptedError:
    pass
assert state() == upgraded, state()
print("passed")
