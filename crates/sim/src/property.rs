//! The properties that a simulation checks.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Property {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    /// Slots increase, and each transaction is included at most once and within its expiry window.
    Validity,
    /// A correct validator follows the voting rules.
    VotingRules,
    /// Only the sender of an invalid input is blamed.
    Blame,
    /// A floor lies above every earlier vote, and a log that a peer proves old is not resumed.
    Recovery,
    /// A correct validator sends only certificates and stripes that verify.
    Verification,
    /// Only a few correct validators send one stripe to a peer that has not requested it.
    Relaying,
    /// A block gets a vote only with recent evidence for each validator that it makes active, and if its metadata continues its parent's.
    Roles,
    /// A validator's heap is bounded.
    Memory,
    /// The checks and the answers that faulty validators cause are bounded.
    Work,
    /// False reports of held shares do not delay the full certificates.
    Latency,
    /// An accepted transaction is in one of the next blocks.
    Inclusion,
    /// The transactions that a validator accepts from one client become final in that order.
    Order,
    /// The three heights of a `ready` validator are current.
    Freshness,
    /// A `ready` validator finds every recent final transaction.
    TransactionIndex,
    /// The clock of a `ready` validator is close to the chain's time.
    Clock,
    /// Faulty proposers keep blocks from becoming final for at most 10 s.
    Gap,
    Progress,
    Panic,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{property:?} violated at {time_us} us: {detail}")]
pub struct Violation {
    pub property: Property,
    pub time_us: u64,
    pub detail: String,
}
