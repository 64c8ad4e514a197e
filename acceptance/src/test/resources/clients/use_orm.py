"""Reads a transaction's own writes with SQLAlchemy's ORM and pandas, through the driver named in the argument."""

import sys

import pandas
import sqlalchemy
from sqlalchemy import delete, func, orm, select, update

driver = sys.argv[1]
engine = sqlalchemy.create_engine(f"postgresql+{driver}://")


class Base(orm.DeclarativeBase):
    pass


class Page(Base):
    __tablename__ = f"orm_pages_{driver}"
    url: orm.Mapped[str] = orm.mapped_column(primary_key=True)
    lang: orm.Mapped[str]
    hits: orm.Mapped[int]


def stored():
    with engine.connect() as reader:
        return [tuple(row) for row in reader.execute(select(Page.url, Page.hits).order_by(Page.url))]


Base.metadata.create_all(engine)
with orm.Session(engine) as session, session.begin():
    session.add_all([Page(url="a", lang="en", hits=1), Page(url="b", lang="de", hits=2)])

with orm.Session(engine) as session, session.begin():
    session.add(Page(url="c", lang="en", hits=3))
    assert session.query(Page).filter_by(lang="en").count() == 2
    session.merge(Page(url="a", lang="fr", hits=10))
    session.merge(Page(url="d", lang="fr", hits=4))
    assert session.query(Page).order_by(Page.hits.desc()).first().url == "a"
    session.delete(session.get(Page, "b"))
    assert session.scalars(select(Page.url).order_by(Page.url)).all() == ["a", "c", "d"]
    attempt = session.begin_nested()
    assert session.execute(delete(Page).where(Page.hits < 10)).rowcount == 2
    attempt.rollback()
    assert session.execute(update(Page).where(Page.lang == "fr").values(hits=Page.hits + 1)).rowcount == 2
    assert session.scalar(select(func.sum(Page.hits))) == 19
    assert stored() == [("a", 1), ("b", 2)]
assert stored() == [("a", 11), ("c", 3), ("d", 5)]

with engine.begin() as connection:
    name = f"orm_frame_{driver}"
    frame = pandas.DataFrame({"n": range(20_000), "word": "w", "share": 0.5})
    frame.to_sql(name, connection, index=False)
    totals = pandas.read_sql(f"SELECT count(*), sum(share) FROM {name}", connection)
    assert totals.values.tolist() == [[len(frame), len(frame) / 2]]
    assert pandas.read_sql(f"SELECT * FROM {name} ORDER BY n", connection).equals(frame)
print("passed")
