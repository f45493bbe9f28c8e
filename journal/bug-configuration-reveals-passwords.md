# `config.toml` and its errors revealed the passwords of URLs

**Found by** an independent test, by a model, without a script. A validator's `config.toml` had mode 0644, and the error for `archives` as a string printed the URL's path.

**Cause.** Only a follower's file had mode 0600. The TOML parser quotes the whole line in every error, and serde quotes an unexpected value or key. The redaction of messages recognized only some spellings of a URL.

**Fix.** Every new `config.toml` has mode 0600. An error in any TOML file gives the line, the column and the key, and no line's text, because a glob can pass the configuration as a roster. A quoted value or key with `/`, `@` or `?` is replaced.

**Test.** `only_its_owner_reads_a_configuration_and_no_error_quotes_its_urls`.

**Cost.** An error no longer shows the line. An existing file keeps its mode, since the unit mounts it read-only.
