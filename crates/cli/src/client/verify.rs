//! `tiercert verify`. A file that is no proof at all is bad input (2), and a defective proof is a failure (1).

use std::{fmt, path::PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::json;
use tiercert_client::{
    Client, Epoch, EpochProof, ExecutionProof, Finality, GroupVerifier, Hash, Height, Level, ResultProof,
    SUCCESS_CODE, TransactionProof, VerifiedBlock, Verifier, VerifyError,
};
use tiercert_types::{PublicKey, compute_transaction_id};

use super::{
    arguments::{ConnectionArguments, PayloadArguments},
    document::{Document, Proof, read_epoch_proofs},
};
use crate::{
    exit::BadInput,
    output::{print_json, print_line},
};

#[derive(Args)]
#[command(mut_group("payload_source", |group| group.requires("expires_at_ms")))]
#[command(mut_arg("genesis", |argument| argument.required_unless_present_any(["group_key", "cluster"])))]
#[command(mut_arg("endpoints", |argument| argument.required_unless_present("proof")))]
pub struct Arguments {
    /// A finality object, the proof of a transaction, a result or an execution, or "-" for standard input.
    /// The limit is 1 MiB, or 81 MiB with "transactions" and "epochs".
    #[arg(value_name = "PROOF.json")]
    proof: PathBuf,
    /// Responses of GET /v1/epochs/EPOCH, concatenated or as a JSON array, for a proof that does not include the
    /// handovers up to its epoch. With an endpoint, missing ones are downloaded.
    #[arg(long, value_name = "FILE")]
    epochs: Vec<PathBuf>,
    /// Replaces the genesis, with --chain-id. Only the threshold signature is then checked.
    #[arg(long, value_name = "HEX", requires = "chain_id")]
    #[arg(conflicts_with_all = ["genesis", "epochs", "endpoints", "cluster", "require_every_handover"])]
    group_key: Option<PublicKey>,
    /// The chain id that goes with --group-key.
    #[arg(long, value_name = "HEX", requires = "group_key", conflicts_with_all = ["genesis", "cluster"])]
    chain_id: Option<Hash>,
    /// The least level accepted: preliminary, full or saved.
    #[arg(long, default_value_t)]
    level: Level,
    #[command(flatten)]
    payload: PayloadArguments,
    /// With a payload, requires the proof to be for exactly that transaction.
    #[arg(long, value_name = "MS", requires = "payload_source")]
    expires_at_ms: Option<u64>,
    /// Accept only a result proof with code 0. A transaction that is merely included may have failed.
    #[arg(long)]
    result: bool,
    /// Print the verdict as JSON, also for an invalid proof. If keys are missing, "valid" is null.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// It leaves open whether the proof is valid.
#[derive(Debug)]
enum MissingKeys {
    FailedDownload(Epoch),
    NoEndpoint(Epoch),
}

impl fmt::Display for MissingKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::FailedDownload(epoch) => {
                write!(formatter, "cannot download the handovers up to its epoch {epoch}, or their keys")
            }
            Self::NoEndpoint(epoch) => write!(
                formatter,
                "the handovers up to its epoch {epoch} are missing: pass --epochs FILE or --endpoint URL"
            ),
        }
    }
}

fn is_missing_keys(error: &anyhow::Error) -> bool {
    error.is::<MissingKeys>()
        || matches!(
            error.downcast_ref(),
            Some(VerifyError::UnknownEpoch(_) | VerifyError::UncheckedVoteKeys(_))
        )
}

enum TrustRoot {
    Genesis(Box<Verifier>),
    /// The client downloads missing keys.
    Client(Box<Client>),
    GroupKey(Box<GroupVerifier>),
}

impl TrustRoot {
    fn load(arguments: &Arguments) -> anyhow::Result<Self> {
        if let Some((group_key, chain_id)) = arguments.group_key.zip(arguments.chain_id) {
            ensure!(arguments.level != Level::Saved, "--level saved needs the vote keys of --genesis");
            return Ok(Self::GroupKey(
                GroupVerifier::new(group_key, chain_id).context("invalid --group-key")?.into(),
            ));
        }
        let connection = &arguments.connection;
        if connection.has_endpoints() {
            return Ok(Self::Client(connection.create_client()?.into()));
        }
        let verifier = Verifier::new(&connection.read_genesis()?).context("invalid --genesis")?;
        connection.configure_verifier(&verifier);
        Ok(Self::Genesis(verifier.into()))
    }

    /// Installs `proofs`, and then downloads the keys that `finality` still needs for level `least`.
    async fn add_keys(
        &self,
        mut proofs: Vec<EpochProof>,
        finality: &Finality,
        least: Level,
    ) -> anyhow::Result<()> {
        let verifier: &Verifier = match self {
            Self::Genesis(verifier) => verifier,
            Self::Client(client) => client.get_verifier(),
            Self::GroupKey(_) => return Ok(()),
        };
        ensure!(finality.header.compute_hash() == finality.block_hash, VerifyError::BlockHashMismatch);
        proofs.sort_by_key(|proof| proof.epoch);
        for proof in &proofs {
            match verifier.add_epoch(proof) {
                // The client downloads the complete genesis, and the handovers that the file has skipped.
                Err(VerifyError::UnknownEpoch(_) | VerifyError::UncheckedVoteKeys(_))
                    if matches!(self, Self::Client(_)) =>
                {
                    break;
                }
                result => result.with_context(|| format!("epoch {}", proof.epoch))?,
            }
        }
        let epoch = finality.get_latest_epoch();
        if let Self::Client(client) = self {
            return client.load_keys(finality, least).await.context(MissingKeys::FailedDownload(epoch));
        }
        ensure!(
            verifier.has_epoch(epoch) && verifier.has_epoch(finality.header.get_epoch()),
            MissingKeys::NoEndpoint(epoch)
        );
        Ok(())
    }

    fn verify_finality(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        match self {
            Self::Genesis(verifier) => verifier.verify_finality(finality, least),
            Self::Client(client) => client.get_verifier().verify_finality(finality, least),
            Self::GroupKey(verifier) => verifier.verify_finality(finality, least),
        }
    }

    fn verify_transaction(&self, proof: &TransactionProof, least: Level) -> Result<Level, VerifyError> {
        match self {
            Self::Genesis(verifier) => verifier.verify_transaction(proof, least),
            Self::Client(client) => client.get_verifier().verify_transaction(proof, least),
            Self::GroupKey(verifier) => verifier.verify_transaction(proof, least),
        }
    }
}

#[derive(Serialize)]
struct Verdict {
    /// False for a failed transaction, so that no reader of this field takes that for a success.
    valid: bool,
    level: Level,
    height: Height,
    block_hash: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<u32>,
}

async fn verify_document(
    document: Document,
    root: &TrustRoot,
    arguments: &Arguments,
    expected_id: Option<Hash>,
) -> anyhow::Result<Verdict> {
    ensure!(
        !arguments.result || matches!(document.proof, Proof::Result(_)),
        "--result requires a result proof"
    );
    let (least, mut code) = (arguments.level, None);
    let (level, finality, id) = match document.proof {
        Proof::Finality(text) => {
            ensure!(
                expected_id.is_none(),
                "a payload was given, but a finality object proves no transaction"
            );
            let finality: Finality = serde_json::from_str(&text)?;
            root.add_keys(document.epochs, &finality, least).await?;
            (root.verify_finality(&finality, least)?, finality, None)
        }
        Proof::Transaction(text) => {
            let proof: TransactionProof = serde_json::from_str(&text)?;
            if let Some(expected) = expected_id.filter(|&expected| expected != proof.id) {
                bail!("it is for transaction {}, but the payload and expiry have id {expected}", proof.id);
            }
            root.add_keys(document.epochs, &proof.finality, least).await?;
            (root.verify_transaction(&proof, least)?, proof.finality, Some(proof.id))
        }
        Proof::Execution(text) => {
            ensure!(expected_id.is_none(), "a payload was given, but an execution proves no transaction");
            let proof: ExecutionProof = serde_json::from_str(&text)?;
            proof.check_hashes()?;
            root.add_keys(document.epochs, &proof.finality, least).await?;
            (root.verify_finality(&proof.finality, least)?, proof.finality, None)
        }
        Proof::Result(text) => {
            let proof: ResultProof = serde_json::from_str(&text)?;
            proof.check_hashes(&expected_id.unwrap_or(proof.result.id))?;
            let finality = proof.execution.finality;
            code = Some(proof.result.code);
            root.add_keys(document.epochs, &finality, least).await?;
            (root.verify_finality(&finality, least)?, finality, Some(proof.result.id))
        }
    };
    if let Some(transactions) = document.transactions {
        VerifiedBlock::new(finality.header.clone(), transactions)
            .context("the transactions do not match the header")?;
    }
    let valid = code.is_none_or(|code| code == SUCCESS_CODE);
    Ok(Verdict { valid, level, height: finality.header.height, block_hash: finality.block_hash, id, code })
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let root = TrustRoot::load(&arguments).map_err(BadInput::wrap)?;
    let expected_id = (arguments.payload.read_payload()?.zip(arguments.expires_at_ms))
        .map(|(payload, expires_at_ms)| compute_transaction_id(&payload, expires_at_ms));
    let mut document = Document::read(&arguments.proof).map_err(BadInput::wrap)?;
    for path in &arguments.epochs {
        document.epochs.extend(read_epoch_proofs(path).map_err(BadInput::wrap)?);
    }
    match verify_document(document, &root, &arguments, expected_id).await {
        Ok(verdict @ Verdict { valid: false, code: Some(code), .. }) => {
            if arguments.json {
                let _ = print_json(&verdict);
            }
            bail!("the proof shows that the transaction has failed with code {code}")
        }
        Ok(verdict) if arguments.json => print_json(&verdict),
        Ok(Verdict { level, height, block_hash, id, code, .. }) => {
            let prefix = match (id, code) {
                (Some(id), Some(code)) => format!("transaction {id} has code {code}, certified by "),
                (Some(id), None) => format!("transaction {id} in "),
                (None, _) => String::new(),
            };
            print_line(format!("valid at level {level}: {prefix}block {block_hash} at height {height}"))
        }
        Err(error) => {
            let (valid, summary) = match is_missing_keys(&error) {
                true => (None, "cannot verify the proof"),
                false => (Some(false), "invalid proof"),
            };
            if arguments.json {
                // The exit status must report the invalid proof even if standard output is closed.
                let _ = print_json(&json!({ "valid": valid, "error": format!("{error:#}") }));
            }
            Err(anyhow!("{summary}: {error:#}"))
        }
    }
}
