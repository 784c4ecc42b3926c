# A function's own encoding hid its keys

**Who found it.** A reviewer of release 0.3.0's answers.

**How it showed.** A function with `SET client_encoding = LATIN1` committed a duplicate and an orphan, if the key was not ASCII.

**Cause.** An obligation is a notice, which PostgreSQL converts to the encoding of the moment. The router read it as UTF-8, and checked another key.

**Fix.** `zoneproof.oblige` sets the encoding for itself. Sending hex would have changed what nodes of 0.3.0 read. Every other notice that a node or a router parses has only numbers, hex or fixed words.

**Cost.** One change of a setting for each key, which was not measured.

**Test.** `encodings`, in `TestSpanningConstraints`.
