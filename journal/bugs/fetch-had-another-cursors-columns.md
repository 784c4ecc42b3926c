# A FETCH was described with another client's columns

**Found by** an independent tester of clients, in release 0.4.0.

**How it showed.** Two clients each called a cursor `c`. The second one's driver described its `FETCH`, got the first one's columns, and read a price of 2.5 as the integer 4612811918334230528.

**Cause.** The node answered from the pooled backend's prepared statement of that text. PostgreSQL fixes a statement's columns when it parses it, and looks again only if the statement takes a snapshot.

**Fix.** The node parses afresh to describe any statement that takes none (`isCacheable`). Of the others whose columns depend on a session, the router itself describes `EXECUTE`,
`SHOW` takes no snapshot either, and `CALL` and `EXPLAIN` are cached by settings and catalog, and checked again by PostgreSQL. A portal is always described by its cursor.

**Cost.** One parse for each description of a `FETCH`.

**Test.** `TestAFetchIsDescribedByItsOwnCursor`.
