"""The drivers' test's client for asyncpg, with its own pool and under SQLAlchemy."""

import asyncio

import asyncpg
import sqlalchemy as sa
from sqlalchemy.ext.asyncio import AsyncEngine, create_async_engine

from harness import expect, fail_over, fails_with

EVENTS = [f"event {n}" for n in range(20)]
SELL = "UPDATE asyncpg_seats SET sold = sold + 1 WHERE event = $1"
seats = sa.table("asyncpg_seats", sa.column("event", sa.Text), sa.column("sold", sa.Integer))


async def sell_all(engine: AsyncEngine) -> None:
    """Preparing and executing are separate transactions here, so they reach different backends."""

    async def sell(event: str) -> None:
        async with engine.connect() as db:
            for _ in range(5):
                await db.execute(seats.update().where(seats.c.event == event).values(sold=seats.c.sold + 1))

    await asyncio.gather(*map(sell, EVENTS))


async def main() -> None:
    engine = create_async_engine("postgresql+asyncpg://", isolation_level="AUTOCOMMIT")
    pool = await asyncpg.create_pool()
    await pool.execute("""
        CREATE TYPE asyncpg_place AS (block text, number int);
        CREATE TABLE asyncpg_seats (event text PRIMARY KEY, sold int DEFAULT 0, places asyncpg_place[]);
        SELECT zoneproof.shard_table('asyncpg_seats', 'event')""")
    await pool.copy_records_to_table("asyncpg_seats", records=[(event, 0, [("A", 1)]) for event in EVENTS])
    await pool.executemany(SELL, [(event,) for event in EVENTS])
    await sell_all(engine)
    for event in EVENTS:
        places = await pool.fetchval("SELECT places FROM asyncpg_seats WHERE event = $1", event)
        expect([tuple(place) for place in places], [("A", 1)])

    async with pool.acquire() as db:
        async with db.transaction():
            expect([row["sold"] async for row in db.cursor("SELECT sold FROM asyncpg_seats", prefetch=3)], [6] * 20)
        with fails_with("40001"):
            async with db.transaction():
                await db.execute(SELL, EVENTS[0])
                fail_over()
    await sell_all(engine)
    expect(await pool.fetchval("SELECT sum(sold) FROM asyncpg_seats"), 220)
    await pool.close()
    await engine.dispose()
    print("passed")


if __name__ == "__main__":
    asyncio.run(main())
