# `load --follow` can become its source's synchronous standby

**Found by** an independent tester who started from public reports, in release 0.3.0.

**How it shows.** Under `synchronous_standby_names = '*'`, the follower takes the real standby's place after a restart. A cut-over then holds the source's commits for 20 s, and fails.

**Cause.** The follower reports a flushed position, and reads no stream while it shuts the source.

**Fix.** PostgreSQL counts no standby that has reported no flush. So where the setting could match, the follower reports its position only as written. That doesn't move the slot, so it ends its stream now and then,
advances the slot, and starts another. To refuse such a source would have been simpler, but the manual doesn't exclude it.

**Cost.** Such a source keeps about 5 s more WAL, and decodes again from its oldest open transaction at each renewal. If that is slow, renewals get rarer. A change of the setting takes up to a second to be noticed.

**Test.** `TestTheFollowerIsNoSynchronousStandby`, under `ANY 1 (*)`, where the source would confirm commits that no standby has.
