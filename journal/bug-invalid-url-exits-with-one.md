# An invalid URL made systemd restart the node without end

**Found by** an independent test, by a model, with the script `invalid-url-exits-with-one`. The node exited with 1 instead of 2.

**Cause.** The client library's error did not count as bad input.

**Fix.** It does, for every command.

**Test.** `invalid_url_in_the_configuration_is_bad_input`.
