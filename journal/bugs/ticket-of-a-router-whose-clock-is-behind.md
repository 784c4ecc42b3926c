# Sessions can't leave a router whose clock is an hour behind (open)

**Found by** a developer, while fixing related bugs of the door.

**How it showed.** In a unit test only. The tickets of such a router have expired for all the others, so its sessions are closed when they should move. They get 57P03 or 08007, so no outcome is false.

**Cause.** A ticket's end is set by one wall clock and judged by another.

**Not fixed.** No fix was tried. A door's word for a ticket's age can't be trusted, and a longer life would weaken what a stolen key is promised not to do. The door could have each linked router countersign its tickets, after asking the issuer.

**Test.** `TestATicketOfARouterWhoseClockIsBehindIsGoodElsewhere`, which is expected to fail.
