# `load --follow` left every materialized view empty

**Found by** an independent tester of the operator's tools, in release 0.4.0.

**How it showed.** The cut-over said that the move was complete. Each read of a materialized view then got 55000, and so did `REFRESH ... CONCURRENTLY`.

**Cause.** The schema comes from `pg_dump --schema-only`, which writes `WITH NO DATA`, and such a view's rows are not in the WAL.

**Fix** (`follow/views.go`). Just before its pause, the cut-over refreshes each view that the source has filled, after those that it reads, under the source's time zone and its like. A failure stops the cut-over while the source still takes writes.

The cluster's owner has every object by then, and row security is not yet forced. So a view could get rows that it can't get on the source. It is left empty if it, or a view or a `SECURITY DEFINER` routine that it
depends on, belongs to a role that lacks some table's rights, or if forced row security may bind it. `--check` names those, and the cut-over ends by naming them in place of "The move is complete."

**Cost.** A cut-over takes as long as the refreshes, though writes stop no longer. A view lacks the changes of the last moments. What a routine's body reads is known only if PostgreSQL records it, as for `pg_dump`.

**Test.** `TestACutOverFillsViewsButWithNoHiddenRow`.

## The first fix filled some views wrongly

**Found by** an independent tester of that fix. A view got rows that forced row security hides, if it read through a superuser's view with `security_invoker`, a function under such a view, or `query_to_xml`.
The search had taken each view's owner for the role that acts beneath it. The materialized view's own owner now counts all along the way, and so do the built-ins that run a query.
Another view was filled without a custom setting that it reads. Those that a definition names are now set, and so is `lc_monetary`. A third stopped each cut-over, since it read another view through a function's quoted body, which records no dependency.
A view that meets an empty one now waits while others get filled. `TestACutOverFillsAViewOnlyAsItsOwnerWould` shows all three.
