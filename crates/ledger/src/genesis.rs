//! The `app_state` of the ledger's genesis. No later step creates money.

use anyhow::{Context, ensure};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;

use crate::{
    transfer::{Account, AccountKey},
    tree::Accounts,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisState {
    #[serde(default)]
    pub accounts: Vec<GenesisAccount>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub key: AccountKey,
    #[serde(deserialize_with = "deserialize_balance")]
    pub balance: u64,
}

/// Up to it, a floating-point number identifies one integer.
const MAX_EXACT_FLOAT: f64 = ((1_u64 << f64::MANTISSA_DIGITS) - 1) as f64;

/// CometBFT's tools write 64-bit integers as strings, and spreadsheets as floating-point numbers.
fn deserialize_balance<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let whole_float =
        value.as_f64().filter(|float| float.fract() == 0.0 && (0.0..=MAX_EXACT_FLOAT).contains(float));
    (value.as_u64().or_else(|| value.as_str()?.parse().ok()).or(whole_float.map(|float| float as u64)))
        .ok_or_else(|| {
            de::Error::custom(format!(
                "the balance {:.80} is not an integer from 0 to 2^64 - 1",
                value.to_string()
            ))
        })
}

impl GenesisState {
    /// A genesis without `app_state` has no accounts.
    pub(crate) fn parse(app_state: &[u8]) -> anyhow::Result<Self> {
        serde_json::from_slice(if app_state.is_empty() { b"{}" } else { app_state })
            .context("app_state is invalid")
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_balance(json: &str) -> Option<u64> {
        let app_state = format!(r#"{{"accounts": [{{"key": "{}", "balance": {json}}}]}}"#, "11".repeat(32));
        GenesisState::parse(app_state.as_bytes()).ok().map(|state| state.accounts[0].balance)
    }

    #[test]
    fn balance_is_any_spelling_of_an_exact_integer() {
        assert_eq!(["1000", r#""1000""#, "1000.0", "1e3"].map(parse_balance), [Some(1000); 4]);
        assert_eq!(parse_balance(r#""18446744073709551615""#), Some(u64::MAX));
        assert_eq!(
            ["-1", "0.5", "1e16", "18446744073709551616", r#""1,000""#, "null"].map(parse_balance),
            [None; 6]
        );
    }

    #[test]
    fn genesis_without_app_state_has_no_accounts() {
        assert!(GenesisState::parse(b"").unwrap().accounts.is_empty());
    }
}
