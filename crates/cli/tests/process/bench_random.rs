//! `bench run` on random valid scenarios: it never aborts, and never blames a correct cluster.
//!
//! `TIERCERT_SCENARIO_SEEDS=100..200` selects other seeds.

use std::{env, fs};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_bench::scenario::Scenario;

use crate::support::{ClusterSlot, EXECUTABLE, Workspace, wait_for};

/// One for each mode. Each has a change and a fault, and ends within about 15 s.
const DEFAULT_SEEDS: [u64; 4] = [140, 113, 138, 99];
const MODES: [&str; 4] = ["batch", "individual", "serial", "naive_retry"];
/// Their targets stay correct, so any number of them is within the fault model.
const BENIGN_KINDS: [&str; 6] = [
    "'kill'",
    "'stop'",
    "'pause'",
    "'partition'",
    "'partition', direction = 'inbound'",
    "'partition', direction = 'outbound'",
];
/// A scenario has at most one fault of these, on one node.
const FAULTY_KINDS: [&str; 12] = [
    "'wipe_disk'",
    "'rollback_disk'",
    "'damage_disk'",
    "'slow', delay_ms = 700",
    "'clock_skew', offset_ms = 7000",
    "'clock_skew', offset_ms = -600",
    "'forge_shares'",
    "'stale_shares', probability = 0.5",
    "'equivocate'",
    "'corrupt_combine'",
    "'withhold'",
    "'inflate_activity'",
];
const SINGLE_TARGETS: [&str; 11] = [
    "{ count = 1 }",
    "{ count = 1 }",
    "{ validator = 0 }",
    "{ role = 'leader' }",
    "{ role = 'combiner' }",
    "{ role = 'aggregator' }",
    "{ role = 'observer' }",
    "{ group = 'joiners', count = 1 }",
    "{ group = 'leavers', count = 1 }",
    "{ group = 'followers', count = 1 }",
    "{ group = 'archives', count = 1 }",
];
const GROUP_TARGETS: [&str; 6] = [
    "{ count = 'f+1' }",
    "{ fraction = 1.0 }",
    "{ region = 'a' }",
    "{ group = 'followers' }",
    "{ group = 'joiners' }",
    "{ epoch = 1, count = 'f' }",
];

fn draw_item<T: Copy>(generator: &mut ChaCha8Rng, items: &[T]) -> T {
    *items.choose(generator).unwrap()
}

fn draw_fault(generator: &mut ChaCha8Rng, duration_s: u32, is_benign: bool) -> String {
    let kind = draw_item(generator, if is_benign { &BENIGN_KINDS } else { &FAULTY_KINDS });
    let is_group = is_benign && generator.random_bool(0.5);
    let target = draw_item(generator, if is_group { &GROUP_TARGETS } else { &SINGLE_TARGETS });
    let (at_s, length_s) =
        (generator.random_range(0..2 * duration_s), draw_item(generator, &[0.0, 0.5, 2.0, 6.0]));
    let start = format!(", at_s = {}", f64::from(at_s) / 2.0);
    let times = match generator.random_range(0..10) {
        0 => start,
        1 if !is_group => String::new(),
        2 if is_benign => {
            format!("{start}, duration_s = 0.5, jitter_s = 0.5, repeat = {{ count = 2, interval_s = 2 }}")
        }
        _ => format!("{start}, duration_s = {length_s}"),
    };
    if is_group && generator.random_bool(0.1) {
        return format!(
            "{{ kind = 'staggered_partition', target = {target}, at_s = 1, duration_s = 5, stagger_s = 1 }}"
        );
    }
    format!("{{ kind = {kind}, target = {target}{times} }}")
}

/// Returns `text` with the first of the results of `draw_key` that keeps it valid.
fn add_valid_key(text: &str, mut draw_key: impl FnMut() -> String) -> String {
    let candidates = std::iter::repeat_with(|| format!("{text}{}\n", draw_key()));
    candidates.take(1000).find(|candidate| Scenario::parse(candidate, &[]).is_ok()).expect(text)
}

fn draw_scenario(seed: u64) -> String {
    let generator = &mut ChaCha8Rng::seed_from_u64(seed);
    let (region_count, duration_s) = (generator.random_range(1..=3), generator.random_range(6..=12));
    let regions = ["{ name = 'a' }", "{ name = 'b' }", "{ name = 'c' }"][..region_count].join(", ");
    let (validator_count, archive_count) =
        (generator.random_range(4..=7), draw_item(generator, &[0, 0, 1, 2]));
    let mut text = format!(
        "seed = {seed}\nvalidators = {validator_count}\nregions = [{regions}]\nduration_s = {duration_s}\nwarmup_s = 1\n\
         deadline_ms = 20000\nblock_interval_ms = {}\nfollowers = {}\narchives = {archive_count}\n\
         combine = {{ share_width = 1, mode = '{}' }}\n\
         load.transactions_per_second = 20\nload.duplicate_fraction = 0.1\nload.subscribers = 3\nload.expiry_s = 60\n",
        draw_item(generator, &[100, 250, 250, 500, 500, 1000, 3000, 6000]),
        draw_item(generator, &[0, region_count]),
        MODES[seed as usize % MODES.len()],
    );
    if archive_count > 0 && generator.random_bool(0.5) {
        text += "retain_blocks = 10\n";
    }
    match generator.random_range(0..5) {
        0 => text += "load.batches = { transactions_per_second = 200, length = 20 }\n",
        1 => {
            let command =
                format!("'{EXECUTABLE}-ledger' serve --address {{address}} --directory {{directory}}");
            text += &format!("application.command = {command:?}\nload.kind = 'ledger_transfers'\n");
        }
        _ => {}
    }
    let change_count = draw_item(generator, &[0, 0, 1, 1, 2]);
    text = add_valid_key(&text, || {
        let changes = (0..change_count).map(|index| {
            let (count, replaced_count) = (generator.random_range(4..=7), draw_item(generator, &[0, 1, 4]));
            let fraction = draw_item(generator, &[0.0, 0.3]);
            format!("{{ at_s = {index}, validators = {count}, replace = {replaced_count}, max_absent_fraction = {fraction} }}")
        });
        format!("changes = [{}]", Vec::from_iter(changes).join(", "))
    });
    let mut faults = Vec::new();
    for is_benign in [false, true, true] {
        if generator.random_bool(0.6) {
            let mut fault = String::new();
            add_valid_key(&text, || {
                fault = draw_fault(generator, duration_s, is_benign);
                format!("faults = [{fault}]")
            });
            faults.push(fault);
        }
    }
    format!("{text}faults = [{}]\n", faults.join(", "))
}

#[test]
fn random_scenarios_end_with_results_and_without_a_violation() {
    let seeds = env::var("TIERCERT_SCENARIO_SEEDS").map_or(DEFAULT_SEEDS.to_vec(), |text| {
        let (first, end) = text.split_once("..").expect("TIERCERT_SCENARIO_SEEDS must be FIRST..END");
        (first.parse().unwrap()..end.parse().unwrap()).collect()
    });
    let mut failures = Vec::new();
    for seed in seeds {
        let (_slot, workspace, scenario) = (ClusterSlot::acquire(), Workspace::new(), draw_scenario(seed));
        fs::write(workspace.get_path("scenario.toml"), &scenario).unwrap();
        let mut process = workspace.spawn("bench run scenario.toml --out out");
        let status = wait_for("the end of the run", || process.poll_exit());
        let summary = tiercert_report::read_run(&workspace.get_path("out")).ok();
        // A run may end before a catch-up or a change does, above all on a busy machine.
        let expected_code = summary.as_ref().map(|summary| i32::from(!summary.unverified.is_empty()));
        let is_correct =
            status.code() == expected_code && summary.is_some_and(|summary| summary.violations.is_empty());
        println!("== seed {seed}: {status}\n{scenario}{}{}", process.read_stdout(), process.read_stderr());
        failures.extend((!is_correct).then_some(seed));
    }
    assert_eq!(failures, [0; 0], "these seeds aborted or had a violation");
}
