# One tenant's call used another's row type

**Found by** an independent tester of short cuts and pooling, in release 0.3.0, in two forms. A third was among that tester's leads.

**How it showed.** Tenants had a schema each, and shared a function with a variable of `invoices%ROWTYPE`. One's 5.49 was stored as 5.00, by the other's column.

**Cause.** A backend keeps to one `search_path` where that chooses a variable's type. Three things got past that:

- A function with a namesake in another schema was taken to be called under one path only.
- While the node had yet to read a new catalog, it assumed the worst of all but this.
- A function with a `search_path` of its own compiled the shared one under that.

**A first fix** closed those three, and went on predicting which paths a backend had compiled under. Two more forms then showed.
An unread catalog's "worst" left out one flag, which had failed `TestWhatOneClientLeavesToTheNext` once. And `SECURITY DEFINER` changes what `"$user"` means, so one text is several paths.

**Fix.** No path is predicted. A backend records the session for which it ran code. Where a variable's type has a namesake, it serves only that session, as on one PostgreSQL.
A function's own `search_path` exempts it only if that has no `"$user"`, and at most one of the namesakes' schemas, since a path skips those that the role can't use.
The zero value of `inert.Code` now has every trait, so none can be left out. While the catalog is unread, the lineage's query says whether any namesakes exist, and other databases keep their backends.
A session is known by its pid. Routers now give those in turn, since a random one could be that of a session which had just ended.

**Cost.** In a prototype, with 50 connections a call took 3.0 ms, against 2.7. With more connections than backends, a call may cost a new backend, about 11 ms.

**Tests.** `TestWhatOneClientLeavesToTheNext/tenants'_row_types` and `definers'_row_types`.
