"""What makemigrations wrote, and two calls of shard_table."""

import uuid

from django.db import migrations, models
from django.db.migrations import migration


class Migration(migration.Migration):
    operations = [
        migrations.CreateModel(
            "Event",
            [("id", models.UUIDField(default=uuid.uuid4, primary_key=True, serialize=False)), ("name", models.CharField(max_length=50))],
        ),
        migrations.CreateModel(
            "Seat",
            [
                ("pk", models.CompositePrimaryKey("event_id", "number", blank=True, editable=False, primary_key=True, serialize=False)),
                ("number", models.IntegerField()),
                ("event", models.ForeignKey("shop.Event", models.CASCADE)),
            ],
        ),
        migrations.RunSQL("SELECT zoneproof.shard_table('shop_event', 'id')"),
        migrations.RunSQL("SELECT zoneproof.shard_table('shop_seat', 'event_id')"),
    ]
