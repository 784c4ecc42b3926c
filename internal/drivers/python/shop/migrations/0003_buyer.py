"""Adds a table whose key is an identity column."""

from django.db import migrations, models
from django.db.migrations import migration


class Migration(migration.Migration):
    dependencies = [("shop", "0002_sold")]
    operations = [
        migrations.CreateModel(
            "Buyer",
            [("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")), ("name", models.TextField())],
        ),
        migrations.RunSQL("SELECT zoneproof.shard_table('shop_buyer', 'id')"),
    ]
