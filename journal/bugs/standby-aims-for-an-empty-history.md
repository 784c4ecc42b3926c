# A starting replica could wait for a timeline that nobody had

**Found by** a developer, when `TestThreeOldDisksServeNoRouterOnceOneKnowsBetter` failed once. The cause below was found by reading. It fits that run's log, but the run was not repeated.

**How it showed.** After an election that had skipped an epoch, a replica that had just started stayed `joining` for two minutes, with no error.

**Cause.** A seat writes the new epoch's history while its PostgreSQL may be starting. It first wrote an empty one for each skipped epoch. A PostgreSQL that looked in between took an empty one for the newest timeline.
Stock PostgreSQL, started on such files, never opened: it streamed the old timeline again and again, and refused its records.

**Fix.** The epoch's own history comes first, and then the empty ones from the highest down. PostgreSQL counts up to the first missing file, so it finds all or none.

**Cost.** None.

**Test.** `TestNoEmptyHistoryIsEverTheNewestWhileAnEpochIsAnnounced`.
