//! Each rule of the voter, on a cluster with t = 3.

mod block_tree;
mod fixture;
mod recovery;
mod schedule;
mod voting;
