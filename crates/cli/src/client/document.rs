//! The input of `tiercert verify`, which the other commands print. It is read with bounded memory.

use std::{cmp::Reverse, path::Path, sync::Arc};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, value::RawValue};
use tiercert_client::{Client, EpochProof, Finality, MAX_BLOCK_JSON_BYTES, Transaction};

use super::arguments::read_input;

/// The limit for all but `transactions` and `epochs`. A proof has under 8 KiB, and a `Value` takes up to 60 times its text.
const MAX_PROOF_BYTES: usize = 1 << 20;
/// Large enough for a line of `watch --json --transactions`.
const MAX_INPUT_BYTES: usize = MAX_BLOCK_JSON_BYTES.next_multiple_of(1 << 20);

/// The JSON text of an object, whose defects make it an invalid proof rather than bad input.
pub enum Proof {
    Finality(String),
    Transaction(String),
    Execution(String),
    Result(String),
}

pub struct Document {
    pub proof: Proof,
    /// The block's body, as `watch --transactions` adds it.
    pub transactions: Option<Vec<Transaction>>,
    pub epochs: Vec<EpochProof>,
}

/// A proof with the handovers that lead to its epoch, so that it verifies offline against the genesis.
#[derive(Serialize)]
pub struct WithEpochs<T> {
    #[serde(flatten)]
    pub proof: T,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub epochs: Vec<Arc<EpochProof>>,
}

impl<T> WithEpochs<T> {
    /// `finality` is the object within `proof`, which `client` has verified.
    pub fn new(client: &Client, proof: T, finality: Option<&Finality>) -> Self {
        let epochs =
            finality.map(|finality| client.get_verifier().get_epoch_proofs(finality.get_latest_epoch()));
        Self { proof, epochs: epochs.unwrap_or_default() }
    }
}

/// Reads a JSON array or a sequence of responses of `GET /v1/epochs/{epoch}`.
pub fn read_epoch_proofs(path: &Path) -> anyhow::Result<Vec<EpochProof>> {
    let bytes = read_input(path, MAX_INPUT_BYTES)?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let proofs: serde_json::Result<Vec<BoundedEpochProof>> = if text.trim_start().starts_with('[') {
        serde_json::from_str(&text)
    } else {
        serde_json::Deserializer::from_str(&text).into_iter().collect()
    };
    let proofs = proofs.with_context(|| format!("{}: invalid epoch proof", path.display()))?;
    Ok(proofs.into_iter().map(|BoundedEpochProof(proof)| proof).collect())
}

/// serde buffers `handover` like a `Value`, so each proof has the limit [`MAX_PROOF_BYTES`].
#[derive(Deserialize)]
#[serde(try_from = "Box<RawValue>")]
struct BoundedEpochProof(EpochProof);

impl TryFrom<Box<RawValue>> for BoundedEpochProof {
    type Error = anyhow::Error;

    fn try_from(json: Box<RawValue>) -> anyhow::Result<Self> {
        ensure!(json.get().len() <= MAX_PROOF_BYTES, "it exceeds the limit of {MAX_PROOF_BYTES} bytes");
        Ok(Self(serde_json::from_str(json.get())?))
    }
}

fn parse_field<T: DeserializeOwned>(name: &str, json: Option<&RawValue>) -> anyhow::Result<Option<T>> {
    json.map(|json| serde_json::from_str(json.get())).transpose().with_context(|| format!("invalid {name:?}"))
}

impl Document {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&read_input(path, MAX_INPUT_BYTES)?).with_context(|| path.display().to_string())
    }

    fn parse(bytes: &[u8]) -> anyhow::Result<Self> {
        #[derive(Default, Deserialize)]
        struct LargeFields<'a> {
            #[serde(borrow)]
            transactions: Option<&'a RawValue>,
            #[serde(borrow)]
            epochs: Option<&'a RawValue>,
        }
        // A byte order mark selects the encoding: redirection in Windows PowerShell writes UTF-16.
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let is_object = text.trim_start().starts_with('{');
        let fields = if is_object {
            serde_json::from_str(&text).context("invalid JSON")?
        } else {
            LargeFields::default()
        };
        let mut field_texts =
            Vec::from_iter([fields.transactions, fields.epochs].into_iter().flatten().map(RawValue::get));
        ensure!(
            text.len() - field_texts.iter().map(|field| field.len()).sum::<usize>() <= MAX_PROOF_BYTES,
            "the proof exceeds the limit of {MAX_PROOF_BYTES} bytes, not counting \"transactions\" and \"epochs\""
        );
        let transactions = parse_field("transactions", fields.transactions)?;
        let epochs: Vec<BoundedEpochProof> = parse_field("epochs", fields.epochs)?.unwrap_or_default();
        let epochs = epochs.into_iter().map(|BoundedEpochProof(proof)| proof).collect();
        let mut proof_text = text.to_string();
        field_texts.sort_by_key(|field| Reverse(field.as_ptr()));
        for field in field_texts {
            let start = field.as_ptr().addr() - text.as_ptr().addr();
            proof_text.replace_range(start..start + field.len(), "null");
        }
        let value: Value = serde_json::from_str(&proof_text).context("invalid JSON")?;
        let has_field = |name| value.get(name).is_some();
        ensure!(
            !has_field("proof_ops"),
            "only the application's own verifier can check the proof_ops of a query response"
        );
        let proof = match ["header", "finality", "execution"].map(has_field) {
            [true, false, false] => Proof::Finality(proof_text),
            [false, true, false] if has_field("app_hash") => Proof::Execution(proof_text),
            [false, true, false] => Proof::Transaction(proof_text),
            [false, false, true] => Proof::Result(proof_text),
            _ => bail!(
                "expected a finality object (with \"header\"), a transaction or execution proof (with \"finality\"), \
                 or a result proof (with \"execution\")"
            ),
        };
        Ok(Self { proof, transactions, epochs })
    }
}
