"""Changes tables that are already sharded."""

from django.db import migrations, models
from django.db.migrations import migration


class Migration(migration.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [
        migrations.AddField("seat", "sold", models.BooleanField(default=False)),
        migrations.AlterField("event", "name", models.CharField(db_index=True, max_length=100)),
    ]
