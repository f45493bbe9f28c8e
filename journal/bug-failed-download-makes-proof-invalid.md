# `verify --endpoint` called a valid proof invalid if a download failed

**Found by** an independent test, by a model, from reading.

**Cause.** Every error after the parsing of the file became `"valid": false` and "invalid proof".

**Fix.** A failed download of handovers or keys prints `"valid": null` and "cannot verify the proof". The exit status stays 1.
A second test, on real processes, showed that keys which an offline `verify` lacks still made a proof invalid. They now give no verdict either, unless the header contradicts its hash.

**Test.** `verify_gives_no_verdict_without_the_handovers`.
