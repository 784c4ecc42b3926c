# One tenant got another's text search configuration

**Found by** an independent tester of short cuts and pooling, in release 0.3.0.

**How it showed.** Two schemas each had a configuration `search`. After one tenant's `SET default_text_search_config`, the other's on that router stemmed words in the first one's language.

**Cause.** A router remembers how PostgreSQL spells a value. Of the session's other settings, only `DateStyle` was in the key.

**Fix.** All of PostgreSQL's own settings that the session has given are in the key. That costs one more query for each new combination.

Two leads of the same kind were real too. `SET sort_mem` outlasted `RESET work_mem`, since the router took them for two settings. And a plan that was made under `isn.weak` served the next client, since the node took that for an application's own setting. Its list of functions that change a setting lacked `isn_weak` too, and is now the routers'.

**Tests.** `TestWhatOneClientLeavesToTheNext`: `tenants'_text_search`, `a_setting's_old_name` and `a_weak_ISBN`.
