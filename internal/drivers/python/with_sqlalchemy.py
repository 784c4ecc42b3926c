"""The drivers' test's client for SQLAlchemy's ORM and Alembic, over psycopg."""

from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship, selectinload

from harness import expect, fail_over, fails_with


class Base(DeclarativeBase):
    pass


class Order(Base):
    __tablename__ = "sa_orders"
    event_id: Mapped[int] = mapped_column(sa.ForeignKey("sa_events.id"), primary_key=True)
    id: Mapped[int] = mapped_column(primary_key=True, autoincrement=True)
    seats: Mapped[int] = mapped_column(index=True)


class Event(Base):
    __tablename__ = "sa_events"
    id: Mapped[int] = mapped_column(sa.BigInteger, primary_key=True, autoincrement=False)
    name: Mapped[str]
    orders: Mapped[list[Order]] = relationship(order_by=Order.seats)


def migrate(engine: sa.Engine) -> None:
    config = Config()
    config.set_main_option("script_location", str(Path(__file__).parent / "revisions"))
    with engine.begin() as connection:
        config.attributes["connection"] = connection
        command.upgrade(config, "head")
    with engine.connect() as connection:
        own = {"include_name": lambda name, kind, parents: kind != "table" or name.startswith("sa_")}
        expect(compare_metadata(MigrationContext.configure(connection, opts=own), Base.metadata), [])


def main() -> None:
    engine = sa.create_engine("postgresql+psycopg://")
    migrate(engine)
    with Session(engine) as session:
        session.add_all(Event(id=n, name=f"event {n}", orders=[Order(seats=1), Order(seats=n + 2)]) for n in range(10))
        session.commit()
        event = session.get_one(Event, 7)
        expect([order.seats for order in event.orders], [1, 9])
        last = session.scalars(sa.select(Event).options(selectinload(Event.orders)).order_by(Event.name.desc()).limit(3))
        expect([e.orders[1].seats for e in last], [11, 10, 9])
        expect(session.query(Order).count(), 20)
        totals = sa.select(Event.name, sa.func.sum(Order.seats)).join(Event.orders).group_by(Event.name).order_by(Event.name)
        expect(tuple(session.execute(totals).all()[2]), ("event 2", 5))
        expect(len(list(session.scalars(sa.select(Order).execution_options(yield_per=3)))), 20)

        event.name = "lost"
        session.flush()
        fail_over()
        with fails_with("40001"):
            session.commit()
        session.rollback()
        expect(event.name, "event 7")
        with session.begin_nested():
            session.delete(event.orders[0])
        session.commit()
        expect([order.seats for order in event.orders], [9])
    print("passed")


if __name__ == "__main__":
    main()
