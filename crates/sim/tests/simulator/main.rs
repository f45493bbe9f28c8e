//! Tests of the protocol code in simulated time. The checker judges every [`tiercert_sim::Property`] in all.

mod byzantine_roles;
mod catch_up;
mod censorship;
mod consensus;
mod disk_sequence;
mod dissemination;
mod first_release;
mod floods;
mod history_peers;
mod hostile_input;
mod hosts;
mod outages;
mod overlay;
mod overload;
mod parameters;
mod pending_depth;
mod readiness;
mod restart;
mod roles;
mod seeds;
mod slow_clock;
mod slowness;
mod support;
mod timing;
mod trials;
mod unverified_input;
