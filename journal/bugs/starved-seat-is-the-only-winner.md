# Writes wait long if only a starved seat can win (open)

**Found by** an independent tester of the starved primary's handover, before release 0.4.1.

**How it shows.** A starved primary hands over, and its successor dies at once, so that only the starved seat can win. Writes stopped for 4 to 25 s, and one promotion timed out. None of 61,000 confirmed writes was lost.

**Cause.** Probably that its PostgreSQL must start again and replay, with little CPU, [after the old run's processes have exited](../decisions/starved-primaries.md). It was not traced, or compared with 0.4.0.

**Not fixed.**

**Test.** None yet.
