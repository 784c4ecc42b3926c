# With a zone down, a node's reboot closes another zone's clients (open)

**Found by** a staged case of an independent tester, in 8 of 9 tries. It was first excused as what a router that is cut off must do.

**How it showed.** Zone c was down, and zone b's nodes rebooted. After 500 ms, zone a's router closed every connection, so an idle client's next statement got `unexpected EOF`.

**Cause.** A router judged its contact by nodes alone, though zone b's routers still answered.

**A fix was undone.** Once the other zones' nodes fell quiet, a router asked their routers, and an answer counted as contact.
An independent tester then showed that after `dev cut` of a zone, its router no longer closed its clients, and a write hung for 9.5 s in place of 0.5 s. That breaks promise E10, and no test had noticed.
The likely cause is that `dev cut` [doesn't stop routers' calls](cut-lets-routers-calls-pass.md) to each other. Mend that first, and the fix can be tried again.

**Tests.** `TestClientsKeepTheirRouterThroughARebootWhileAZoneIsDown` is expected to fail. `TestACutOffZonesRouterClosesItsClients` now checks the promise.
