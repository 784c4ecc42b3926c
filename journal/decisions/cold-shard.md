# The speed of a shard that is larger than its memory

## WAL

Nearly all of such a shard's WAL is images of pages. With 3,000 MB of data and 768 MB for each seat, a write logged 22.7 kB with no compression, 15.9 with LZ4 and 8.7 with Zstandard, which is now the default.
A restart's time goes by the pages that it replays, so a host halves `max_wal_size`.
