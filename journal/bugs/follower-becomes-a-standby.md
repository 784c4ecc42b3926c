# `load --follow` can become its source's synchronous standby (open)

**Found by** an independent tester who started from public reports, in release 0.3.0.

**How it shows.** Under `synchronous_standby_names = '*'`, the follower takes the real standby's place after a restart. A cut-over then holds the source's commits for 20 s, and fails.

**Cause.** The follower reports a flushed position, and reads no stream while it shuts the source.

**Left to try.** Refuse a source whose setting matches the follower's name, at each attempt. The test covers only that refusal.

**Test.** `TestASourceThatWouldTakeTheFollowerForAStandbyIsRefused` is expected to fail.
