//! Verifies the certificates that arrive, and passes new ones down the overlay.

use std::sync::Arc;

use tiercert_crypto::Claim;
use tiercert_types::{Aggregate, Certificate, FullCertificate, Height, Statement, ValidatorIndex};

use crate::{Message, Subject, Validator, context::Context, overlay::roles::Roles};

/// Votes and proposals further ahead of the current view are dropped.
pub const VIEW_WINDOW: u64 = 4;
/// The most proofs kept while the anchor lags.
const MAX_PROOF_COUNT: usize = 4096;

impl Context {
    /// Votes, shares and certificates further ahead of the tip are dropped.
    pub fn get_height_window(&self) -> u64 {
        if self.is_serial_baseline() { 4096 } else { 32 }
    }

    fn has_quorum_size(&self, statement: &Statement, aggregate: &Aggregate) -> bool {
        aggregate.signers.is_valid_for(self.topology.validator_count)
            && aggregate.signers.count() >= self.get_quorum(statement)
    }

    /// Verifies all `certificates` and the `full` certificate together.
    pub fn verify_certificates(
        &self,
        certificates: &[&Certificate],
        full: Option<(Subject, &FullCertificate)>,
    ) -> bool {
        let statement = full.map(|(subject, _)| subject.to_statement());
        let mut claims: Vec<_> = certificates
            .iter()
            .map(|certificate| Claim::Aggregate(&certificate.statement, &certificate.aggregate))
            .collect();
        claims.extend(
            statement.iter().zip(full).map(|(statement, (_, full))| Claim::Group(statement, &full.signature)),
        );
        certificates
            .iter()
            .all(|certificate| self.has_quorum_size(&certificate.statement, &certificate.aggregate))
            && full.is_none_or(|(_, full)| {
                full.contributors.is_valid_for(self.topology.validator_count)
                    && full.contributors.count() == self.genesis.threshold
            })
            && self.scheme.verify(&claims)
    }
}

impl Validator {
    pub(crate) fn is_in_height_window(&self, height: Height) -> bool {
        height <= self.chain.get_tip_height() + self.context.get_height_window()
    }

    /// Whether votes and shares are collected at `height`. Correct peers send none far above the known blocks.
    pub(crate) fn is_height_open(&self, height: Height) -> bool {
        let known_height =
            self.chain.get_latest_link().header.get_height().max(self.chain.highest_preliminary);
        self.is_in_height_window(height) && height <= known_height.max(self.chain.highest_full) + VIEW_WINDOW
    }

    /// Whether votes on `statement` are collected.
    pub(crate) fn is_open(&self, statement: &Statement) -> bool {
        !self.chain.is_certified(statement)
            && match *statement {
                Statement::Prepare { view, .. } | Statement::Skip { view } => {
                    view.0.abs_diff(self.chain.get_view().0) <= VIEW_WINDOW
                }
                Statement::Commit { height, .. } => self.is_height_open(height),
                Statement::Store { height } => {
                    self.is_height_open(height)
                        && height + self.context.get_height_window() >= self.chain.get_tip_height()
                }
            }
    }

    /// The roles of the view to which `statement` belongs.
    pub(crate) fn get_roles(&self, statement: &Statement) -> Arc<Roles> {
        let view = match statement {
            Statement::Commit { block_hash, .. } => {
                self.chain.get_link(block_hash).map(|link| link.header.get_view())
            }
            Statement::Store { height } => self.finality.get_view(*height),
            _ => statement.get_view(),
        };
        self.context.roles.get(view.unwrap_or(self.chain.get_view()))
    }

    /// Whether a certificate for `statement` is worth verifying.
    pub(crate) fn is_needed(&self, statement: &Statement) -> bool {
        !self.chain.is_certified(statement)
            && match *statement {
                Statement::Prepare { view, .. } | Statement::Skip { view } => {
                    view > self.chain.highest_view
                        || self.chain.prepared.len() + self.chain.skipped.len() < MAX_PROOF_COUNT
                }
                Statement::Commit { height, .. } => {
                    self.is_in_height_window(height) || height > self.chain.highest_preliminary
                }
                Statement::Store { .. } => true,
            }
    }

    pub(crate) fn handle_certificate(&mut self, sender: ValidatorIndex, certificate: Certificate) {
        self.context.observe_certificate_sender(sender);
        if self.is_needed(&certificate.statement)
            && let Some(certificate) = self.try_defer(sender, certificate)
        {
            self.verify_certificate(sender, certificate, self.context.now.monotonic_us);
        }
    }

    pub(crate) fn verify_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Certificate,
        received_at_us: u64,
    ) {
        if !self.is_needed(&certificate.statement) {
            return;
        }
        if self.context.verify_certificates(&[&certificate], None) {
            self.accept_certificate(certificate, sender, received_at_us);
        } else {
            self.context.blame_relay(sender);
        }
    }

    /// The peers that get every new certificate that came from `sender`.
    fn list_recipients(&self, roles: &Roles, sender: ValidatorIndex) -> Vec<ValidatorIndex> {
        let mut recipients = roles.get_downstream(self.context.index);
        if sender == self.context.index {
            recipients.extend(roles.iter_all_aggregators());
        }
        recipients.extend(self.context.iter_subscribers());
        recipients
    }

    /// Stores and forwards a verified certificate.
    pub(crate) fn accept_certificate(
        &mut self,
        certificate: Certificate,
        sender: ValidatorIndex,
        received_at_us: u64,
    ) {
        let statement = certificate.statement;
        let roles = self.get_roles(&statement);
        if statement.get_view() > Some(self.chain.highest_view) {
            let may_be_slow = sender != self.context.index && matches!(statement, Statement::Prepare { .. });
            self.quorum_watch.record_proof(&self.context, may_be_slow);
        }
        self.context.observe_certificate(&certificate, self.ballots.is_hedged(&statement));
        let mut recipients = self.list_recipients(&roles, sender);
        if roles.is_aggregator(self.context.index) && statement.get_view().is_some() {
            recipients.splice(0..0, self.get_proposers(self.chain.get_view() + 1, 1));
        }
        recipients.extend(self.aggregation.close_tally(&statement));
        recipients.retain(|&recipient| recipient != sender && recipient != self.context.index);
        self.context.send(recipients, Message::Certificate(certificate.clone()));

        let is_primary = roles.is_combiner(sender) || roles.is_aggregator(sender);
        if let Some(sent_at_us) = self.ballots.get_first_sent_at_us(&statement).filter(|_| is_primary) {
            self.context.timeouts.observe_latency(received_at_us.saturating_sub(sent_at_us));
        }
        self.pull.source = Some(sender).filter(|&sender| sender != self.context.index).or(self.pull.source);
        match statement {
            Statement::Commit { height, .. } if !self.is_in_height_window(height) => {
                self.chain.highest_preliminary = height
            }
            _ => self.chain.insert_certificate(certificate),
        }
        if let Statement::Prepare { block_hash, .. } = statement {
            self.trace_block(&block_hash, |trace| &mut trace.prepared_us);
        }
    }

    pub(crate) fn handle_full(
        &mut self,
        sender: ValidatorIndex,
        subject: Subject,
        certificate: FullCertificate,
    ) {
        let is_known =
            subject.height <= self.chain.get_tip_height() || self.chain.full.contains_key(&subject.height);
        if is_known || !(self.is_in_height_window(subject.height) || subject.height > self.chain.highest_full)
        {
            return;
        }
        if self.verify_full(subject, &certificate) {
            self.accept_full(subject, certificate, sender);
        } else {
            self.context.blame_relay(sender);
        }
    }

    /// Stores and forwards a verified full certificate.
    pub(crate) fn accept_full(
        &mut self,
        subject: Subject,
        certificate: FullCertificate,
        sender: ValidatorIndex,
    ) {
        let roles = self.get_roles(&subject.to_statement());
        let mut recipients = self.list_recipients(&roles, sender);
        recipients.extend(self.combine.get_waiters(subject));
        recipients.retain(|&recipient| recipient != sender && recipient != self.context.index);
        self.context.send(recipients, Message::Full { subject, certificate: certificate.clone() });

        self.chain.highest_full = self.chain.highest_full.max(subject.height);
        if self.is_in_height_window(subject.height) {
            self.chain.mark_final(subject.height, subject.block_hash);
            self.chain.full.insert(subject.height, (subject.block_hash, certificate));
        }
    }
}
