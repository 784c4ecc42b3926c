# A dump with other owners could not be loaded to its end

**Found by** an independent reviewer of the fixes to `load`.

| How it showed | Cause | Fix |
|---|---|---|
| With a table of `pg_database_owner`, the load got 0A000 before any grant | The dump granted the loader each owner's role, and that one can have no member | The dump leaves it out |
| A load that was killed after its last `REVOKE` got 42501 at each rerun | It looked up each `COPY`'s table by `to_regclass`, in a schema that it could no longer use | It reads `pg_class` |

**Cost.** None. An earlier dump needs that role taken out of its `GRANT` and `REVOKE` lines.

**Test.** `TestATenantsCodeGainsNothingByALoad`.
