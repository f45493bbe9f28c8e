//! Each rule of the voter, on a cluster with t = 3.

mod block_tree;
mod fixture;
mod handover;
mod recovery;
mod schedule;
mod voting;
