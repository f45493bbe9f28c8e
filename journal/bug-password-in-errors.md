# Three ways to make a client command print a URL's password

Found by an independent test of the clients, by a model: a cluster file that lists plain URLs, a user name that is not UTF-8 at level
`trace`, and a password with a quotation mark in the value of `--level`.

**Cause.** Errors were redacted only for the exact text of the arguments. reqwest removes credentials from a URL only if they are UTF-8.

**Fix.** The credentials of any URL or quoted string in an error are redacted, and so is an argument's escaped form. The library builds the
`Authorization` header itself, so that no URL with credentials reaches reqwest.

**Tests.** `no_command_prints_the_password_of_a_url` in `crates/cli/tests/client_commands/input.rs`, and
`credentials_are_sent_as_basic_authentication_of_their_bytes` in `crates/client/tests/client/identity.rs`.

**Cost.** Such an error also hides the user name.
