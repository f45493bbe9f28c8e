//! Commands erase the secrets that they generate, and no process that holds a key leaves a core dump.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::{Read, Write},
    os::unix::{fs::FileExt, io::OwnedFd, net::UnixStream, process::ExitStatusExt},
    process::{Child, Command, Stdio},
};

use blstrs::{G2Projective, Scalar};
use ff::Field;
use group::Group;
use nix::{
    sys::{
        ptrace::{self, Event, Options},
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::Pid,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use serde_json::Value;
use tiercert_config::{EntryLabels, generate_keys, read_genesis, read_json};
use tiercert_devnet::PortRange;
use tiercert_types::{Hash, Role};

use crate::{
    changes::chain::Chain,
    support::{EXECUTABLE, Workspace, send_signal, wait_for, wait_for_status},
};

const INIT_ARGUMENTS: &str = "init --dir 0 --genesis dealer/genesis.json --share dealer/shares/share-0.key";

#[track_caller]
fn wait_for_event(pid: Pid, expected: Event) {
    match waitpid(pid, None).unwrap() {
        WaitStatus::PtraceEvent(_, _, event) if event == expected as i32 => {}
        status => panic!("expected {expected:?}, found {status:?}"),
    }
}

/// Starts `tiercert` under a tracer, and returns it stopped at its `exec`, with its files `maps` and `mem`.
fn spawn_traced(workspace: &Workspace, arguments: &str) -> (Child, Pid, [File; 2]) {
    let mut command = Command::new("sh");
    command
        .args(["-c", "echo; read line; exec \"$0\" \"$@\"", EXECUTABLE])
        .args(arguments.split_whitespace());
    command.current_dir(workspace.get_path("")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = tiercert_devnet::spawn_child(command).unwrap();
    // The first line shows that the shell has started, so the next `exec` is that of `tiercert`.
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let pid = Pid::from_raw(child.id() as i32);
    let options = Options::PTRACE_O_TRACEEXEC | Options::PTRACE_O_TRACEEXIT | Options::PTRACE_O_EXITKILL;
    ptrace::seize(pid, options).unwrap();
    drop(child.stdin.take());
    wait_for_event(pid, Event::PTRACE_EVENT_EXEC);
    // Once the command has disabled core dumps, only root can open these files.
    (child, pid, ["maps", "mem"].map(|name| File::open(format!("/proc/{pid}/{name}")).unwrap()))
}

/// Returns the content of the writable mappings of a stopped process.
fn read_mappings([mut maps, memory]: [File; 2]) -> Vec<Vec<u8>> {
    let read_mapping = |line: &str| {
        let mut bounds = line.split(['-', ' ']).map(|bound| u64::from_str_radix(bound, 16).unwrap());
        let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut bytes, start).unwrap();
        bytes
    };
    let text = std::io::read_to_string(&mut maps).unwrap();
    text.lines().filter(|line| line.contains(" rw")).map(read_mapping).collect()
}

/// Runs `tiercert` under a tracer, and returns the content of its writable mappings when it has called `exit`.
fn capture_memory_at_exit(workspace: &Workspace, arguments: &str) -> Vec<Vec<u8>> {
    let (mut child, pid, files) = spawn_traced(workspace, arguments);
    ptrace::cont(pid, None).unwrap();
    wait_for_event(pid, Event::PTRACE_EVENT_EXIT);
    let mappings = read_mappings(files);
    ptrace::detach(pid, None).unwrap();
    assert!(child.wait().unwrap().success());
    mappings
}

/// The fragments of 64 bits of each form of some secrets. A freed heap block loses only its first bytes, and a
/// spilled register holds one limb, so a search for whole values would miss both.
#[derive(Default)]
struct Fragments {
    binary: HashMap<[u8; 8], String>,
    hex: HashMap<[u8; 16], String>,
}

impl Fragments {
    fn add_bytes(&mut self, name: &str, bytes: [u8; 32]) {
        for &fragment in bytes.as_chunks::<8>().0 {
            self.binary.insert(fragment, name.into());
            self.binary.insert(u64::from_be_bytes(fragment).to_le_bytes(), name.into());
            self.hex.insert(const_hex::encode(fragment).as_bytes().try_into().unwrap(), name.into());
        }
    }

    /// Adds the canonical and the Montgomery form.
    fn add_scalar(&mut self, name: &str, scalar: Scalar) {
        self.add_bytes(name, scalar.to_bytes_be());
        self.add_bytes(name, (scalar * Scalar::from(2).pow_vartime([256])).to_bytes_be());
    }

    /// Returns the names of the secrets that `mappings` hold, or that a generator with a seed in them yields.
    fn find_secrets(&self, mappings: &[Vec<u8>]) -> BTreeSet<String> {
        const PAGE_BYTES: usize = 4096;
        let mut names = BTreeSet::new();
        let pages = mappings.iter().flat_map(|bytes| {
            let get_page = |start| &bytes[start..bytes.len().min(start + PAGE_BYTES + 32)];
            (0..bytes.len()).step_by(PAGE_BYTES).map(get_page)
        });
        for page in pages.filter(|page| **page != [0; PAGE_BYTES + 32][..page.len()]) {
            names.extend(page.array_windows().filter_map(|window| self.binary.get(window)).cloned());
            names.extend(page.array_windows().filter_map(|window| self.hex.get(window)).cloned());
            let seeds = page.array_windows::<32>().step_by(4);
            for seed in seeds.filter(|seed| !seed.as_chunks::<4>().0.contains(&[0; 4])) {
                let mut generator = StdRng::from_seed(*seed);
                let mut outputs = (0..32).map(|_| generator.next_u64().to_le_bytes());
                let name = outputs.find_map(|output| self.binary.get(&output));
                names.extend(name.map(|name| format!("the seed of {name}")));
            }
        }
        names
    }

    /// Asserts that `mappings` hold none of the secrets, but do hold `public_bytes`, as a control of the search.
    #[track_caller]
    fn assert_absent(mut self, mappings: &[Vec<u8>], public_bytes: [u8; 32]) {
        self.add_bytes("the public control", public_bytes);
        assert_eq!(Vec::from_iter(self.find_secrets(mappings)), ["the public control"]);
    }
}

fn parse_bytes(value: &Value) -> [u8; 32] {
    value.as_str().unwrap().parse::<Hash>().unwrap().0
}

fn parse_scalar(value: &Value) -> Scalar {
    Scalar::from_bytes_be(&parse_bytes(value)).unwrap()
}

fn read_share(workspace: &Workspace, index: u16) -> Vec<Scalar> {
    let file: Value = read_json(&workspace.get_path(&format!("dealer/shares/share-{index}.key"))).unwrap();
    file["share_secret"].as_array().unwrap().iter().map(parse_scalar).collect()
}

/// Returns the coefficients of the polynomial that has `values` at 1, 2, 3..., from Newton's form.
fn interpolate_polynomial(values: &[Scalar]) -> Vec<Scalar> {
    let mut terms = values.to_vec();
    for order in 1..terms.len() {
        let divisor = Scalar::from(order as u64).invert().unwrap();
        (order..terms.len())
            .rev()
            .for_each(|index| terms[index] = (terms[index] - terms[index - 1]) * divisor);
    }
    for start in (0..terms.len() - 1).rev() {
        for index in start..terms.len() - 1 {
            terms[index] = terms[index] - terms[index + 1] * Scalar::from(start as u64 + 1);
        }
    }
    terms
}

/// Generates the keys of one validator per port in the directories `0`, `1`..., and returns the roster files.
fn generate_roster(workspace: &Workspace, ports: impl Iterator<Item = u16>) -> String {
    let generate_entry = |(index, port): (usize, u16)| {
        generate_keys(
            &workspace.get_path(&index.to_string()),
            EntryLabels { name: "", region: "a", address: &format!("127.0.0.1:{port}") },
        )
        .unwrap();
        format!("{index}/roster-entry.toml ")
    };
    ports.enumerate().map(generate_entry).collect()
}

#[test]
fn genesis_erases_the_polynomial_the_shares_and_their_seed() {
    // More than 16 validators are dealt on several threads, and a share file of width 9 outgrows small buffers.
    for (validator_count, share_width) in [(4, 1), (40, 9)] {
        let workspace = Workspace::new();
        let roster = generate_roster(&workspace, 1..=validator_count);
        let arguments = format!("genesis --roster {roster} --out dealer --share-width {share_width}");
        let mappings = capture_memory_at_exit(&workspace, &arguments);

        let values: Vec<_> = (0..validator_count).flat_map(|index| read_share(&workspace, index)).collect();
        let genesis = read_genesis(&workspace.get_path("dealer/genesis.json")).unwrap();
        let polynomial = interpolate_polynomial(&values[..share_width * genesis.threshold]);
        assert_eq!((G2Projective::generator() * polynomial[0]).to_compressed(), genesis.group_key.0);

        let mut fragments = Fragments::default();
        fragments.add_scalar("the group secret", polynomial[0]);
        polynomial[1..].iter().for_each(|&coefficient| fragments.add_scalar("a coefficient", coefficient));
        values.iter().for_each(|&value| fragments.add_scalar("a share", value));
        fragments.assert_absent(&mappings, genesis.chain_id.0);
    }
}

/// Returns the fragments of the vote key and the transport key in `directory`.
fn read_key_fragments(workspace: &Workspace, directory: &str) -> Fragments {
    let read_key = |kind: &str| {
        read_json::<Value>(&workspace.get_path(&format!("{directory}/{kind}.key"))).unwrap()
            [format!("{kind}_secret")]
        .take()
    };
    let mut fragments = Fragments::default();
    fragments.add_scalar("the vote key", parse_scalar(&read_key("vote")));
    fragments.add_bytes("the transport key", parse_bytes(&read_key("transport")));
    fragments
}

#[test]
fn keygen_erases_the_keys_and_their_seed() {
    let workspace = Workspace::new();
    let mappings = capture_memory_at_exit(&workspace, "keygen --region a --address 127.0.0.1:1");
    let roster = tiercert_config::read_roster(&[workspace.get_path("roster-entry.toml")]).unwrap();
    read_key_fragments(&workspace, ".").assert_absent(&mappings, roster[0].transport_key.0);
}

#[test]
fn init_erases_the_keys_and_the_share() {
    let workspace = Workspace::new();
    workspace.run(&format!(
        "genesis --roster {} --out dealer --share-width 9",
        generate_roster(&workspace, 1..=4)
    ));
    let mappings = capture_memory_at_exit(&workspace, INIT_ARGUMENTS);
    let mut fragments = read_key_fragments(&workspace, "0");
    read_share(&workspace, 0).into_iter().for_each(|value| fragments.add_scalar("the share", value));
    fragments
        .assert_absent(&mappings, read_genesis(&workspace.get_path("0/genesis.json")).unwrap().chain_id.0);
}

#[test]
fn leaver_erases_its_vote_key_and_its_share_in_memory() {
    let mut chain = Chain::start();
    let read_value = |name: &str| read_json::<Value>(&chain.get_path(3, name)).unwrap();
    let mut fragments = Fragments::default();
    fragments.add_scalar("the vote key", parse_scalar(&read_value("vote.key")["vote_secret"]));
    fragments.add_scalar("the share", parse_scalar(&read_value("share.key")["share_secret"][0]));
    chain.kill_nodes(&[3]);
    let (mut child, pid, files) =
        spawn_traced(&chain.workspace, "node --log-level off --config node-3/config.toml");
    ptrace::detach(pid, None).unwrap();
    chain.wait_until_ready(3, Role::Validator);
    chain.start_joiners(&[4]);
    chain.change_members(&[0, 1, 2, 4], "");
    wait_for("the erasure", || (!chain.get_path(3, "vote.key").exists()).then_some(()));
    send_signal(child.id(), Signal::STOP);
    waitpid(pid, Some(WaitPidFlag::WUNTRACED)).unwrap();
    let mappings = read_mappings(files);
    child.kill().unwrap();
    child.wait().unwrap();
    fragments.assert_absent(&mappings, read_genesis(&chain.get_path(3, "genesis.json")).unwrap().chain_id.0);
}

#[test]
fn leaver_without_peers_repeats_an_erasure_that_failed() {
    let mut chain = Chain::start();
    chain.run_program("cp -a node-3/vote.key node-3/share.key .");
    chain.start_joiners(&[4]);
    chain.change_members(&[0, 1, 2, 4], "");
    let paths = ["vote.key", "share.key"].map(|name| chain.get_path(3, name));
    let wait_for_erasure =
        || wait_for("the erasure", || paths.iter().all(|path| !path.exists()).then_some(()));
    wait_for_erasure();
    chain.kill_nodes(&[0, 1, 2, 3, 4]);
    // As if the files had been read-only.
    chain.run_program("cp -a vote.key share.key node-3");
    chain.spawn_nodes(&[3]);
    wait_for_erasure();
}

/// Runs `tiercert` with the highest core size limit, and aborts it once `wait_until_keys_are_used` returns.
#[track_caller]
fn assert_no_core_dump(workspace: &Workspace, arguments: &str, wait_until_keys_are_used: impl FnOnce()) {
    // Standard output is a full socket, so a command blocks when it prints its result.
    let (mut stdout, _reader) = UnixStream::pair().unwrap();
    stdout.set_nonblocking(true).unwrap();
    while stdout.write(&[0; 4096]).is_ok() {}
    stdout.set_nonblocking(false).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -c \"$(ulimit -H -c)\"; exec \"$0\" \"$@\"", EXECUTABLE]);
    command.args(arguments.split_whitespace()).current_dir(workspace.get_path(""));
    command.stdout(OwnedFd::from(stdout)).stderr(File::create(workspace.get_path("aborted.log")).unwrap());
    let mut child = tiercert_devnet::spawn_child(command).unwrap();
    wait_until_keys_are_used();
    send_signal(child.id(), Signal::ABORT);
    let status = child.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false), "{arguments}");
}

#[test]
fn no_command_that_holds_a_key_dumps_core() {
    let (workspace, ports) = (Workspace::new(), PortRange::reserve(5, None).unwrap());
    let roster = generate_roster(&workspace, (0..4).map(|index| ports.get_port(index)));
    let api_address = format!("127.0.0.1:{}", ports.get_port(4));
    for (arguments, last_file) in [
        ("keygen --dir new --region a --address 127.0.0.1:1".into(), "new/roster-entry.toml"),
        (format!("genesis --roster {roster} --out dealer"), "dealer/genesis.json"),
        (format!("{INIT_ARGUMENTS} --api-address {api_address}"), "0/config.toml"),
    ] {
        let wait_for_file = || wait_for(last_file, || workspace.get_path(last_file).exists().then_some(()));
        assert_no_core_dump(&workspace, &arguments, wait_for_file);
    }
    let wait_for_api = || drop(wait_for_status(&format!("http://{api_address}"), |_| true));
    assert_no_core_dump(&workspace, "node --config 0/config.toml", wait_for_api);
}
