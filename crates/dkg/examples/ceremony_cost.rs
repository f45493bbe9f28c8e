//! Measures one validator's CPU time and peak memory in a change that grows the set.
//!
//! Usage: `ceremony_cost OLD_COUNT NEW_COUNT SHARE_WIDTH [ABSENT_COUNT [FAULTY_DEALER_COUNT]]`
//!
//! It first runs all validators in one thread to record the blocks, which takes minutes for 1,000. It then starts
//! itself again as validator 0, a dealer and a member of both sets, which replays the blocks alone.

use std::{env, fs, io, path::Path, process::Command, sync::Arc, time::Duration};

use bytes::Bytes;
use tiercert_crypto::{get_thread_cpu_time, testing::TestChain};
use tiercert_dkg::{
    Ceremony, Checkpoint, Participant, Step,
    testing::{Cluster, Defect, ELIGIBLE},
};
use tiercert_types::{Epoch, EpochInfo, Header, Height};

/// The directory of the recorded blocks, in the measured process.
const BLOCKS_VARIABLE: &str = "CEREMONY_COST_BLOCKS";
const REPEAT_COUNT: usize = 3;

struct Arguments {
    old_count: usize,
    new_count: usize,
    share_width: usize,
    absent_count: usize,
    faulty_dealer_count: usize,
}

fn record_blocks(arguments: &Arguments, path: &Path) -> io::Result<()> {
    let mut cluster = Cluster::new(arguments.old_count, arguments.share_width, arguments.new_count);
    cluster.nodes.iter_mut().rev().take(arguments.absent_count).for_each(|node| node.is_online = false);
    cluster.start_change(&cluster.create_change(0..arguments.new_count));
    cluster.run_until(Step::Deal);
    for dealer in 1..=arguments.faulty_dealer_count {
        for chunks in cluster.get_forger(dealer).create_dealing(Some(Defect::WrongConstant)).chunks(32) {
            cluster.append_chunks(chunks);
        }
    }
    for step in [Step::Attest, Step::Mask, Step::Ready] {
        cluster.run_until(step);
        let byte_count: usize = cluster.blocks.iter().map(|(_, system_data)| system_data.len()).sum();
        println!("{step:?} after {} blocks and {:.1} MB", cluster.blocks.len(), byte_count as f64 / 1e6);
    }
    let mut blocks = cluster.blocks.iter();
    blocks.try_for_each(|block| fs::write(path.join(block.0.height.to_string()), borsh::to_vec(block)?))
}

fn read_block(directory: &Path, height: Height) -> io::Result<(Header, Bytes)> {
    borsh::from_slice(&fs::read(directory.join(height.to_string()))?)
}

fn add_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = get_thread_cpu_time();
    let result = operation();
    *total += get_thread_cpu_time() - start;
    result
}

fn measure_replay(arguments: &Arguments, path: &Path) -> io::Result<()> {
    let chain = TestChain::new(arguments.old_count, arguments.share_width);
    let current = Arc::new(EpochInfo::from(&*chain.genesis));
    let mut participant =
        Participant::new(chain.vote_secrets[0].clone(), Some(chain.share_secrets[0].clone()))
            .with_dealing_seed(current.members[0].transport_key.0);
    let directory = path.to_owned();
    let read_system_data = move |height| read_block(&directory, height).map(|(_, system_data)| system_data);
    let mut ceremony = Ceremony::new(&chain.genesis, current, Checkpoint::new(Epoch::ZERO, Height(1)))
        .with_stored_blocks(Ceremony::CACHED_BYTES, read_system_data);
    let [mut public_time, mut private_time] = [Duration::ZERO; 2];
    while ceremony.get_next_epoch().is_none() {
        let (header, system_data) = read_block(path, ceremony.get_next_height())?;
        add_cpu_time(&mut public_time, || ceremony.apply_block(&header, &system_data))?;
        add_cpu_time(&mut private_time, || participant.collect_chunks(&ceremony, &ELIGIBLE))?;
    }
    add_cpu_time(&mut private_time, || participant.derive_share(&ceremony)).map_err(io::Error::other)?;
    let status = fs::read_to_string("/proc/self/status")?;
    let peak_memory =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("Linux reports VmHWM");
    println!(
        "Ceremony {public_time:.2?}, Participant {private_time:.2?}, peak memory {}",
        peak_memory.trim()
    );
    Ok(())
}

fn main() -> io::Result<()> {
    let numbers = env::args().skip(1).map(|text| text.parse().map_err(io::Error::other));
    let mut numbers: Vec<usize> = numbers.collect::<io::Result<_>>()?;
    if !(3..=5).contains(&numbers.len()) {
        return Err(io::Error::other(
            "expected OLD_COUNT NEW_COUNT SHARE_WIDTH [ABSENT_COUNT [FAULTY_DEALER_COUNT]]",
        ));
    }
    numbers.resize(5, 0);
    let [old_count, new_count, share_width, absent_count, faulty_dealer_count] =
        std::array::from_fn(|index| numbers[index]);
    let arguments = Arguments { old_count, new_count, share_width, absent_count, faulty_dealer_count };
    if let Some(path) = env::var_os(BLOCKS_VARIABLE) {
        return measure_replay(&arguments, path.as_ref());
    }
    let directory = tempfile::tempdir()?;
    record_blocks(&arguments, directory.path())?;
    for _ in 0..REPEAT_COUNT {
        let status = Command::new(env::current_exe()?)
            .args(env::args().skip(1))
            .env(BLOCKS_VARIABLE, directory.path())
            .status()?;
        assert!(status.success(), "the measured process ended with {status}");
    }
    Ok(())
}
