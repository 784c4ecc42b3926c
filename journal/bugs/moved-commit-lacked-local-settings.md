# A moved commit's round was answered without its `SET LOCAL`

**Found by** an independent tester of the door, in release 0.3.0.

**How it showed.** A block sent its last statement with its `COMMIT`, and its router froze. `SHOW` then gave the session's value, and a statement was described by another schema's table.

**Cause.** The next router ran the round again for the router's own answers. No bookmark has local settings, and only lasting ones ruled that out.

**Fix.** Any setting that differs from the transaction's start rules it out. The first router then leaves its answer with the door before it commits.

**Cost.** Behind a door, a block with `SET LOCAL` that writes takes one more round trip to the door, and commits in a request of its own.

**Test.** `a commit under a local setting`, in `TestSessionsMove`.
