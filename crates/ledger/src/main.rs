//! The `tiercert-ledger` command.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::{self, Path, PathBuf},
};

use anyhow::Context;
use clap::{Parser, value_parser};
use ed25519_dalek::{SigningKey, VerifyingKey};
use tiercert_application::abci::Address;
use tiercert_ledger::{AccountKey, GenesisAccount, GenesisState, Ledger, Store, Transfer, serve_ledger};
use tiercert_types::{ByteArray, Hash};

/// A key file has 64 hex digits.
const MAX_KEY_FILE_BYTES: u64 = 1024;

/// A settlement ledger: the example application of tiercert.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run the ledger as an ABCI application.
    Serve {
        /// Where to listen: unix://PATH or tcp://HOST:PORT. Only the node may be able to reach it.
        #[arg(long)]
        address: Address,
        /// The directory of the ledger's state.
        #[arg(long)]
        directory: PathBuf,
        /// The blocks between two snapshots. A rollback reaches back at least twice as far.
        #[arg(long, value_name = "BLOCKS", default_value_t = 600, value_parser = value_parser!(u64).range(4..))]
        snapshot_interval: u64,
    },
    /// Undo the blocks above a height. Stop the ledger first. The node then executes them again.
    Rollback {
        /// The directory of the ledger's state.
        #[arg(long)]
        directory: PathBuf,
        /// The last height to keep, usually the certified one.
        #[arg(long, value_name = "HEIGHT")]
        app_height: u64,
    },
    /// Create the secret key of an account, and print its public key.
    Keygen {
        /// The new file for the secret key.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print an application genesis.
    Genesis {
        /// An account's public key and its initial balance. Repeat it for each account.
        #[arg(long = "account", value_name = "KEY=BALANCE", required = true, value_parser = parse_account)]
        accounts: Vec<GenesisAccount>,
    },
    /// Sign a transfer, and print the transaction's payload in hex.
    Transfer {
        /// The sender's secret key.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The chain_id of the chain's genesis.json.
        #[arg(long, value_name = "HEX")]
        chain_id: Hash,
        /// The recipient's public key.
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        recipient: AccountKey,
        /// In the smallest unit.
        #[arg(long, value_parser = value_parser!(u64).range(1..))]
        amount: u64,
        /// The number of the sender's earlier transfers.
        #[arg(long)]
        nonce: u64,
    },
}

fn main() -> anyhow::Result<()> {
    let output = match Command::parse() {
        Command::Serve { address, directory, snapshot_interval } => {
            let ledger = Ledger::open(Store::open_or_create(&directory)?, snapshot_interval.try_into()?)?;
            // The open store shows that no other ledger runs in `directory`.
            address.remove_socket_file().with_context(|| format!("cannot listen on {address}"))?;
            return serve_ledger(ledger, &address);
        }
        Command::Rollback { directory, app_height } => {
            Store::open(&directory)?.roll_back(app_height)?;
            format!("the last committed height is now {app_height}")
        }
        Command::Keygen { out } => {
            let key = SigningKey::from_bytes(&rand::random());
            write_key(&out, &key).with_context(|| format!("cannot create {}", out.display()))?;
            const_hex::encode(key.verifying_key())
        }
        Command::Genesis { accounts } => GenesisState { accounts }.encode_file()?,
        Command::Transfer { key, chain_id, recipient, amount, nonce } => {
            let key = read_key(&key).with_context(|| format!("cannot read {}", key.display()))?;
            let transfer =
                Transfer { sender: ByteArray(key.verifying_key().to_bytes()), recipient, amount, nonce };
            const_hex::encode(transfer.sign(&chain_id, &key))
        }
    };
    Ok(writeln!(io::stdout(), "{output}")?)
}

/// Refuses a key for which nobody can sign, since its funds would be lost.
fn parse_public_key(text: &str) -> anyhow::Result<AccountKey> {
    let key: AccountKey = text.parse().ok().context("a key has 64 hex digits")?;
    VerifyingKey::from_bytes(&key.0)
        .ok()
        .filter(|key| !key.is_weak())
        .context("it is no Ed25519 public key")?;
    Ok(key)
}

fn parse_account(text: &str) -> anyhow::Result<GenesisAccount> {
    let (key, balance) = text.split_once('=').context("expected KEY=BALANCE")?;
    Ok(GenesisAccount { key: parse_public_key(key)?, balance: balance.parse()? })
}

fn write_key(path: &Path, key: &SigningKey) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", const_hex::encode(key.as_bytes()))?;
    file.sync_all()?;
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}

fn read_key(path: &Path) -> anyhow::Result<SigningKey> {
    let text = io::read_to_string(File::open(path)?.take(MAX_KEY_FILE_BYTES))?;
    // The decoder's error would quote the secret.
    let bytes = const_hex::decode_to_array(text.trim_start_matches('\u{feff}').trim()).ok();
    Ok(SigningKey::from_bytes(&bytes.context("a secret key has 64 hex digits")?))
}
