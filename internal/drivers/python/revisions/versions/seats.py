"""Gives each order a number of seats."""

import sqlalchemy as sa
from alembic import op

revision = "seats"
down_revision = "orders"


def upgrade() -> None:
    op.add_column("sa_orders", sa.Column("seats", sa.Integer))
    op.execute("UPDATE sa_orders SET seats = 1")
    op.alter_column("sa_orders", "seats", nullable=False)
    op.create_index("ix_sa_orders_seats", "sa_orders", ["seats"])
