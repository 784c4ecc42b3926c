# One tenant's call used another's row type

**Found by** an independent tester of short cuts and pooling, in release 0.3.0, in two forms. A third was among that tester's leads.

**How it showed.** Tenants had a schema each, and shared a function with a variable of `invoices%ROWTYPE`. One's 5.49 was stored as 5.00, by the other's column.

**Cause.** A backend keeps to one `search_path` where that chooses a variable's type. Three things got past that:

- A function with a namesake in another schema was taken to be called under one path only.
- While the node had yet to read a new catalog, it assumed the worst of all but this.
- A function with a `search_path` of its own compiled the shared one under that.

**Fix.** The first exception is gone, and an unread catalog counts as having such a function. If some function may choose such a path itself, a backend serves one transaction that may run code. Quoted names, collations and names that hide PostgreSQL's own types now count too.

**Cost.** Tenants that each have their own copy of such a function no longer share backends. In the third form each such transaction costs a new backend.

**Test.** `TestWhatOneClientLeavesToTheNext/tenants'_row_types`.
