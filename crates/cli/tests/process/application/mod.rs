//! Chains with an application.

mod cluster;
mod faults;
mod ledger;
mod limits;

use std::fs;

use crate::support::*;

#[test]
fn init_accepts_only_the_application_genesis_of_the_chain() {
    let workspace = Workspace::new();
    for index in 0..4 {
        workspace.run(&format!("keygen --dir {index} --region a --address 127.0.0.1:{}", 9000 + index));
    }
    for (name, text) in [
        ("app.json", r#"{"chain_id":"a"}"#),
        ("resaved.json", "\u{feff}{\r\n  \"chain_id\": \"a\"\r\n}\r\n"),
        ("other.json", r#"{"chain_id":"b"}"#),
    ] {
        fs::write(workspace.get_path(name), text).unwrap();
    }
    let roster = String::from_iter((0..4).map(|index| format!(" {index}/roster-entry.toml")));
    let genesis = format!("genesis --roster{roster} --out dealer --application-genesis");
    workspace.run(&format!("{genesis} app.json"));

    for role in ["0 --share dealer/shares/share-0.key", "follower --upstream http://127.0.0.1:9004"] {
        let init = format!("init --genesis dealer/genesis.json --dir {role}");
        for (options, message) in [
            ("", "--application-genesis"),
            ("--application-genesis other.json", "application.genesis_hash"),
            ("--application-genesis app.json --application-address 26658", "tcp://HOST:PORT"),
        ] {
            workspace.spawn(&format!("{init} {options}")).assert_exit(2, message);
        }
        workspace.run(&format!("{init} --application-genesis resaved.json --application-command ledger"));
    }
    fs::remove_file(workspace.get_path("resaved.json")).unwrap();
    for directory in ["0", "follower"].map(|name| workspace.get_path(name)) {
        let config = tiercert_config::NodeConfig::read(&directory.join("config.toml")).unwrap();
        let genesis = tiercert_config::read_genesis(&config.genesis).unwrap();
        let options = config.application.unwrap().load_options(&genesis).unwrap();
        assert_eq!(options.address.to_string(), format!("unix://{}/app.sock", directory.display()));
    }
}
