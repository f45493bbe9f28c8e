//! What a [draining](crate::drain) validator still sends: requests for itself, and nothing that a peer could use.
//!
//! A kind of message that is not listed here is withheld, so a new kind cannot make a trial pass by mistake.

use crate::message::{LaneMessage, Message, Scope, SurveyStep, VerifiedMessage};

/// Returns the part of `message` that a silent validator sends. `is_loopback` is whether no peer receives it.
pub fn restrict_message(message: VerifiedMessage, is_loopback: bool) -> Option<VerifiedMessage> {
    match message {
        Message::Progress(_)
        | Message::StripeRequest { .. }
        | Message::BlockRequest { .. }
        | Message::FinalRequest { .. }
        | Message::StripePause { .. }
        | Message::HeightQuery { .. }
        | Message::Probe { .. }
        | Message::ClockRequest { .. }
        | Message::RecoveryRequest { .. }
        | Message::Nonce { .. }
        | Message::DrainAnnouncement
        | Message::Lane(
            LaneMessage::Transactions { .. }
            | LaneMessage::ReceiptRequest { .. }
            | LaneMessage::Offer { .. }
            | LaneMessage::StripeRequest { .. },
        ) => Some(message),
        Message::NoncePath(_) if is_loopback => Some(message),
        // A nonce and an empty answer get the result of a survey, which keeps `quorum_margin` current.
        Message::Survey { step, .. } => {
            let step = match step {
                SurveyStep::Request { .. } | SurveyStep::Nonce { .. } => step,
                SurveyStep::Answers { id, .. } => SurveyStep::Answers { id, groups: Vec::new() },
                _ => return None,
            };
            Some(Message::Survey { step, certificates: Vec::new() })
        }
        _ => None,
    }
}

/// Whether a silent validator ignores a peer's `message`, because it would pass the content on as its own request.
pub fn is_relay_request(message: &VerifiedMessage) -> bool {
    matches!(
        message,
        Message::Lane(LaneMessage::Transactions { .. } | LaneMessage::Offer { destination: Some(_), .. })
            | Message::Survey {
                step: SurveyStep::Request { .. }
                    | SurveyStep::Call { scope: Scope::Shard | Scope::Region, .. },
                ..
            }
    )
}
