# A move gave a tenant's code more than its own rights

**Found by** an independent tester of upgrades and access. Reading the code for the fix found the last three.

| How it showed | Cause | Fix |
|---|---|---|
| A check read all rows through another owner's view | A step lifted forced row security from every table at once | Only from the owner whose statement runs |
| A function in statistics committed a row to one copy of a reference table, past its foreign key | The move's index was built with triggers muted, and only clients' builds were read-only | The node's builds are too |
| A check could call the runner of any other owner, and the superuser's if there was a global index | Anybody may execute a new function | Only its own role may |
| The deletes after a vouch let code write unseen | They didn't count their writes | They do, as a step does |
| Code could add DDL of its own to a join's statement | The permit matched the start of a text, and had no semicolon | It has one |

**Cost.** Two updates of `pg_class` for each forced table whenever a step goes on to another owner's.

**Test.** `TestTablesOfSeveralOwners` has the first three. The last two were not staged.
