use std::fs;

use serde_json::{Value, json};
use tiercert_config::{ChainSettings, create_genesis, read_genesis, read_roster, write_dealing};

use crate::{Ceremony, assert_refused, create_settings, edit_json, edit_text};

#[test]
fn refuses_each_invalid_field_by_name() {
    let ceremony = Ceremony::new();
    let (original, path) = (ceremony.get_path("dealer/genesis.json"), ceremony.get_path("edited.json"));
    let validators = read_genesis(&original).unwrap().validators;
    for (pointer, value, expected) in [
        ("/version", json!(2), "version 2 is newer"),
        ("/threshold", json!(2), "threshold is 2, but must be n - f = 3"),
        ("/threshold", json!("3"), "threshold: invalid type"),
        ("/block_interval_ms", json!(0), "block_interval_ms is 0"),
        ("/share_width", json!(100_000), "share_width is 100000"),
        ("/parameters/shard_size", json!(0), "parameters.shard_size is 0"),
        ("/parameters/combine_mode", json!("serial"), "requires `development`"),
        ("/validators", json!(validators[..3]), "number of validators is 3, but must be from 4 to 4000"),
        ("/validators", json!(vec![&validators[0]; 4001]), "number of validators is 4001"),
        ("/validators/2/index", json!(3), "validators[2].index is 3"),
        ("/validators/2/region", json!(""), "validator 2: region"),
        ("/validators/2/address", json!("host"), "validator 2: address"),
        ("/validators/2/address", json!("0.0.0.0:9000"), "validator 2: address"),
        ("/validators/2/address", json!("HOST-1:9000"), "validators 1 and 2 have the same address"),
        ("/validators/2/vote_key", json!("00"), "validators[2].vote_key"),
        ("/validators/2/vote_key", json!(validators[0].vote_key), "0 and 2 have the same vote_key"),
        ("/validators/2/transport_key", json!(validators[0].transport_key), "the same transport_key"),
    ] {
        fs::copy(&original, &path).unwrap();
        edit_json(&path, pointer, value);
        assert_refused(read_genesis(&path), expected);
    }
    fs::write(&path, r#"{"version": 7, "members": []}"#).unwrap();
    assert_refused(read_genesis(&path), "version 7 is newer");
}

#[test]
fn later_parameters_are_written_outside_parameters_and_read_from_either_section() {
    let ceremony = Ceremony::new();
    let (original, path) =
        (read_genesis(&ceremony.get_path("dealer/genesis.json")).unwrap(), ceremony.get_path("new.json"));
    let released = json!(original);
    assert_eq!(released["parameters"].as_object().unwrap().len(), 7, "clients of 0.4.0 reject any other key");
    assert_eq!(released.get("extended_parameters"), None);
    assert_eq!(original.parameters.max_transactions_per_second, 64_000);
    let read_edited = |in_parameters: Option<u64>, extended: Value| {
        let mut document = released.clone();
        document["extended_parameters"] = extended;
        if let Some(rate) = in_parameters {
            document["parameters"]["max_transactions_per_second"] = json!(rate);
        }
        fs::write(&path, document.to_string()).unwrap();
        read_genesis(&path)
    };
    let extended = json!({"max_transactions_per_second": 250_000});
    for raised in
        [read_edited(None, extended.clone()).unwrap(), read_edited(Some(250_000), json!({})).unwrap()]
    {
        assert_eq!(raised.parameters.max_transactions_per_second, 250_000);
        assert_eq!(raised.compute_chain_id(), original.chain_id);
        for written in [json!(raised), json!(raised.to_compact())] {
            assert_eq!(
                (&written["parameters"], &written["extended_parameters"]),
                (&released["parameters"], &extended)
            );
        }
    }
    assert_refused(
        read_edited(Some(1000), extended),
        "differs from extended_parameters.max_transactions_per_second",
    );
    assert_refused(read_edited(None, json!({"max_rate": 1})), "extended_parameters.max_rate");
    assert_refused(read_edited(Some(99), json!({})), "max_transactions_per_second is 99");
}

#[test]
fn refuses_an_endless_file_at_the_size_limit() {
    assert_refused(read_genesis("/dev/zero".as_ref()), "exceeds the limit");
}

#[test]
fn concatenated_entries_saved_on_windows_are_the_same_roster() {
    let ceremony = Ceremony::new();
    let (entry_paths, path) = (ceremony.get_entry_paths(), ceremony.get_path("roster.toml"));
    let text: String = entry_paths.iter().map(|path| fs::read_to_string(path).unwrap()).collect();
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(read_roster(&[path]).unwrap(), read_roster(&entry_paths).unwrap());
}

#[test]
fn refuses_an_unknown_roster_key_with_its_line() {
    let ceremony = Ceremony::new();
    let entry_paths = ceremony.get_entry_paths();
    edit_text(&entry_paths[1], |text| text.replace("region =", "zone ="));
    assert!(assert_refused(read_roster(&entry_paths), "unknown field `zone`").contains("line 2"));
}

#[test]
fn the_dealer_refuses_a_wrong_proof_of_possession_and_a_zero_width() {
    let mut roster = read_roster(&Ceremony::new().get_entry_paths()).unwrap();
    let settings = ChainSettings { share_width: 0, ..create_settings() };
    assert_refused(create_genesis(roster.clone(), settings, None), "share_width is 0");
    roster[3].proof_of_possession = roster[0].proof_of_possession;
    assert_refused(create_genesis(roster, create_settings(), None), "proof_of_possession of validator 3");
}

#[test]
fn a_dealing_is_never_overwritten() {
    let ceremony = Ceremony::new();
    let read_share = || fs::read(ceremony.get_path("dealer/shares/share-0.key")).unwrap();
    let share = read_share();
    fs::remove_file(ceremony.get_path("dealer/genesis.json")).unwrap();
    let roster = read_roster(&ceremony.get_entry_paths()).unwrap();
    let (genesis, shares) = create_genesis(roster, create_settings(), None).unwrap();
    assert_refused(write_dealing(&ceremony.get_path("dealer"), &genesis, shares), "already exists");
    assert_eq!(read_share(), share);
}

#[test]
fn refuses_a_transport_key_that_is_no_point_or_has_a_small_order() {
    let ceremony = Ceremony::new();
    // The points with y = 0 and y = 1 have the orders 4 and 1. None has y = 2, and that with y = 3 is outside the subgroup.
    for ordinate in 0..4 {
        let mut roster = read_roster(&ceremony.get_entry_paths()).unwrap();
        roster[3].transport_key.0 = std::array::from_fn(|index| if index == 0 { ordinate } else { 0 });
        assert_refused(
            create_genesis(roster, create_settings(), None).map(drop),
            "transport_key of validator 3",
        );
    }
}
