# `load --follow` computes stored generated columns anew (open)

**Found by** an independent tester who started from public reports, in release 0.3.0.

**How it shows.** If a generated column's function was ever replaced, old rows get other values. The cut-over still says that both sides have the same rows.

**Cause.** Both the copy and the comparison leave such columns out.

**Left to try.** Compare every stored column, and carry the stored value.

**Test.** `TestBothSidesAnswerAlikeAfterACutOver/follow-computes-stored-columns-anew` is expected to fail.
