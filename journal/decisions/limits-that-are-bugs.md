# Limits that are bugs

**Problem.** A review of release 0.3.0 counted as a bug each documented limit that can lose data or give a wrong answer. Release 0.3.1 fixed some, and gave others a test that is expected to fail. Those have their entries in [bugs/](../bugs).

These are the rest. They stay open, and have no such test. No fix was tried, for want of time, unless a row says so.

| It takes | Then | More |
|---|---|---|
| A vouch that loses writes | Some sequences repeat values, and a reference table's lost cascade is never found | [Sequences](../bugs/vouch-sets-sequences-back.md), [reference tables](../bugs/vouch-splits-reference-table.md) |

The fixes of 0.3.1 also leave narrower gaps that have no test. [Which pages a seat keeps](pages.md) and [whose rights code runs with](whose-rights.md) describe them.
