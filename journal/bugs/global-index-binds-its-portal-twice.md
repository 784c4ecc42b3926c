# `global_index` got 42P03 through a named portal

**Found by** the full test suite, before any release had it.

**Cause.** The fix that makes shards number their indexes alike runs the call's first step twice in one transaction. The second run bound a portal that was still open.

**Fix.** The first run closes it.

**Test.** `TestWrittenStatements/lookups`.
