# Sessions couldn't leave a router whose clock was an hour behind

**Found by** a developer, while fixing related bugs of the door.

**How it showed.** In a unit test only. The tickets of such a router had expired for all the others, so its sessions were closed when they should have moved. A router that was an hour ahead likewise took none over.

**Cause.** A ticket's end was set by one wall clock and judged by another.

**Fix.** Routers date and judge tickets by the median of the first nine routers' clocks (`router/commontime`). A router that has a door asks for those once a minute, and counts on by its monotonic clock.
A silent router counts as agreeing, so only a majority can move that time. If it jumps, tickets are renewed at once. Their format and their life are the same.

A router of release 0.3.0 tells its time, but goes by its own.

**Tests.** `TestOnlyAMajorityMovesTheClock`, `TestTheClockFollowsSoonButOnlyWhileItIsRead` and `TestTicketsGoByTheRoutersCommonTime`. They replace a test that gave two offices different times, which routers no longer do. No test runs a whole router under a wrong clock.
An independent reviewer found the first too weak, since it caught 4 of 12 deliberate breaks and used no ticket, and added cases and the other two, which catch all 12 and four in the dating of tickets.
