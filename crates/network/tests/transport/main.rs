//! Tests of the transport through its public interface, over loopback sockets.

mod addresses;
mod authentication;
mod catch_up;
mod connections;
mod datagrams;
mod diagnosis;
mod fan_out;
mod faulty_peers;
mod fixture;
mod limits;
mod membership;
mod names;
mod partition;
mod relay;
mod shaping;
mod slowness;
mod versions;
mod virtual_paths;
mod waiting;
