# A merge rounded `seg` values

**Found by** an independent tester of clients. Release 0.3.0 has it.

**How it showed.** Across shards, `count(DISTINCT s)` counted `1.000001` and `1.000002` as one value. Sorting, grouping and joining rounded them too.
The same steps regrouped the `tsquery` `a & (b & c)`, and dropped the declaration of an `xml` value. A batch stored such changed values, as did a write that read a `seg` from another shard.

**Cause.** Values went from one step to the next as their output, which stands for another value.

**Fix.** `zoneproof.exact_text` now gives a text that reads back exactly, also inside arrays, rows, domains and ranges. A step passes that on for each column that holds one of the three types.
Earlier releases have a function of that name, so a query that meets their nodes answers as it did.

**Cost.** About 0.1 ms for each such value. A `seg` that no text gives, such as `seg_union('1.3(+-)0.1', '<5')`, fails the statement. Merging rows that hold one of these types is refused while `array_nulls` is off.

**Test.** `TestWrittenStatements/values_that_print_alike`.
