# A web page could read the diagnostics

**Found by** an independent test of the HTTP API, by a model. After DNS rebinding, a page in Chromium read `/v1/development/diagnostics`.

**Cause.** The guard relied on `Origin` and `Sec-Fetch-Site`. A same-origin GET over plain HTTP has neither.

**Fix.** The development routes require an IP address or `localhost` as the host, which a rebound page cannot send. A test of `User-Agent` was
rejected, because a page can set that header in some browsers.

**Cost.** A script that reaches these routes by the machine's name must use its address.

**Test.** `a_web_page_cannot_reach_the_development_routes` in `crates/api/tests/server/browser.rs`.
