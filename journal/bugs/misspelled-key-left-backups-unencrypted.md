# A misspelled field left backups unencrypted

**Found by** reading how the files that users write are parsed.

**How it shows.** An operator writes `backups.json` by hand, with `public-key` or `publicKey` for `public_key`. Nodes back up with no key, and report no problem.

**Cause.** The file was read like those that the product writes, whose unknown fields are ignored.

**Fix.** An unknown field there is an error, which `status` reports as the backups' problem. Files that people save may also have a byte order mark now.
A dashboard's password file used to keep that as part of the password.

**Test.** `TestSettingsAreReadAsWrittenOrRefused`.
