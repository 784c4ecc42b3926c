"""The drivers' test's client for Django, with its contrib apps and a sharded app."""

import os
from io import StringIO

import django
from django.conf import settings
from django.core.management import call_command
from django.db import transaction
from django.db.models import Count, F
from django.test import Client

from harness import expect, fail_over, fails_with

CONTRIB = ["admin", "auth", "contenttypes", "sessions", "messages", "sites", "redirects", "flatpages", "postgres"]
SEATS = 150  # of each of 20 events, which is more than iterator() fetches at once

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
    INSTALLED_APPS=[f"django.contrib.{app}" for app in CONTRIB] + ["shop"],
    SECRET_KEY="only for this test",
    SITE_ID=1,
    SILENCED_SYSTEM_CHECKS=[f"admin.E4{n}" for n in ("03", "08", "09", "10")],  # no page is served
)
django.setup()

from django.contrib.auth.models import Permission, User  # noqa: E402
from shop.models import Buyer, Event, Seat  # noqa: E402


def use_contrib() -> None:
    call_command("createsuperuser", username="root", email="root@example.com", interactive=False, verbosity=0)
    user = User.objects.create_user("ann", password="secret")
    user.user_permissions.add(Permission.objects.get(codename="add_seat"))
    expect(user.has_perm("shop.add_seat"), True)
    expect(Client().login(username="ann", password="secret"), True)
    user.delete()
    inspected = StringIO()
    call_command("inspectdb", "shop_seat", stdout=inspected)
    expect("sold = models.BooleanField()" in inspected.getvalue(), True)


def use_shards() -> None:
    events = Event.objects.bulk_create(Event(name=f"event {n:02}") for n in range(20))
    Seat.objects.bulk_create(Seat(event=event, number=n) for event in events for n in range(SEATS))
    expect(Seat.objects.count(), 20 * SEATS)
    expect(Event.objects.get(name="event 07"), events[7])
    expect(list(Event.objects.order_by("-name")[2:4]), [events[17], events[16]])
    expect(Seat.objects.filter(sold=True).exists(), False)
    expect(Seat.objects.select_related("event").get(event=events[3], number=5).event.name, "event 03")
    expect({e.seats for e in Event.objects.annotate(seats=Count("seat__number"))}, {SEATS})
    expect({len(e.seat_set.all()) for e in Event.objects.prefetch_related("seat_set")}, {SEATS})
    extra, created = Event.objects.update_or_create(pk=Event().pk, defaults={"name": "extra"})
    Seat.objects.create(event=extra, number=1)
    expect((created, extra.delete()[0]), (True, 2))
    buyers = [Buyer.objects.create(name="first"), *Buyer.objects.bulk_create(Buyer(name=str(n)) for n in range(9))]
    expect([Buyer.objects.get(pk=buyer.pk).name for buyer in buyers], [buyer.name for buyer in buyers])
    with transaction.atomic():
        expect(sum(1 for _ in Seat.objects.iterator()), 20 * SEATS)


def sell(event: Event) -> None:
    seat = Seat.objects.select_for_update(skip_locked=True).filter(event=event, sold=False).first()
    seat.sold = True
    seat.save()


def main() -> None:
    call_command("migrate", verbosity=0)
    call_command("makemigrations", check_changes=True, dry_run=True, verbosity=0)
    use_contrib()
    use_shards()

    seats = Seat.objects.iterator()
    event = next(seats).event
    with fails_with("40001"), transaction.atomic():
        sell(event)
        fail_over()
    with transaction.atomic():
        sell(event)
    expect(1 + sum(1 for _ in seats), 20 * SEATS)
    expect(Seat.objects.filter(sold=True).update(number=F("number") + SEATS), 1)
    print("passed")


if __name__ == "__main__":
    main()
