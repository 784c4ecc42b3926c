# A failing winner took the blank end of a segment for damage

**How it showed.** A winner kept failing to lead, and its peers' logs ended with a switch of segments. It offered its WAL, and 7 ms later counted as empty, before either peer had written that WAL. Its own was sound.
That costs a copy. If a peer's disk was old as well, it could cost acknowledged writes.

**Cause.** It checks [the WAL that only it has](../decisions/promotions.md) from the page in which the longer of its peers' logs ends. After a switch that page is blank, and no scan can begin there.

**Fix.** A scan from the start of that segment must fail too. So it gives its data up only where it did before.

**Test.** `TestAWinnerThatCannotBePromotedGivesItsWALPastASwitchOfSegments`.
