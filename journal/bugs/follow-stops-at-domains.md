# `load --follow` stopped at two kinds of domain

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it showed.** With a primary key on a domain over an enum, the first update ended the load with 42883. With a domain's check that is `NOT VALID`, the copy of older rows got 23514.

**Cause.** An enum's `=` takes no domain. The check was added before the rows.

**Fix.** Keys are compared as their base types. Such a check is added at the cut-over, as a table's is.

**Test.** `TestDomainsAreFollowed`.
