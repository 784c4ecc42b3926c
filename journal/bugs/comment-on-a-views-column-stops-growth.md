# A comment on a view's column stops a join

**Found by** an independent tester of dumps and growth, in release 0.4.0.

**How it shows.** The join fails with `unsupported object type "view column"`, and names no object. So it does for a column of a materialized view or a composite type. The new shard is listed by then. Remove the comment, and repeat the command.

**Cause.** `script_of_places` sends each comment's address from `pg_identify_object_as_address`. `replace_comments` reads it with `pg_get_object_address`, which takes only a table's columns.

**Fix.** That function finds any relation's column if it is called a table's, so `replace_comments` calls it that.

**Test.** `TestALoneShardsDefinitionsOutlastItsGrowth`, in its part "comments on columns of what is no table".
