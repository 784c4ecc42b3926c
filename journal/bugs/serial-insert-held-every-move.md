# An open insert with a serial held up every move from its shard

**Found by** the full test run, before any release had it.

**How it showed.** `TestAStepHidesNoRows/beside_another_table's_writer` waited a minute for a move of another key.

**Cause.** The [fourth fix of `lastval`](lastval-gives-a-value-never-drawn.md) gave such inserts a new flag. A node takes a request for tame only if it knows all its flags, so these could now have written any key, and cost their backend a reset.

**Fix.** The flags of a plain write are listed once, for that judgement and for warming a new primary. It costs nothing.

**Test.** That one. It failed three times in a row, and passed on the commit before the flag.
