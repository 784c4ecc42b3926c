# Installing `intarray` changed an older view's operators

**Found by** a tester, as a lead that a developer repeated.

**How it showed.** A view with `@>` on arrays of integers had to be merged. Once `intarray` was installed, it failed with "operator is not unique" or "array must not contain nulls".

**Cause.** The router writes such a view's query out, under the session's `search_path`. It named the schema of an operator only if the catalog listed another of that name, and the catalog has no extension's.

**Fix.** It always names the schema of `@>`, `<@` and `&&`. No other operator of the extensions takes operands that one of PostgreSQL's does.
At first it missed the operator of `@> ANY (SELECT ...)`, as an independent tester of the fix found.

**Cost.** None.

**Test.** `testOverloadingExtensions` in `internal/router/differential`.
