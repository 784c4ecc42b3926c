# A replacement machine ran the old release

**Found by** an independent tester of the operator's tools. It takes no fault.

**How it showed.** After an upgrade by an image, an operator retired a zone's only machine, and then added another. Its seats ran the installed package of 0.3.0 and could lead, while `upgrade --status` said that all ran the new release.

**Cause.** A new machine took its image only from one of its zone that was not retiring.

**Fix.** With no such machine, it takes a retiring one's, or else another zone's.

**Test.** `TestAnAddedMachineTakesTheFleetsImage`.
