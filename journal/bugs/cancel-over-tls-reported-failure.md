# A cancel over TLS reported failure

**Found by** an independent tester, with libpq 18. The drivers' tests have libpq 16, which sends its cancel requests in plain text.

**How it showed.** The statement was canceled, but `PQcancelBlocking` failed with "unexpected eof while reading", at routers and at doors.

**Cause.** Both closed the socket without ending TLS. Each had its own copy of the handshake.

**Fix.** Both now use the package `handshake`, whose `CloseWrite` ends TLS and then the socket. Go's TLS sets an expired write deadline as it ends, which would have cut off what a door had yet to write. So a door's outbox ignores that.

**Test.** `testCancelEndsTLS`. Go's own client takes a socket's end for that of TLS, so the test makes it as strict as OpenSSL.
