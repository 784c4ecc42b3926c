# A cursor that code declares `WITH HOLD` vanishes at the commit (partly open)

**How it showed.** A tester of clients suspected it. A function ran `DECLARE ... WITH HOLD`, and a `FETCH` after the commit got 34000.

**Cause.** The router keeps the held cursors that a client declares. One that code declares is in a backend, which is reset when the transaction ends.

**Fix.** It is refused. The planner sees a static `DECLARE`. After dynamic SQL, the router asks the backend for held cursors, along with its settings and locks. A function with `zoneproof.keeps_to_shard` gets no such question, so its text is searched.

The first test showed that the planner took `DECLARE` in an SQL function for the start of PL/pgSQL's declarations, and so skipped the statements after it. It now reads them.

**Cost.** The refusal also covers a held cursor that would have been closed before the commit.

**Open.** A function with `zoneproof.keeps_to_shard` that builds the words from pieces, or takes them as an argument, still loses its cursor, and the `FETCH` gets 34000. To ask its backend would cost each call a round trip, which has not been tried.

**Test.** `TestWhatCodeMayDoAndSee/held_cursors`. `TestWhatCodeMayDoAndSee/a_hold_from_pieces` is expected to fail.
