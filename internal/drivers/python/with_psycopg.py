"""The drivers' test's client for psycopg."""

import uuid
from decimal import Decimal

import psycopg
from psycopg.rows import TupleRow
from psycopg.types.enum import EnumInfo, register_enum

from harness import expect, fail_over, fails_with

EVENTS = [uuid.UUID(int=n) for n in range(20)]
SELL = "UPDATE psycopg_seats SET sold = sold + 1 WHERE event = %s"


def load(db: psycopg.Connection[TupleRow]) -> None:
    db.execute("CREATE TYPE psycopg_tier AS ENUM ('stalls', 'circle')")
    db.execute("CREATE TABLE psycopg_seats (event uuid PRIMARY KEY, sold int DEFAULT 0, price numeric, tiers psycopg_tier[])")
    db.execute("SELECT zoneproof.shard_table('psycopg_seats', 'event')")
    with db.cursor().copy("COPY psycopg_seats (event, price, tiers) FROM STDIN") as copy:
        for event in EVENTS:
            copy.write_row((event, Decimal("9.50"), "{circle}"))
    db.cursor().executemany(SELL, [(event,) for event in EVENTS])
    db.commit()


def read(db: psycopg.Connection[TupleRow]) -> None:
    tier = EnumInfo.fetch(db, "psycopg_tier")
    assert tier is not None
    register_enum(tier, db)
    for event in EVENTS:
        row = db.execute("SELECT price, tiers FROM psycopg_seats WHERE event = %b", [event], binary=True).fetchone()
        assert row is not None
        expect((row[0], row[1][0].name), (Decimal("9.50"), "circle"))
        expect(db.execute(f"SELECT sold FROM psycopg_seats WHERE event = '{str(event).upper()}'").fetchall(), [(1,)])
    with db.cursor("all seats") as cursor:
        cursor.itersize = 3
        expect(sorted(event for (event,) in cursor.execute("SELECT event FROM psycopg_seats")), EVENTS)
    db.commit()


def overflow_cache(db: psycopg.Connection[TupleRow], other: psycopg.Connection[TupleRow]) -> None:
    """Both clients give their statements the same names, and only one releases them."""
    db.prepared_max = 2
    for round_number in range(3):
        for n in range(5):
            expect(db.execute(f"SELECT {n}", prepare=True).fetchone(), (n,))
            expect(other.execute(f"SELECT -{n}", prepare=True).fetchone(), (-n,))
        db.rollback()  # psycopg sends DEALLOCATE ALL
        db.execute(f"PREPARE own AS SELECT {round_number}")
        db.execute("DEALLOCATE own")
    db.commit()


def main() -> None:
    with psycopg.connect() as db, psycopg.connect(autocommit=True) as other:
        load(db)
        read(db)
        overflow_cache(db, other)

        held = other.cursor("held", withhold=True, binary=True)
        expect(len(held.execute("SELECT event FROM psycopg_seats WHERE sold = %s", [1]).fetchmany(5)), 5)
        db.execute(SELL, [EVENTS[0]])
        fail_over()
        with fails_with("40001"):
            db.commit()
        with db.pipeline(), db.transaction():
            for event in EVENTS:
                db.execute(SELL, [event])
        expect(len({event for (event,) in held} & set(EVENTS)), 15)
        held.close()
        expect(other.execute("SELECT sum(sold) FROM psycopg_seats").fetchone(), (40,))
    print("passed")


if __name__ == "__main__":
    main()
