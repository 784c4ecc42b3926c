# Every statement fails once a setting names a dropped object (open)

**Found by** an independent tester of the door, in release 0.3.0. It takes no door.

**How it showed.** The configuration in a session's `default_text_search_config` was dropped. Even `SELECT 1` then got 22023, until a `RESET`. Stock PostgreSQL answers it.

**Cause.** From reading: PostgreSQL checks a value only as it is set, and a node sets a session's values again on each backend that it lends.

**Not fixed.** PostgreSQL's source takes such a name unchecked only outside any transaction, where no client's statement runs, so a backend can't be given it. To leave the setting out would make searches use another configuration, where PostgreSQL gives an error.
A configuration of ours that fails when it is used was considered, and not built. `current_setting` and `get_current_ts_config` would then name ours, which puts a wrong answer in the place of an error.

**Test.** `TestASessionOutlivesTheObjectThatItsSettingNames`, which is expected to fail.
