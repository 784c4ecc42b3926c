# A load drops the database's settings without a word

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** The source has `ALTER DATABASE ... SET TimeZone`. After the cut-over the same client stores and reads times hours off.

**Cause.** A load skips every `ALTER DATABASE`.

**Fix.** A cluster can't hold such defaults, since routers assume them. So a load stops before it makes anything, and names each that differs, until it gets `--accept-settings`. That covers a dump's `ALTER DATABASE` and `ALTER ROLE`.
`--follow` also reads those of the server's configuration that change what a statement means, and looks again for new ones before a cut-over. Settings that only tune a server or its log are passed over.

**Cost.** Most sources with a time zone or a locale need the flag. A dump made without `--create` names no setting.

**Test.** `TestALoadNamesTheSettingsThatItLeavesBehind`.
