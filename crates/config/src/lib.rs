//! The files of an operator: keys, roster, genesis and validator configuration.
//!
//! The setup is [`generate_keys`] by each operator, [`create_genesis`] by the dealer, and [`initialize_validator`]
//! by each operator. A follower needs only [`initialize_follower`]. Both start from [`load_node`].

#![forbid(unsafe_code)]

mod address;
mod application;
mod archive;
mod ceremony;
mod change;
mod error;
mod file;
mod follower;
mod genesis;
mod joiner;
mod keys;
mod leftovers;
mod node;
mod privileges;
mod roster;
mod secrets;
mod setup;
mod setup_chain;
mod spelling;
mod vote_log;

pub use address::{AddressChange, MovedAddresses, change_address, read_stored_epoch};
pub use application::{APPLICATION_GENESIS_FILE, ApplicationConfig, ApplicationGenesisFile};
pub use archive::{check_archive, mark_archive};
pub use ceremony::{ChainSettings, create_genesis, write_dealing};
pub use change::{ChangeRequest, create_change, read_change, write_change};
pub use error::{Error, Result};
pub use file::{
    erase_file, read_json, read_text, read_toml, read_toml_text, replace_json, replace_public_file,
    write_with_one_sync,
};
pub use follower::{FollowerOptions, initialize_follower, install_follower};
pub use genesis::{GENESIS_FILE, read_client_genesis, read_genesis};
pub use joiner::{install_joiner, install_keys, install_roster_entry};
pub use keys::{EntryLabels, Keys, ROSTER_ENTRY_FILE, generate_keys, rewrite_roster_entry};
pub use node::{ApiConfig, CONFIG_FILE, DATA_DIRECTORY, DevelopmentConfig, NodeConfig};
pub use privileges::{switch_to_directory_owner, switch_to_node_owner};
pub use roster::{list_roster_files, read_roster, write_roster};
pub use secrets::{CeremonyKeys, KeyHandles, NodeKeys, erase_keys, is_erasure_recorded};
pub use setup::{
    InitOptions, Initialization, NodeSetup, ValidatorSetup, initialize_validator, install_validator,
    load_node, load_validator,
};
pub use setup_chain::{SetupChain, SetupChainOptions};
pub use tiercert_dkg::RosterEntry;
pub use tiercert_types::rules::VALIDATOR_COUNTS;
pub use vote_log::{check_directory_owner, mark_log_current, mark_log_restored};
