# An operator's command that was sent ahead could run twice

**Found by** a developer, while fixing related bugs of the door.

**How it showed.** From reading. The first router ran a query and then the command, and the door heard of neither.

**Cause.** The next router looks only at the first round after the bookmark. That is enough for commits, which wait for the door, but these commands didn't.

**Fix.** They tell the door first, as maintenance does.

**Test.** `an operator's command that was sent ahead`, in `TestSessionsMove`.
