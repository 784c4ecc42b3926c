# 65,535 parameters can give 08P01 (open)

**Found by** an independent tester of limits, in release 0.4.0.

**How it shows.** A statement with the most parameters that the protocol allows gets 08P01 if it locks rows on several shards, is a batch, or reads other shards for a write. Drivers take that class for a broken connection. With 65,533 it gets 0A000.

**Cause.** The router adds parameters of its own, and their count wraps in the Bind that `execute/sourced` and `execute/limited` build.

**Not fixed.** A cure is to check the count wherever that Bind is built.

**Test.** `TestOpenBugsOfPlainSQL`, in its part "the most parameters", is expected to fail.
