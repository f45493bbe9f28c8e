//! A queue that gives each flow an equal part of the bytes, and keeps the order within a flow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

struct FlowState<T> {
    /// Each with its size.
    items: VecDeque<(usize, T)>,
    bytes: usize,
    /// The virtual time at which its next item may start.
    start_time: u64,
}

/// Start-time fair queueing. The virtual time counts the bytes that a flow which is never idle has been served.
pub struct FairQueue<Flow, T> {
    /// An empty flow stays until its `start_time`, so that it gains nothing by queueing one item at a time.
    flows: BTreeMap<Flow, FlowState<T>>,
    schedule: BTreeSet<(u64, Flow)>,
    virtual_time: u64,
    total_bytes: usize,
    active_flow_count: usize,
}

impl<Flow, T> Default for FairQueue<Flow, T> {
    fn default() -> Self {
        let (flows, schedule, virtual_time, total_bytes, active_flow_count) = Default::default();
        Self { flows, schedule, virtual_time, total_bytes, active_flow_count }
    }
}

impl<Flow: Copy + Ord, T> FairQueue<Flow, T> {
    pub fn is_empty(&self) -> bool {
        self.active_flow_count == 0
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn count_items(&self) -> usize {
        self.flows.values().map(|state| state.items.len()).sum()
    }

    /// The number of flows that have an item.
    pub fn get_flow_count(&self) -> usize {
        self.active_flow_count
    }

    pub fn get_flow_bytes(&self, flow: Flow) -> usize {
        self.flows.get(&flow).map_or(0, |state| state.bytes)
    }

    pub fn get_head(&self, flow: Flow) -> Option<&T> {
        self.flows.get(&flow)?.items.front().map(|(_, value)| value)
    }

    /// Iterates over the first item of each flow.
    pub fn iter_heads(&self) -> impl Iterator<Item = (Flow, &T)> {
        self.flows.iter().filter_map(|(&flow, state)| Some((flow, &state.items.front()?.1)))
    }

    pub fn push(&mut self, flow: Flow, size: usize, value: T) {
        let state = self.flows.entry(flow).or_insert_with(|| {
            self.schedule.insert((self.virtual_time, flow));
            FlowState { items: VecDeque::new(), bytes: 0, start_time: self.virtual_time }
        });
        self.active_flow_count += usize::from(state.items.is_empty());
        state.items.push_back((size, value));
        state.bytes += size;
        self.total_bytes += size;
    }

    /// Serves the first item of `flow` before those of the other flows.
    pub fn prioritize_flow(&mut self, flow: Flow) {
        if let Some(state) = self.flows.get_mut(&flow) {
            self.schedule.remove(&(std::mem::take(&mut state.start_time), flow));
            self.schedule.insert((0, flow));
        }
    }

    /// Delays `flow` as if its last item had been `byte_count` larger.
    pub fn charge_flow(&mut self, flow: Flow, byte_count: usize) {
        if let Some(state) = self.flows.get_mut(&flow).filter(|_| byte_count > 0) {
            self.schedule.remove(&(state.start_time, flow));
            state.start_time += byte_count as u64;
            self.schedule.insert((state.start_time, flow));
        }
    }

    /// Returns the items of `flow`, in their order.
    pub fn remove_flow(&mut self, flow: Flow) -> impl Iterator<Item = T> + use<Flow, T> {
        let items = self.flows.remove(&flow).map(|state| {
            self.schedule.remove(&(state.start_time, flow));
            self.total_bytes -= state.bytes;
            self.active_flow_count -= usize::from(!state.items.is_empty());
            state.items
        });
        items.into_iter().flatten().map(|(_, value)| value)
    }

    pub fn pop(&mut self) -> Option<(Flow, T)> {
        while let Some(&(start_time, flow)) = self.schedule.first() {
            if self.get_head(flow).is_some() {
                // The increment ends the states of empty flows, also if new flows never stop arriving.
                self.virtual_time = start_time.max(self.virtual_time + 1);
                return Some((flow, self.pop_flow(flow)?));
            }
            self.schedule.pop_first();
            self.flows.remove(&flow);
        }
        None
    }

    /// Returns the first item of `flow`, also before its turn.
    pub fn pop_flow(&mut self, flow: Flow) -> Option<T> {
        let state = self.flows.get_mut(&flow)?;
        let (size, value) = state.items.pop_front()?;
        self.schedule.remove(&(state.start_time, flow));
        state.start_time = state.start_time.max(self.virtual_time) + size as u64;
        self.schedule.insert((state.start_time, flow));
        state.bytes -= size;
        self.total_bytes -= size;
        if state.items.is_empty() {
            state.items = VecDeque::new();
            self.active_flow_count -= 1;
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pop_values(queue: &mut FairQueue<u32, u32>, max_count: usize) -> Vec<u32> {
        std::iter::from_fn(|| queue.pop()).map(|(_, value)| value).take(max_count).collect()
    }

    #[test]
    fn late_flow_gets_half_of_the_bytes_and_each_flow_keeps_its_order() {
        let mut queue = FairQueue::default();
        (0..5).for_each(|number| queue.push(0, 200, number));
        assert_eq!(pop_values(&mut queue, 2), [0, 1]);
        (10..15).for_each(|number| queue.push(1, 100, number));
        assert_eq!(pop_values(&mut queue, 9), [10, 11, 2, 12, 13, 3, 14, 4]);
        assert_eq!((queue.get_total_bytes(), queue.flows.len()), (0, 0));
    }

    #[test]
    fn flow_with_one_item_at_a_time_gets_only_its_part() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push(1, 100, 1));
        for _ in 0..100 {
            if queue.get_flow_bytes(0) == 0 {
                queue.push(0, 100, 0);
            }
            queue.pop();
        }
        assert_eq!(queue.get_flow_bytes(1), 5000);
    }

    #[test]
    fn new_flows_without_end_take_bounded_memory() {
        let mut queue = FairQueue::default();
        for flow in 0..10_000 {
            queue.push(flow, 100, flow);
            assert_eq!(pop_values(&mut queue, 1), [flow]);
        }
        assert!(queue.flows.len() <= 102, "{} flows have a state", queue.flows.len());
    }
}
