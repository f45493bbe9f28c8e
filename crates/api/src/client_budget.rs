//! A limit that the clients share, and whose holders cannot be displaced.
//!
//! Its last part is a reserve. The more a client holds, the more of that it must leave for lighter ones.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tiercert_types::ClientId;

use crate::error::{ErrorCode, Result};

/// A client must leave this multiple of its own amount of the reserve.
const HEADROOM_FACTOR: usize = 8;

#[derive(Default)]
struct Usage {
    total_amount: usize,
    /// No value is 0.
    client_amounts: BTreeMap<ClientId, usize>,
}

pub(crate) struct ClientBudget {
    /// What is counted, for the message of a refusal.
    unit: &'static str,
    /// It includes `reserve`.
    capacity: usize,
    reserve: usize,
    usage: Mutex<Usage>,
}

impl ClientBudget {
    pub fn new(unit: &'static str, capacity: usize, reserve: usize) -> Arc<Self> {
        Arc::new(Self { unit, capacity, reserve, usage: Mutex::default() })
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    pub fn get_used(&self) -> usize {
        self.usage.lock().total_amount
    }

    pub fn get_client_amount(&self, client: ClientId) -> usize {
        self.usage.lock().client_amounts.get(&client).copied().unwrap_or(0)
    }

    /// Returns an empty lease.
    pub fn create_lease(self: &Arc<Self>, client: ClientId) -> Lease {
        Lease { budget: self.clone(), client, amount: 0 }
    }

    pub fn lease_amount(self: &Arc<Self>, client: ClientId, amount: usize) -> Result<Lease> {
        let mut lease = self.create_lease(client);
        lease.add_amount(amount).map(|()| lease)
    }
}

/// One request's part of a [`ClientBudget`], released on drop.
pub(crate) struct Lease {
    budget: Arc<ClientBudget>,
    pub client: ClientId,
    amount: usize,
}

impl Lease {
    pub fn add_amount(&mut self, amount: usize) -> Result<()> {
        if amount == 0 {
            return Ok(());
        }
        let (&ClientBudget { unit, capacity, reserve, .. }, mut usage) =
            (&*self.budget, self.budget.usage.lock());
        let client_amount = usage.client_amounts.get(&self.client).unwrap_or(&0) + amount;
        if usage.total_amount + amount + reserve.min(HEADROOM_FACTOR * client_amount) > capacity {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "the validator is at its limit of {} {unit}, and this client needs {client_amount}",
                capacity - reserve
            )));
        }
        usage.total_amount += amount;
        usage.client_amounts.insert(self.client, client_amount);
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.amount > 0 {
            let mut usage = self.budget.usage.lock();
            usage.total_amount -= self.amount;
            let client_amount =
                usage.client_amounts.get_mut(&self.client).expect("the client has this lease");
            *client_amount -= self.amount;
            if *client_amount == 0 {
                usage.client_amounts.remove(&self.client);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_of_any_size_leave_room_for_a_lighter_one() {
        let budget = ClientBudget::new("bytes", 8 << 20, 2 << 20);
        for (client_count, amount) in [(1, 100), (16, 1 << 20), (16, 5000), (1000, 1 << 16), (9000, 1000)] {
            let lease_amount = |index: u64| budget.lease_amount(ClientId(index % client_count), amount).ok();
            let leases = Vec::from_iter((0..100_000).filter_map(lease_amount));
            assert!((6_000_000..8 << 20).contains(&budget.get_used()), "{client_count} clients");
            assert!(budget.lease_amount(ClientId(u64::MAX), 600).is_ok(), "{client_count} clients");
            drop(leases);
            assert_eq!((budget.get_used(), budget.usage.lock().client_amounts.len()), (0, 0));
        }
    }
}
