//! Clusters of validator processes on this machine, for the `devnet` command, the harness and tests.
//!
//! The API is blocking, and needs Linux. The steps, in order:
//!
//! 1. [`check_resources`] refuses a cluster that the machine cannot hold.
//! 2. [`PortRange::reserve`] yields the ports for [`ClusterSpec::new_local`].
//! 3. [`prepare`] writes the genesis and each local validator's keys, configuration and first vote log.
//! 4. [`Cluster::start`] spawns the processes, and [`Cluster::wait_until_saving`] waits for a saved block.

mod application;
mod cluster;
mod directory;
mod error;
mod ports;
mod prepare;
mod probe;
mod process;
mod resources;
mod spec;

pub use application::ApplicationSpec;
pub use cluster::{Cluster, Manifest, ManifestEntry};
pub use directory::DevnetDirectory;
pub use error::{Error, Exit, Result};
pub use ports::PortRange;
pub use prepare::{Layout, LocalNode, prepare};
pub use probe::{fetch_diagnostics, fetch_status, is_ready, put_faults, reset_maxima};
pub use process::{RUNNING_EXECUTABLE, is_hangup_ignored, name_process, spawn_child};
pub use resources::{check_resources, raise_descriptor_limit, read_cpu_quota_cores};
pub use spec::{ClusterSpec, FollowerSpec, Link, MAX_FOLLOWER_COUNT, NetworkSpec, ValidatorSpec};
