# A comment on a view's column stops a join (open)

**Found by** an independent tester of dumps and growth, in release 0.4.0.

**How it shows.** The join fails with `unsupported object type "view column"`, and names no object. So it does for a column of a materialized view or a composite type. The new shard is listed by then. Remove the comment, and repeat the command.

**Cause.** `script_of_places` sends each comment's address from `pg_identify_object_as_address`. `replace_comments` reads it with `pg_get_object_address`, which takes only a table's columns.

**Not fixed.** A cure is to send a column as its relation's address and its name.

**Test.** `TestALoneShardsDefinitionsOutlastItsGrowth`, in its part "a comment on a view's column", is expected to fail.
