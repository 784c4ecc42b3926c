# PostgreSQL's views listed the cluster's own objects

**Found by** Django's tests of server-side cursors, and by an independent check of the manual.

**How it showed.** `pg_cursors` had one or two portals in a session with no cursor. `information_schema.tables` listed five relations of the schema `zoneproof`, and `pg_tables` 42, so a tool that empties every table found them.

**Cause.** The router rewrote a statement's use of two catalogs and four views, and no others.

**Fix.** Each shard's views leave those objects out, so it also holds in functions and users' views. A migration finds every view of `information_schema` that names a schema, and those of `pg_catalog` that list users' objects.

**Why not all in one place.** The catalogs are tables, which no shard can filter. And the `dump` of release 0.3.1 looks in `pg_views` for one of ours: after a rollback it would have left out global indexes in silence. So the router keeps `pg_views`, `pg_namespace` and `pg_constraint`.

**Test.** `listings`, in `TestWrittenStatements`, searches each of those views for the cluster's names.
