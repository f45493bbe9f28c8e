//! Tests of the transport through its public interface, over loopback sockets.

mod connections;
mod fixture;
