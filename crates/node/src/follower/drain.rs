//! Decides whether a follower may be stopped. It refuses its clients from the start of a drain.

use tiercert_protocol::DrainStatus;
use tiercert_types::{DrainError, DrainState, NotReadyReason};

#[derive(Clone, Copy)]
pub struct DrainCondition {
    /// Whether the follower's epoch lists it. It then only catches up, and its promotion fails the drain.
    pub is_member: bool,
    /// Whether no later epoch can list it: it has no keys, or its blocks are recent.
    pub is_epoch_known: bool,
    /// It fails if a running change counts on this node.
    pub ceremony_result: Result<(), DrainError>,
    /// Whether all that it has accepted, also as a validator, is saved or expired.
    pub is_pool_settled: bool,
    pub not_ready_reason: Option<NotReadyReason>,
}

/// Returns the next status of a running drain.
pub fn advance_drain(condition: DrainCondition) -> DrainStatus {
    let DrainCondition { is_member, is_epoch_known, ceremony_result, is_pool_settled, not_ready_reason } =
        condition;
    let result = match ceremony_result {
        Err(error) if !is_member => Err(error),
        _ if !is_member && is_epoch_known && is_pool_settled => Ok(DrainState::Drained),
        _ if matches!(not_ready_reason, None | Some(NotReadyReason::CatchingUp)) => Ok(DrainState::Draining),
        _ => Err(DrainError::FollowerNotReady),
    };
    DrainStatus { state: result.ok(), error: result.err() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follower_is_drained_only_outside_the_set_and_with_a_settled_pool() {
        let idle = DrainCondition {
            is_member: false,
            is_epoch_known: true,
            ceremony_result: Ok(()),
            is_pool_settled: true,
            not_ready_reason: None,
        };
        let get_results = |condition| {
            [None, Some(NotReadyReason::NoQuorum)].map(|not_ready_reason| {
                advance_drain(DrainCondition { not_ready_reason, ..condition }).get_result()
            })
        };
        assert_eq!(get_results(idle), [Some(Ok(())); 2]);
        for condition in [
            DrainCondition { is_member: true, ..idle },
            DrainCondition { is_epoch_known: false, ..idle },
            DrainCondition { is_pool_settled: false, ..idle },
        ] {
            assert_eq!(get_results(condition), [None, Some(Err(DrainError::FollowerNotReady))]);
        }
        let ceremony_result = Err(DrainError::AttestedFollower);
        assert_eq!(get_results(DrainCondition { ceremony_result, ..idle }), [Some(ceremony_result); 2]);
    }
}
