//! The settings of a client.

use std::time::Duration;

/// The timeouts hold for the default genesis. A longer `block_interval_ms` or `max_delay_ms` adds to them.
#[derive(Clone, Debug)]
pub struct Options {
    /// The time for one endpoint to answer, including a wait for finality, and to send each further MiB.
    pub request_timeout: Duration,
    /// How long a request may be unanswered before it is also sent to the next endpoint. It doubles each time.
    /// A submission waits twice as long as the latest proof took, within one and two times this delay, and an eighth of it more.
    pub hedge_delay: Duration,
    /// How long a request may be unanswered before its endpoint is probed. If that stays silent for a third of this
    /// time while another one answers, the request is sent there too. Streams are probed when a block is late.
    pub probe_delay: Duration,
    /// How long a stream may deliver no byte. Validators send a heartbeat every second.
    pub heartbeat_timeout: Duration,
    /// How long after its slot a block may be missing from a stream before other endpoints are asked for it.
    pub max_stream_lag: Duration,
    /// Speaks HTTP/2 to `http` endpoints, so that thousands of concurrent waits share one connection instead of
    /// one descriptor each. It is off because proxies and HTTP/1.1 servers reject it. Turn it on for direct
    /// connections to validators under load. See `journal/client.md`.
    pub http2_prior_knowledge: bool,
    /// The source address of the connections. An overloaded validator shares its capacity among addresses.
    pub local_address: Option<std::net::IpAddr>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(10),
            hedge_delay: Duration::from_secs(2),
            probe_delay: Duration::from_millis(300),
            heartbeat_timeout: Duration::from_secs(2),
            max_stream_lag: Duration::from_secs(1),
            http2_prior_knowledge: false,
            local_address: None,
        }
    }
}
