//! The options that `bench run` and `bench sweep` share.

use std::{path::PathBuf, time::Duration};

use clap::{Args, value_parser};
use tiercert_bench::{Distribution, SessionOptions};

use crate::interrupt::register_interrupt_flag;

#[derive(Args)]
pub struct SessionArguments {
    /// Run over the machines in this TOML file. Start the same command on each, with its own --host. Host 0
    /// gets the results.
    #[arg(long, value_name = "FILE", requires = "host")]
    hosts: Option<PathBuf>,
    /// This machine's index in the hosts file.
    #[arg(long, value_name = "INDEX", requires = "hosts")]
    host: Option<usize>,
    /// The first port to use. It replaces each base_port in the hosts file [default: any free ports, or 8000
    /// with --hosts].
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Fail a run whose cluster has saved no block this long after its launch.
    #[arg(long, value_name = "SECONDS", default_value_t = 180, value_parser = value_parser!(u64).range(1..=86_400))]
    startup_timeout_s: u64,
}

impl SessionArguments {
    pub fn is_first_host(&self) -> bool {
        self.host.is_none_or(|host| host == 0)
    }

    pub fn build_options(&self, start_time_ms: Option<u64>) -> anyhow::Result<SessionOptions> {
        let distribution = (self.hosts.as_ref().zip(self.host))
            .map(|(path, host)| Distribution::read(path, host, self.base_port, start_time_ms));
        Ok(SessionOptions {
            executable: tiercert_devnet::RUNNING_EXECUTABLE.into(),
            commit: option_env!("TIERCERT_COMMIT").map(String::from),
            distribution: distribution.transpose()?,
            base_port: self.base_port,
            startup_timeout: Duration::from_secs(self.startup_timeout_s),
            is_interrupted: register_interrupt_flag()?,
        })
    }
}
