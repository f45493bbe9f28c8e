# A leaver answered a query with "query a follower"

**Found by** an independent test of changes, by a model. A leaver is a follower.

**Cause.** The default of `serve_queries` follows `vote_key` in `config.toml`, and the message blamed the role.

**Fix.** It names the setting and its default. The default stays, since a joiner would otherwise keep serving queries as a validator.

**Test.** `node_with_keys_refuses_queries_and_names_the_setting`.
