//! The total budget for the work that peers cause beyond what the chain needs.
//!
//! Work is priced in estimated CPU time, and becomes a debt of the peer that caused it. Each [`Account`] repays its debts
//! at a constant total rate, in max-min fair shares. A peer is refused while it owes more than its share of four seconds'
//! repayment. So the total does not grow with the number of peers, and faulty ones can lower a correct peer's share only
//! to that of each of them. A peer without debt is always served. See `journal/work-budget.md`.

use std::collections::BTreeMap;

use tiercert_types::{Height, Statement, Transaction, ValidatorIndex, development::CombineMode};

use crate::message::{LaneMessage, Message, Segment};

/// Each account has this percentage of one core.
const CPU_PERCENTAGE: u64 = 10;
const MAX_TOTAL_DEBT_US: u64 = 400_000;
const REPAYMENT_INTERVAL_US: u64 = 100_000;
/// One failed verification.
const INVALID_INPUT_US: u64 = 500;
/// Receiving or sending one message.
const MESSAGE_US: u64 = 50;
/// The rate of reading, hashing or encrypting, and copying.
const BYTES_PER_US: u64 = 250;
/// Checking one point of a share alone, and in a batch.
const SERIAL_POINT_US: u64 = 1400;
const BATCHED_POINT_US: u64 = 100;
/// Decoding and hashing a small transaction, and adding it to the pool and removing it.
const TRANSACTION_US: u64 = 3;
/// A validator serves this many copies of each final block beyond its constant budget, so that no load outruns a catch-up. Two
/// children in the tree of a host then each get twice the rate of the chain.
const CHAIN_RATE_FACTOR: u64 = 4;
/// Smaller messages are never charged to [`Account::Unneeded`].
pub const LARGE_MESSAGE_BYTES: usize = 64 << 10;

/// Each kind of work has its own part of the budget, so that a debt for a large answer blocks no vote and no pull.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Account {
    /// Invalid input. A refused peer's messages are dropped unread.
    Invalid,
    /// Requests with small answers.
    Requests,
    /// Requests for blocks and stripes: 25 MB/s, and `CHAIN_RATE_FACTOR` times the rate of the chain.
    Transfers,
    /// Large messages that were rejected or held. A refused peer's large messages are dropped unread.
    Unneeded,
    /// Gathering, signing and verifying for surveys.
    Surveys,
    /// Likewise for the surveys that each term reserves, which only a few peers can cause.
    PeriodicSurveys,
    /// The checks of invalid shares, whose cost grows with `share_width`. A refused peer's shares are dropped.
    InvalidShares,
    /// Transactions that a source or a proposer has dropped. A refused peer's are dropped unread.
    Transactions,
    /// Likewise for the offers that a source passes on, so that their origin cannot get its own ones refused.
    RelayedOffers,
    /// Relaying, signing and verifying a witness's evidence for a starter that does not reach it.
    Evidence,
    /// Verifying routed messages, and passing them on.
    Routing,
}

impl Account {
    /// That of the transactions of `sender`, which come in an offer if they have an `offer_stream_id`.
    pub fn for_transactions(sender: ValidatorIndex, offer_stream_id: Option<u64>) -> Self {
        match offer_stream_id {
            Some(stream_id) if !Segment::is_origin(stream_id, sender) => Self::RelayedOffers,
            _ => Self::Transactions,
        }
    }

    /// One peer gets at most one of this many shares.
    fn get_min_share_count(self) -> u64 {
        match self {
            Self::Invalid => 32,
            Self::Requests => 16,
            Self::Evidence => 4,
            Self::Surveys | Self::PeriodicSurveys | Self::InvalidShares => 2,
            Self::Transfers | Self::Unneeded | Self::Transactions | Self::RelayedOffers | Self::Routing => 1,
        }
    }
}

/// The price of receiving or sending a message of `byte_count` bytes.
pub fn get_message_cost_us(byte_count: usize) -> u64 {
    MESSAGE_US + byte_count as u64 / BYTES_PER_US
}

/// The price of checking a share of `share_width` points.
pub fn get_share_cost_us(share_width: usize, mode: CombineMode) -> u64 {
    let is_serial = matches!(mode, CombineMode::Individual | CombineMode::Serial);
    share_width as u64 * if is_serial { SERIAL_POINT_US } else { BATCHED_POINT_US }
}

/// The price of taking `transaction` from a peer.
pub fn get_transaction_cost_us(transaction: &Transaction) -> u64 {
    compute_transactions_cost_us(transaction.payload.len(), 1)
}

/// Likewise for `count` transactions with `byte_count` bytes in all.
pub fn compute_transactions_cost_us(byte_count: usize, count: usize) -> u64 {
    TRANSACTION_US * count as u64 + byte_count as u64 / BYTES_PER_US
}

#[derive(Default)]
struct Ledger {
    /// None is 0.
    debts_us: BTreeMap<ValidatorIndex, u64>,
    repaid_at_us: u64,
}

impl Ledger {
    fn repay_debts(&mut self, mut total_us: u64, max_share_us: u64) {
        let mut debts_us = Vec::from_iter(self.debts_us.values_mut());
        debts_us.sort_unstable();
        for (remaining_count, debt_us) in (1..=debts_us.len() as u64).rev().zip(debts_us) {
            let repaid_us = (total_us / remaining_count).min(max_share_us).min(*debt_us);
            (*debt_us, total_us) = (*debt_us - repaid_us, total_us - repaid_us);
        }
        self.debts_us.retain(|_, debt_us| *debt_us > 0);
    }
}

#[derive(Default)]
pub struct Budget {
    /// By account.
    ledgers: [Ledger; 11],
    /// The highest heights of each peer's shares and of its merge requests.
    highest_heights: BTreeMap<ValidatorIndex, [Height; 2]>,
}

impl Budget {
    fn update_ledger(&mut self, account: Account, now_us: u64) -> &mut Ledger {
        let ledger = &mut self.ledgers[account as usize];
        if now_us >= ledger.repaid_at_us + REPAYMENT_INTERVAL_US {
            let total_us =
                (now_us - std::mem::replace(&mut ledger.repaid_at_us, now_us)) * CPU_PERCENTAGE / 100;
            ledger.repay_debts(total_us, total_us / account.get_min_share_count());
        }
        ledger
    }

    pub fn charge_work(&mut self, account: Account, peer: ValidatorIndex, cost_us: u64, now_us: u64) {
        *self.update_ledger(account, now_us).debts_us.entry(peer).or_default() += cost_us.max(1);
    }

    pub fn record_final_block(&mut self, body_bytes: usize) {
        let credit_us = CHAIN_RATE_FACTOR * body_bytes as u64 / BYTES_PER_US;
        self.ledgers[Account::Transfers as usize].repay_debts(credit_us, credit_us);
    }

    pub fn charge_invalid_input(&mut self, peer: ValidatorIndex, now_us: u64) {
        self.charge_work(Account::Invalid, peer, INVALID_INPUT_US, now_us);
    }

    pub fn is_refused(&mut self, account: Account, peer: ValidatorIndex, now_us: u64) -> bool {
        let debts_us = &self.update_ledger(account, now_us).debts_us;
        let share_count = account.get_min_share_count().max(debts_us.len() as u64);
        debts_us.get(&peer).is_some_and(|debt_us| debt_us * share_count >= MAX_TOTAL_DEBT_US)
    }

    /// Returns the account that pays for `message` and its answer, unless the chain needs it or it causes no work.
    pub fn select_account(&mut self, sender: ValidatorIndex, message: &Message) -> Option<Account> {
        use Message::*;
        // Of these two kinds, only a repetition at one height is a request.
        let (kind, height) = match message {
            Share { block_id, .. } => (0, block_id.height),
            MergeRequest { preliminary, .. }
                if let Statement::Commit { height, .. } = preliminary.statement =>
            {
                (1, height)
            }
            FinalRequest { .. }
            | BlockRequest { .. }
            | StripeRequest { .. }
            | Lane(LaneMessage::StripeRequest { .. }) => {
                return Some(Account::Transfers);
            }
            Progress(_)
            | HeightQuery { .. }
            | Probe { .. }
            | ResendRequest { .. }
            | BlockEcho { is_query: true, .. }
            | ClockRequest { .. }
            | DrainAnnouncement
            | RouteQuery { .. }
            | Routes { .. }
            | RecoveryRequest { .. } => {
                return Some(Account::Requests);
            }
            EvidenceRequest(_) | SignedEvidence(_) => return Some(Account::Evidence),
            Routed(_) => return Some(Account::Routing),
            _ => return None,
        };
        let highest_height = &mut self.highest_heights.entry(sender).or_default()[kind];
        (std::mem::replace(highest_height, height.max(*highest_height)) >= height)
            .then_some(Account::Requests)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    /// Peer 0 asks for 1 ms of work every `interval_ms`, and `greedy_count` others every 10 ms, for 100 s. Returns how
    /// often peer 0 is refused, and the work for all.
    fn serve_peers(account: Account, greedy_count: u32, interval_ms: u64) -> (u64, u64) {
        let (mut budget, mut refusal_count, mut total_us) = (Budget::default(), 0, 0);
        for now_ms in (0..100_000).step_by(10) {
            for peer in (u32::from(now_ms % interval_ms != 0)..=greedy_count).rev().map(ValidatorIndex) {
                if budget.is_refused(account, peer, now_ms * 1000) {
                    refusal_count += u64::from(peer.0 == 0);
                } else {
                    budget.charge_work(account, peer, 1000, now_ms * 1000);
                    total_us += 1000;
                }
            }
        }
        (refusal_count, total_us)
    }

    #[test]
    fn total_is_constant_and_a_peer_within_its_share_is_never_refused() {
        for (greedy_count, interval_ms) in [(1, 30), (33, 400), (333, 4000), (1333, 15_000)] {
            let (refusal_count, total_us) = serve_peers(Account::Transfers, greedy_count, interval_ms);
            assert_eq!(refusal_count, 0, "beside {greedy_count} peers");
            assert!((10 * SECOND..12 * SECOND).contains(&total_us), "{greedy_count} peers got {total_us} us");
        }
    }

    /// The peer asks for a block every 10 ms, and the chain adds one every 500 ms.
    #[test]
    fn catch_up_is_served_at_a_multiple_of_the_rate_of_the_chain() {
        const BLOCK_BYTES: usize = 30_000_000;
        let (mut budget, peer, mut served_count) = (Budget::default(), ValidatorIndex(0), 0);
        for now_us in (0..100 * SECOND).step_by(10_000) {
            if now_us % 500_000 == 0 {
                budget.record_final_block(BLOCK_BYTES);
            }
            if !budget.is_refused(Account::Transfers, peer, now_us) {
                budget.charge_work(Account::Transfers, peer, get_message_cost_us(BLOCK_BYTES), now_us);
                served_count += 1;
            }
        }
        assert!((3 * 200..5 * 200).contains(&served_count), "{served_count} blocks for 200 new ones");
    }

    #[test]
    fn one_peer_gets_a_small_part_of_the_budget_for_invalid_input() {
        let (_, total_us) = serve_peers(Account::Invalid, 0, 10);
        assert!((SECOND / 4..SECOND / 3).contains(&total_us), "the peer got {total_us} us");
    }
}
