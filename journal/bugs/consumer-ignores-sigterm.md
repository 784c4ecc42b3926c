# The command ignored SIGTERM while its pipe was full

**Found by** an independent tester of the change stream.

**Cause.** It waited for a write that only its reader could end.

**Fix.** It gives that write 2 s, saves what the reader has taken, and exits. It writes to a pipe in pieces of whole lines that the kernel takes at once, so only a line of over 4 KiB can be cut.

**Cost.** One system call for each 4 KiB that goes to a pipe.

**Test.** `TestStreamEndsOnASignalThoughItsReaderHasStalled`.
