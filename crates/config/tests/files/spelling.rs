use serde_json::json;
use tiercert_config::{
    EntryLabels, change_address, create_genesis, generate_keys, load_validator, read_genesis, read_roster,
};

use crate::{Ceremony, assert_refused, create_settings, edit_json, setup::initialize_one};

#[test]
fn every_command_refuses_a_malformed_or_multicast_host() {
    let (ceremony, config_path) = initialize_one();
    let hosts = "127.0.0.010 127.0.1 127.0.0.256 127.0.0.1. 2130706433 0x7f.1 0X7F000001 224.0.0.1 \
                 255.255.255.255 0.0.0.1 [ff02::1] [::ffff:224.0.0.1] [::ffff:0.0.0.0] a..example";
    for address in hosts.split(' ').map(|host| format!("{host}:9600")) {
        assert_refused(
            generate_keys(
                &ceremony.get_path("new"),
                EntryLabels { name: "", region: "a", address: &address },
            ),
            "standard notation",
        );
        assert_refused(change_address(&config_path, None, 2, &address, None), "standard notation");
        let mut roster = read_roster(&ceremony.get_entry_paths()).unwrap();
        roster[2].address = address;
        assert_refused(create_genesis(roster, create_settings(), None), "validator 2: the host");
    }
    for host in ["10.0.0.255", "240.0.0.1", "3com.example", "10.0.0.1.example.", "cafe", "[2001:db8::1]"] {
        change_address(&config_path, None, 2, &format!("{host}:9600"), None).unwrap();
    }
}

#[test]
fn two_notations_of_one_address_are_refused() {
    let (ceremony, config_path) = initialize_one();
    for [first, second] in [["[::1]:1", "[0::1]:1"], ["10.0.0.1:1", "[::ffff:10.0.0.1]:1"], ["a:1", "a.:01"]]
    {
        change_address(&config_path, None, 2, first, None).unwrap();
        assert_refused(change_address(&config_path, None, 3, second, None), "are the same address");
        let mut roster = read_roster(&ceremony.get_entry_paths()).unwrap();
        [roster[0].address, roster[3].address] = [first.into(), second.into()];
        assert_refused(create_genesis(roster, create_settings(), None), "are the same address");
    }
}

#[test]
fn two_spellings_of_one_region_are_refused() {
    let ceremony = Ceremony::new();
    let deal_with_regions = |regions: [&str; 2]| {
        let mut roster = read_roster(&ceremony.get_entry_paths()).unwrap();
        for (entry, region) in roster.iter_mut().zip(regions) {
            *entry = tiercert_config::Keys::generate().create_roster_entry(region, &entry.address);
        }
        create_genesis(roster, create_settings(), None)
    };
    for regions in [["Europe", "europe"], ["us-east", "US_east"], ["SÃO PAULO", "são-paulo"]] {
        assert_refused(deal_with_regions(regions), "use one spelling");
    }
    deal_with_regions(["rack-1-11", "rack-11-1"]).unwrap();
}

#[test]
fn a_stored_genesis_with_typing_errors_opens_and_can_be_corrected() {
    let (ceremony, config_path) = initialize_one();
    let genesis_path = ceremony.get_path("1/genesis.json");
    edit_json(&genesis_path, "/validators/2/address", json!("127.0.0.010:1"));
    edit_json(&genesis_path, "/validators/3/address", json!("127.0.1:1"));
    change_address(&config_path, None, 2, "127.0.0.10:1", None).unwrap();
    load_validator(&config_path).unwrap();
    edit_json(&genesis_path, "/validators/3/region", json!("A"));
    assert_eq!(read_genesis(&genesis_path).unwrap().validators[3].region, "A");
}
