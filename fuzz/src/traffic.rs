//! Real messages, from a simulated cluster.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use bytes::Bytes;
use tiercert_sim::{Config, DiskFault, SECOND, Simulation};
use tiercert_types::{ValidatorIndex, development::Faults};

/// The encoding of the latest message of each type, by its first byte.
pub type LatestMessages = Rc<RefCell<BTreeMap<u8, Bytes>>>;

pub fn record_latest_messages(simulation: &mut Simulation) -> LatestMessages {
    let messages = LatestMessages::default();
    let recorded = messages.clone();
    simulation.observer = Some(Box::new(move |_, _, _, message| {
        let bytes = message.encode();
        recorded.borrow_mut().insert(bytes[0], bytes);
    }));
    messages
}

/// Returns one message of each type that a cluster sends under packet loss, forged shares and a lost disk.
pub fn collect_messages(seed: u64) -> BTreeMap<u8, Bytes> {
    let mut config = Config { seed, byzantine: vec![ValidatorIndex(9)], ..Config::new(10) };
    config.parameters.shard_size = 3;
    let mut simulation = Simulation::new(config);
    let messages = record_latest_messages(&mut simulation);
    simulation.set_faults(9, Faults { forge_probability: 0.5, ..Faults::default() });
    simulation.network.conditions.loss_probability = 0.1;
    for second in 0..20 {
        let transaction = simulation.create_transaction(40, 60_000);
        simulation.submit(1, &transaction);
        simulation.run_for(SECOND).unwrap();
        if second == 10 {
            simulation.replace_disk(0, DiskFault::Empty);
            simulation.start(0);
        }
    }
    messages.take()
}
