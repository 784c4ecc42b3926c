# With a zone down, a node's reboot closed another zone's clients

**Found by** a staged case of an independent tester, in 8 of 9 tries. It was first excused as what a router that is cut off must do.

**How it showed.** Zone c was down, and zone b's nodes rebooted. After 500 ms, zone a's router closed every connection, so an idle client's next statement got `unexpected EOF`.

**Cause.** A router judged its contact by nodes alone, though zone b's routers still answered.

**Fix.** Once the other zones' nodes fall quiet, it asks their routers ten times a second, and an answer counts as contact. Requests then wait for a primary, as in any failover.
An answer doesn't count if the router has no link to a node of its own zone, or if such a node shows that a primary which the router can't reach is alive.

**What stays.** If that zone's routers reboot too, nothing tells this from a cut, and the router closes as promised. It is also unready meanwhile, so a front door still takes its clients elsewhere.

**Cost.** Up to 80 connections a second to other routers while that lasts. A request that such a router holds may wait its 10 s for 40001 or 08007, where it used to fail after 0.5 s.

**Tests.** `TestClientsKeepTheirRouterThroughARebootWhileAZoneIsDown` and `TestAnotherZonesRouterKeepsContactWhileItsNodesAreDown`.
