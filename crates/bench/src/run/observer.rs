//! The observers: clients that follow and verify the finality streams. Each stream has a thread of its own.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use tiercert_client::{Client, FollowEvent, Options, Start};
use tiercert_types::{Epoch, Level};
use tokio::runtime::Runtime;

use super::context::{Context, start_runtime};
use crate::history::{Event, Observation};

/// How often an observer that follows another region looks for a validator in its own.
const RETURN_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Observers {
    /// For each stream, the slot time of its last block.
    slot_times_us: Vec<(Level, Arc<AtomicI64>)>,
    _runtimes: Vec<Runtime>,
}

impl Observers {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        let (mut slot_times_us, mut runtimes) = (Vec::new(), Vec::new());
        let observers = context.plan.observers.iter().enumerate();
        for (observer, planned) in observers.filter(|(_, planned)| planned.host == context.host) {
            for level in Level::ALL {
                let stream = Stream {
                    context: context.clone(),
                    client: context.create_client(Options::default())?,
                    observer,
                    level,
                    validators: planned.validators.clone(),
                    start: Start::Height(1),
                    recorded_epoch: Epoch::ZERO,
                    slot_time_us: Arc::new(AtomicI64::new(i64::MIN)),
                };
                slot_times_us.push((level, stream.slot_time_us.clone()));
                let runtime = start_runtime("observer")?;
                runtime.spawn(stream.follow_finality());
                runtimes.push(runtime);
            }
        }
        Ok(Self { slot_times_us, _runtimes: runtimes })
    }

    /// Whether every stream of this host, if it has any, has reached `slot_time_us`.
    pub fn has_seen_slot(&self, slot_time_us: i64) -> bool {
        self.slot_times_us.iter().all(|(_, time_us)| time_us.load(Ordering::Relaxed) >= slot_time_us)
    }

    /// Returns the latest slot time that every observer of this host has seen at `level`.
    pub fn get_slot_time_us(&self, level: Level) -> Option<i64> {
        let streams = self.slot_times_us.iter().filter(|(other, _)| *other == level);
        streams
            .map(|(_, time_us)| time_us.load(Ordering::Relaxed))
            .min()
            .filter(|&time_us| time_us > i64::MIN)
    }
}

struct Stream {
    context: Arc<Context>,
    client: Client,
    observer: usize,
    level: Level,
    validators: Vec<u32>,
    start: Start,
    recorded_epoch: Epoch,
    slot_time_us: Arc<AtomicI64>,
}

impl Stream {
    async fn follow_finality(mut self) {
        while let Some(index) = self.follow_until_return().await {
            self.validators.swap(0, index);
        }
    }

    /// Follows the stream until it comes from another region although a validator of the observer's own
    /// serves again, and returns that one's index in `validators`. Returns `None` if the chain has forked.
    async fn follow_until_return(&mut self) -> Option<usize> {
        let (context, level) = (&*self.context, self.level);
        let region = context.plan.observers[self.observer].region;
        let is_local = |validator: &u32| context.plan.get_placement(*validator).region == region;
        let local_validators = &self.validators[..self.validators.partition_point(is_local)];
        let local_client = context.select_endpoints(&self.client, local_validators);
        let mut local_search = pin!(async {
            loop {
                if let Ok(latest) = local_client.get_latest_finality(level).await {
                    return latest.endpoint_index;
                }
                tokio::time::sleep(RETURN_INTERVAL).await;
            }
        });
        let mut follower = context.select_endpoints(&self.client, &self.validators).follow(level, self.start);
        let mut is_remote = false;
        loop {
            let event = tokio::select! {
                biased;
                event = follower.next_event() => event,
                index = &mut local_search, if is_remote => return Some(index),
            };
            match event {
                Ok(FollowEvent::Finality(served)) => {
                    let (validator, finality) = (self.validators[served.endpoint_index], served.value);
                    let time_us = context.get_time_us() + context.plan.get_client_delay_us(region, validator);
                    let slot_time_us = context.get_slot_time_us(finality.header.slot);
                    is_remote = !is_local(&validator);
                    self.start =
                        Start::After { height: finality.header.height, block_hash: finality.block_hash };
                    let observation =
                        Observation { observer: self.observer, level, validator, time_us, finality };
                    let epoch = self.client.get_verifier().get_latest_epoch();
                    if std::mem::replace(&mut self.recorded_epoch, epoch) < epoch {
                        context.record_epochs(&self.client);
                    }
                    context.recorder.record(Event::Observation(Box::new(observation)));
                    self.slot_time_us.store(slot_time_us, Ordering::Relaxed);
                }
                Ok(FollowEvent::Failover(error)) => context.record_invalid_response(&error),
                Err(error) => {
                    context.recorder.record(Event::ParentMismatch(error.to_string()));
                    return None;
                }
            }
        }
    }
}
