//! Tests of the transport through its public interface, over loopback sockets.

mod authentication;
mod connections;
mod fixture;
mod limits;
mod partition;
mod shaping;
