# A refused move called an applied write failed

**Found by** independent testers of the door and of the core, in release 0.3.0.

**How it showed.** A write committed as its router froze. The next router had no room for the session's statements, and the client got its 54000. Also, a router whose clock was two hours ahead ended the idle sessions that came to it with 28000, though a third would have taken them.

**Cause.** Only two codes sent a session back to the door. Any other error of a takeover went to the client, before anyone had looked for the commit.

**Fix.** Every such error is a refusal. The door tries the other routers. Once all have said that they would refuse again, it closes the session with 57P03, or 08007 during a statement. A round that is repeated for its answer likewise turns any error into 08007, even a timeout or a termination.

**Cost.** A session whose password has changed gets 57P03 in place of 28000. A router of release 0.3.0 still passes its refusal on.

**Test.** `tickets`, in `TestSessionsMove`.
