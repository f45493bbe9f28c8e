//! The `app_state` of the ledger's genesis. No later step creates money.

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    transfer::{Account, AccountKey},
    tree::Accounts,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisState {
    pub accounts: Vec<GenesisAccount>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub key: AccountKey,
    pub balance: u64,
}

impl GenesisState {
    /// Returns the text of an application genesis file.
    pub fn encode_file(&self) -> anyhow::Result<String> {
        self.build_accounts()?;
        Ok(format!(r#"{{"chain_id":"ledger","app_state":{}}}"#, serde_json::to_string(self)?))
    }

    pub(crate) fn build_accounts(&self) -> anyhow::Result<Accounts> {
        let (mut accounts, mut supply) = (Accounts::new(), 0_u64);
        for &GenesisAccount { key, balance } in &self.accounts {
            supply = supply.checked_add(balance).context("the sum of the balances exceeds 2^64 - 1")?;
            ensure!(
                accounts.insert(key, Account { balance, nonce: 0 }).is_none(),
                "account {key} is listed twice"
            );
        }
        Ok(accounts)
    }
}
