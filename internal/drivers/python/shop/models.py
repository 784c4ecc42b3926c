"""Events and their seats, which share a shard, and buyers."""

import uuid

from django.db import models


class Event(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    name = models.CharField(max_length=100, db_index=True)
    objects = models.Manager()


class Seat(models.Model):
    pk = models.CompositePrimaryKey("event_id", "number")
    event = models.ForeignKey(Event, models.CASCADE)
    number = models.IntegerField()
    sold = models.BooleanField(default=False)
    objects = models.Manager()


class Buyer(models.Model):
    """Sharded by the id that Django gives any model."""

    name = models.TextField()
    objects = models.Manager()
