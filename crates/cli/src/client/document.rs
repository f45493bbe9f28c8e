//! The input of `tiercert verify`, read with bounded memory.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use tiercert_client::{MAX_BLOCK_JSON_BYTES, Transaction};

use super::arguments::read_input;

/// The limit for all but `transactions`. A proof has under 8 KiB, and a `Value` takes up to 60 times its text.
const MAX_PROOF_BYTES: usize = 1 << 20;
/// Large enough for a line of `watch --json --transactions`.
const MAX_INPUT_BYTES: usize = MAX_BLOCK_JSON_BYTES.next_multiple_of(1 << 20);

/// The JSON text of an object, whose defects make it an invalid proof rather than bad input.
pub enum Proof {
    Finality(String),
    Transaction(String),
}

pub struct Document {
    pub proof: Proof,
    /// The block's body, as `watch --transactions` adds it.
    pub transactions: Option<Vec<Transaction>>,
}

impl Document {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&read_input(path, MAX_INPUT_BYTES)?).with_context(|| path.display().to_string())
    }

    fn parse(bytes: &[u8]) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct Body<'a> {
            #[serde(borrow)]
            transactions: Option<&'a RawValue>,
        }
        // A byte order mark selects the encoding: redirection in Windows PowerShell writes UTF-16.
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let is_object = text.trim_start().starts_with('{');
        let body = if is_object {
            serde_json::from_str::<Body>(&text).context("invalid JSON")?.transactions
        } else {
            None
        };
        let body = body.map_or("", RawValue::get);
        ensure!(
            text.len() - body.len() <= MAX_PROOF_BYTES,
            "the proof exceeds the limit of {MAX_PROOF_BYTES} bytes, not counting \"transactions\""
        );
        let (proof_text, transactions) = if body.is_empty() {
            (text.to_string(), None)
        } else {
            let start = body.as_ptr().addr() - text.as_ptr().addr();
            let transactions = serde_json::from_str(body).context("invalid \"transactions\"")?;
            ([&text[..start], "null", &text[start + body.len()..]].concat(), Some(transactions))
        };
        let value: Value = serde_json::from_str(&proof_text).context("invalid JSON")?;
        let proof = match (value.get("header"), value.get("finality")) {
            (Some(_), None) => Proof::Finality(proof_text),
            (None, Some(_)) => Proof::Transaction(proof_text),
            _ => bail!(
                "expected a finality object (with \"header\") or a transaction proof (with \"finality\")"
            ),
        };
        Ok(Self { proof, transactions })
    }
}
