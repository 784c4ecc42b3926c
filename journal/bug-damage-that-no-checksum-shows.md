# Open: damage that no checksum shows

PostgreSQL takes a page of zeros for unused, believes a file's length, and keeps no checksum of `pg_xact`. A seat with such damage gives too few rows, or the wrong ones, and counts as well. Copies and rewinds pass it on.

**What is mended.** A seat that copies compares each blank page that comes before a written one with its own data. If it has rows there, and the leader's WAL shows no change or truncation since, it keeps its page,
and the leader yields. `TestCopyTakesAZeroedPageFromTheSeatsOwnData` shows that.

**What is not.** The same was considered for the end of a file. But a seat that [an earlier release left different](bug-seats-that-already-differ.md) can have too many pages there, and would then spread them.
Two disks can't say which of them is right. And a query that meets the damage first has nothing to compare with. That needs a regular comparison of all three seats at one LSN, which is not built.

`TestDamageThatNoChecksumShowsIsFound` is expected to fail.
