//! Tests of the protocol code in simulated time. The checker judges P1 to P4 and the voting rules in all.

mod consensus;
mod hostile_input;
mod overlay;
mod restart;
mod seeds;
mod support;
mod timing;
