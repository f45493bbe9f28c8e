//! Postpones the verification of certificates that no client of this validator is waiting for.
//!
//! A preliminary certificate is then verified together with the full one, in one pairing check, and only
//! every few saved certificates are verified at all. Until then a certificate is only a claim: it is never
//! stored, forwarded or shown, and it can only quiet this validator's hedges for a moment.

use tiercert_types::{Certificate, FullCertificate, Height, Statement, ValidatorIndex};

use crate::{Subject, Validator};

/// The most heights by which the verified saved height lags.
const MAX_SAVED_LAG: u64 = 16;

pub struct Deferred {
    sender: ValidatorIndex,
    certificate: Certificate,
    received_at_us: u64,
}

#[derive(Default)]
pub struct Deferral {
    /// Whether the validator has no clients.
    pub is_enabled: bool,
    preliminary: Option<Deferred>,
    saved: Option<Deferred>,
}

impl Validator {
    /// Returns `certificate` if it must be verified now.
    pub(crate) fn try_defer(
        &mut self,
        sender: ValidatorIndex,
        certificate: Certificate,
    ) -> Option<Certificate> {
        let (statement, tip_height) = (certificate.statement, self.chain.get_tip_height());
        let roles = self.get_roles(&statement);
        let is_leaf = !roles.is_combiner(self.context.index)
            && !roles.is_aggregator(self.context.index)
            && !self.aggregation.has_tally(&statement)
            && self.context.iter_subscribers().next().is_none();
        if !self.deferral.is_enabled || !is_leaf || self.context.is_suspected(sender) {
            return Some(certificate);
        }
        let deferred = Deferred { sender, certificate, received_at_us: self.context.now.monotonic_us };
        match statement {
            Statement::Commit { height, .. } if height == tip_height + 1 => {
                self.deferral.preliminary.get_or_insert(deferred);
            }
            Statement::Store { height }
                if height <= tip_height && height < self.chain.get_saved_height() + MAX_SAVED_LAG =>
            {
                if height > self.chain.claimed_saved_height {
                    (self.chain.claimed_saved_height, self.deferral.saved) = (height, Some(deferred));
                }
            }
            _ => return Some(deferred.certificate),
        }
        None
    }

    /// Verifies a full certificate, together with the deferred preliminary one if that is for the same block.
    pub(crate) fn verify_full(&mut self, subject: Subject, full: &FullCertificate) -> bool {
        let statement = subject.to_statement();
        if let Some(deferred) =
            self.deferral.preliminary.take_if(|deferred| deferred.certificate.statement == statement)
        {
            if self.context.verify_certificates(&[&deferred.certificate], Some((subject, full))) {
                self.accept_certificate(deferred.certificate, deferred.sender, deferred.received_at_us);
                return true;
            }
            self.verify_certificate(deferred.sender, deferred.certificate, deferred.received_at_us);
        }
        self.context.verify_certificates(&[], Some((subject, full)))
    }

    /// Verifies what has waited too long, and everything once a client appears.
    pub(crate) fn verify_deferred(&mut self) {
        let (deferral, context) = (&mut self.deferral, &mut self.context);
        let hedge_at_us = deferral
            .preliminary
            .as_ref()
            .and_then(|deferred| self.ballots.get_hedge_at_us(&deferred.certificate.statement));
        let preliminary = deferral.preliminary.take_if(|deferred| {
            let deadline_us = deferred.received_at_us + context.timeouts.hedge_us / 2;
            !deferral.is_enabled || context.is_due(deadline_us.min(hedge_at_us.unwrap_or(u64::MAX)))
        });
        let saved = deferral.saved.take_if(|deferred| {
            !deferral.is_enabled || context.is_due(deferred.received_at_us + context.timeouts.quorum_us / 2)
        });
        if saved.is_some() {
            self.chain.claimed_saved_height = Height::ZERO;
        }
        for deferred in preliminary.into_iter().chain(saved) {
            self.verify_certificate(deferred.sender, deferred.certificate, deferred.received_at_us);
        }
    }
}
