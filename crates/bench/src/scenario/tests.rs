use std::path::Path;

use super::*;

fn parse(text: &str, overrides: &[&str]) -> Result<Scenario, String> {
    let overrides: Vec<String> = overrides.iter().map(|text| text.to_string()).collect();
    Scenario::parse(text, &overrides).map_err(|error| error.to_string())
}

#[test]
fn zaredo_file_shows_every_default() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/zaredo.toml");
    let scenario = Scenario::read(&path, &["faults=[]".into()]).unwrap();
    assert_eq!(scenario, Scenario::default());
    assert_eq!(scenario.get_region_sizes(), [334, 333, 333]);
}

#[test]
fn errors_name_the_key_and_the_line() {
    for (text, expected) in [
        ("seed = 2", "key `validators`: is required"),
        ("validators = 3", "line 1: key `validators`: must be from 4 to 4000, not 3"),
        ("validators = 4\n\n[load]\nsendres = 1", "line 4: key `load.sendres`: unknown field"),
        ("validators = 4\n[combine]\nmode = \"fast\"", "line 3: key `combine.mode`: unknown variant"),
        ("validators = 4\nduration_s = nan", "line 2: key `duration_s`"),
        ("validators = 4\n[[faults]]\nkind = \"slow\"\ntarget.count = 1", "line 2: key `faults[0].delay_ms`"),
        (
            "validators = 4\n[[faults]]\nkind = \"kill\"\ntarget.count = 5",
            "line 4: key `faults[0].target.count`",
        ),
        ("validators = 4\nregions = [{ name = \"x\" }, { name = \"y\" }]", "no link between \"x\" and \"y\""),
        ("validators = 4\nname = ", "line 2"),
        ("validators = 4\n[[changes]]\nat_s = 1\nvalidators = 3", "line 4: key `changes[0].validators`"),
        (
            "validators = 4\nchanges = [{ at_s = 1, validators = 9, replace = 5 }]",
            "must be from 0 to 4, not 5",
        ),
        (
            "validators = 4\nchanges = [{ at_s = 2, validators = 5 }, { at_s = 1, validators = 6 }]",
            "`changes[1].at_s`: must be from 2 to 120",
        ),
        (
            "validators = 3000\nchanges = [{ at_s = 1, validators = 3000, replace = 3000 }]",
            "need 6000 validators",
        ),
        ("validators = 4\nfaults = [{ kind = 'kill', target.epoch = 1 }]", "must be from 0 to 0, not 1"),
        ("validators = 4\nfaults = [{ kind = 'kill', target.group = 'joiners' }]", "without any node"),
        (
            "validators = 4\nfollowers = 3\nfaults = [{ kind = 'partition', target.group = 'followers' }]",
            "cannot be `followers` for kind `partition`",
        ),
        ("validators = 4\nexpect.max_activation_s = 1", "needs an entry in `changes`"),
        ("validators = 4\nload.kind = 'ledger_transfers'", "needs the ledger as `[application]`"),
        (
            "validators = 4\nload.kind = 'ledger_transfers'\napplication = { command = 'x', genesis = 'y' }",
            "`application.genesis`: must be absent",
        ),
        ("validators = 4\nfaults = [{ kind = 'stop', target.validator = 4 }]", "must be from 0 to 3, not 4"),
        (
            "validators = 4\nfaults = [{ kind = 'stop', target.count = 1, jitter_s = 1 }]",
            "at_s`: is required",
        ),
        (
            "validators = 4\n[[faults]]\nkind = 'stop'\ntarget.count = 1\nat_s = 1\nrepeat = { count = 3, interval_s = 60 }",
            "last occurrence at 121 s",
        ),
        ("validators = 4\nexpect.min_completed_transaction_fraction = 25", "must be from 0 to 1, not 25"),
        (
            "validators = 4\nnetwork.loss_percent = 1",
            "`network.loss_percent`: needs `network.emulate_packets",
        ),
        ("validators = 4\nnetwork = { emulate_packets = true, mtu = 100 }", "must be from 576 to 65535"),
        (
            "validators = 4\nnetwork.changes = [{ udp_mtu = 0 }]",
            "`network.changes`: needs `network.emulate_packets",
        ),
        (
            "validators = 4\nnetwork = { emulate_packets = true, changes = [{ region = 'x' }] }",
            "`network.changes[0].region`: no region",
        ),
        ("validators = 4\nexpect.max_p99_ratio = 1.15", "needs a fault or a burst"),
        ("validators = 4\nexpect.min_throughput_fraction = 0.9", "needs a burst within the warm-up"),
        ("validators = 4\nexpect.min_completed_sender_fraction.light = 1", "names no entry"),
        (
            "validators = 4\nload.named_senders = [{ name = \"x\", entry = 4, transactions_per_second = 1 }]",
            "`load.named_senders[0].entry`: must be from 0 to 3",
        ),
    ] {
        let message = parse(text, &[]).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn overrides_take_dotted_keys_and_array_indices() {
    let overrides = [
        "validators=7",
        "combine.mode=serial",
        "regions[1].weight=2",
        "faults.0={ kind = \"kill\", target = { count = \"f\" } }",
        "faults[0].at_s=3",
    ];
    let scenario = parse("validators = 4", &overrides).unwrap();
    assert_eq!(scenario.parameters.combine_mode, CombineMode::Serial);
    assert_eq!(scenario.get_region_sizes(), [2, 3, 2]);
    assert_eq!((scenario.faults[0].at_s, scenario.faults[0].target.get_size(7, 7)), (Some(3.0), 2));
}

#[test]
fn errors_in_overrides_name_the_override() {
    for assignment in ["validators=many", "load.rate=5", "faults.3.kind=kill", "seed", "validators.x=1"] {
        let message = parse("validators = 4", &[assignment]).unwrap_err();
        assert!(message.starts_with(&format!("--set {assignment}: ")), "{message}");
    }
}

#[test]
fn byte_order_mark_and_crlf_are_accepted() {
    assert_eq!(parse("\u{feff}validators = 5\r\nseed = 9\r\n", &[]).unwrap().seed, 9);
}

#[test]
fn floor_follows_shortest_paths_and_quorum_sizes() {
    // With 501 validators a quorum needs all three regions, and b reaches c through a in 100 ms.
    assert_eq!(parse("validators = 501", &[]).unwrap().compute_floor_ms(), 300.0);
    // Two regions are exactly a quorum of 1,000, unless some of their validators are offline.
    assert!(parse("validators = 1000", &[]).unwrap().compute_floor_ms() < 300.0);
    let offline = "faults.0={ kind = \"kill\", target.fraction = 0.02 }";
    assert_eq!(parse("validators = 1000", &[offline]).unwrap().compute_floor_ms(), 300.0);
    // Region a alone is a quorum, so the worst case is from c to a and back.
    assert_eq!(parse("validators = 100", &["regions.0.weight=8"]).unwrap().compute_floor_ms(), 160.0);
}

#[test]
fn every_shipped_scenario_is_valid_at_any_size() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let entries = ["", "failures", "faults", "five-regions", "links", "ordinary", "scale"]
        .into_iter()
        .flat_map(|name| root.join(name).read_dir().unwrap());
    let paths: Vec<_> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_some()).collect();
    assert!(paths.len() > 20);
    for (path, count) in paths.iter().flat_map(|path| [(path, 10), (path, 2000)]) {
        let scenario = Scenario::read(path, &[format!("validators={count}")]).unwrap();
        assert_eq!(path.file_stem().unwrap().to_str(), Some(&scenario.name[..]));
    }
    // These fix the size of every epoch.
    for entry in root.join("changes").read_dir().unwrap() {
        Scenario::read(&entry.unwrap().path(), &[]).unwrap();
    }
}

#[test]
fn accounts_outlast_a_halt() {
    let text = "validators = 4\napplication.command = 'ledger'\nload.kind = 'ledger_transfers'";
    let count_accounts =
        |overrides: &[&str]| parse(text, overrides).map(|scenario| scenario.count_accounts());
    assert_eq!(count_accounts(&[]), Ok(20_000));
    assert_eq!(count_accounts(&["faults=[{kind='kill',target.count=4,at_s=0,duration_s=60}]"]), Ok(95_000));
    assert!(count_accounts(&["load.accounts=1"]).unwrap_err().contains("must be from 2 to 2000000"));
}
