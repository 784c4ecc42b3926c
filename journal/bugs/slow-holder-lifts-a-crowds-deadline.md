# One slow holder lifts a crowd's deadline (open)

**Found by** an independent tester of the work on overload, in a build before release 0.4.1. Release 0.4.0 gave such a crowd no deadline at all.

**How it shows.** 500 buyers file an order under their own key, and then take one row, which each holds for 50 ms. Once, a holder takes 0.7 s. Then 91 statements wait over 10 s, and one 29 s, while the row changes hands. With no slow holder the longest takes 6.7 s. Nothing is lost.

**Cause.** [The crowd is let into PostgreSQL](deadlock-searches-hold-up-prepared-parts.md#a-failed-attempt) once its holder has waited for 0.5 s, so that a deadlock can be found. No deadline applies there.

**Not fixed.** A cure is to cancel those that a row has let in, once it moves again and they have waited 8 s.

**Test.** None yet.
