//! A queue that gives each flow an equal part of the bytes, and keeps the order within a flow.

use std::collections::BTreeMap;

struct Item<Flow, T> {
    flow: Flow,
    size: usize,
    value: T,
}

#[derive(Default)]
struct FlowState {
    bytes: usize,
    /// The virtual time at which its last item ends.
    end_time: u64,
}

/// Start-time fair queueing. The virtual time counts the bytes that a flow which is never idle has been served.
pub struct FairQueue<Flow, T> {
    /// By virtual start time.
    items: BTreeMap<(u64, Flow), Item<Flow, T>>,
    flows: BTreeMap<Flow, FlowState>,
    virtual_time: u64,
    total_bytes: usize,
}

impl<Flow, T> Default for FairQueue<Flow, T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), flows: BTreeMap::new(), virtual_time: 0, total_bytes: 0 }
    }
}

impl<Flow: Copy + Ord, T> FairQueue<Flow, T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes
    }

    pub fn get_flow_bytes(&self, flow: Flow) -> usize {
        self.flows.get(&flow).map_or(0, |state| state.bytes)
    }

    /// `size` must not be 0.
    pub fn push(&mut self, flow: Flow, size: usize, value: T) {
        let state = self.flows.entry(flow).or_default();
        let start_time = state.end_time.max(self.virtual_time);
        *state = FlowState { bytes: state.bytes + size, end_time: start_time + size as u64 };
        self.total_bytes += size;
        self.items.insert((start_time, flow), Item { flow, size, value });
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_with_flow().map(|(_, value)| value)
    }

    pub fn pop_with_flow(&mut self) -> Option<(Flow, T)> {
        let ((start_time, _), Item { flow, size, value }) = self.items.pop_first()?;
        (self.virtual_time, self.total_bytes) = (start_time, self.total_bytes - size);
        let state = self.flows.get_mut(&flow).expect("a flow with an item has a state");
        state.bytes -= size;
        if state.bytes == 0 {
            self.flows.remove(&flow);
        }
        Some((flow, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_flow_gets_half_of_the_bytes_and_each_flow_keeps_its_order() {
        let mut queue = FairQueue::default();
        (0..5).for_each(|number| queue.push('a', 200, number));
        assert_eq!([queue.pop(), queue.pop()], [Some(0), Some(1)]);
        (10..15).for_each(|number| queue.push('b', 100, number));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [10, 11, 2, 12, 13, 3, 14, 4]);
        assert_eq!((queue.get_total_bytes(), queue.flows.len()), (0, 0));
    }
}
