"""Creates the orders, sharded by their event."""

import sqlalchemy as sa
from alembic import op

revision = "orders"
down_revision: str | None = None


def upgrade() -> None:
    op.create_table("sa_events", sa.Column("id", sa.BigInteger, primary_key=True, autoincrement=False), sa.Column("name", sa.String, nullable=False))
    op.execute("SELECT zoneproof.shard_table('sa_events', 'id')")
    op.create_table(
        "sa_orders",
        sa.Column("event_id", sa.BigInteger, primary_key=True),
        sa.Column("id", sa.Integer, primary_key=True, autoincrement=True),
    )
    op.execute("SELECT zoneproof.shard_table('sa_orders', 'event_id')")
    op.create_foreign_key(None, "sa_orders", "sa_events", ["event_id"], ["id"])
