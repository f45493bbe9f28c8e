//! One direction of a TCP connection: Reno's window with cubic's decrease, and exact knowledge of each loss.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{Priority, fan_out::Progress, send_queue::Starvation};

/// Linux's values.
const INITIAL_WINDOW: f64 = 10.0;
const DECREASE_FACTOR: f64 = 0.7;
pub const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A frame's length field and its TLS record.
const FRAME_OVERHEAD_BYTES: usize = 26;

pub enum Frame {
    Message(Bytes),
    /// One write of a stored block. The last one has the `message`.
    Part {
        byte_count: usize,
        message: Option<Bytes>,
    },
    Batch(Bytes),
    Probe {
        race_id: u64,
    },
    ProbeReply {
        race_id: u64,
    },
}

impl Frame {
    pub fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Message(bytes) | Self::Batch(bytes) => bytes.len(),
            Self::Part { byte_count, .. } => *byte_count,
            Self::Probe { .. } | Self::ProbeReply { .. } => 8,
        }
    }

    fn get_wire_bytes(&self) -> usize {
        FRAME_OVERHEAD_BYTES + self.get_payload_bytes()
    }
}

#[derive(Clone, Copy)]
pub struct Segment {
    offset: usize,
    pub byte_count: usize,
    pub is_retransmission: bool,
    sent_at: Instant,
}

#[derive(Default)]
pub struct Stream {
    /// The frames of which no byte was sent, by priority.
    lanes: [VecDeque<Frame>; 3],
    /// `None` within a region.
    starvation: Option<Starvation>,
    /// The other undelivered frames, each with its end offset.
    frames: VecDeque<(usize, Frame)>,
    next_offset: usize,
    end_offset: usize,
    /// The offsets of the segments that were sent and have not arrived.
    missing_offsets: BTreeSet<usize>,
    lost_segments: VecDeque<Segment>,
    in_flight_count: usize,
    /// The bytes of messages that were pushed and are not acknowledged.
    unacknowledged_bytes: usize,
    unreported_loss_count: u32,
    round_trip: Duration,
    /// In segments.
    window: f64,
    /// The time of the last decrease, and the window after it, where slow start ends.
    decrease: Option<(Instant, f64)>,
    acknowledged_at: Option<Instant>,
}

impl Stream {
    pub fn new(is_cross_region: bool) -> Self {
        Self { starvation: is_cross_region.then_some(Starvation::Absent), ..Self::default() }
    }

    pub fn push_frame(&mut self, frame: Frame, priority: Priority, now: Instant) {
        match self.acknowledged_at {
            _ if self.in_flight_count > 0 => {}
            None => self.window = INITIAL_WINDOW,
            Some(time) if now > time + MIN_RETRANSMISSION_TIMEOUT => {
                self.window = self.window.min(INITIAL_WINDOW)
            }
            Some(_) => {}
        }
        self.unacknowledged_bytes += frame.get_wire_bytes();
        self.lanes[priority as usize].push_back(frame);
    }

    pub fn report_starvation(&mut self) {
        if self.starvation.is_some() && !self.lanes[Priority::Bulk as usize].is_empty() {
            self.starvation = Some(Starvation::Reported);
        }
    }

    pub fn is_queue_empty(&self) -> bool {
        self.next_offset == self.end_offset && self.lanes.iter().all(VecDeque::is_empty)
    }

    pub fn take_progress(&mut self) -> Progress {
        Progress {
            unacknowledged_bytes: self.unacknowledged_bytes,
            retransmitted_segment_count: std::mem::take(&mut self.unreported_loss_count),
            round_trip: self.round_trip,
        }
    }

    /// Returns the next segment, if the window allows one.
    pub fn take_segment(&mut self, max_bytes: usize, now: Instant) -> Option<Segment> {
        if self.in_flight_count >= self.window as usize {
            return None;
        }
        let segment = match self.lost_segments.pop_front() {
            Some(segment) => Segment { is_retransmission: true, sent_at: now, ..segment },
            None => self.create_segment(max_bytes, now)?,
        };
        self.in_flight_count += 1;
        Some(segment)
    }

    fn create_segment(&mut self, max_bytes: usize, now: Instant) -> Option<Segment> {
        if self.next_offset == self.end_offset {
            let [_, bulk, stored] = &mut self.lanes;
            if let Some(starvation) = &mut self.starvation
                && starvation.record_lanes(!bulk.is_empty(), !stored.is_empty(), now)
            {
                self.unacknowledged_bytes -=
                    bulk.drain(..).map(|frame| frame.get_wire_bytes()).sum::<usize>();
            }
            let frame = self.lanes.iter_mut().find_map(VecDeque::pop_front)?;
            self.end_offset += frame.get_wire_bytes();
            self.frames.push_back((self.end_offset, frame));
        }
        let (offset, byte_count) = (self.next_offset, max_bytes.min(self.end_offset - self.next_offset));
        self.next_offset += byte_count;
        self.missing_offsets.insert(offset);
        Some(Segment { offset, byte_count, is_retransmission: false, sent_at: now })
    }

    /// Returns the frames that the arrival of `segment` completes.
    pub fn receive_segment(&mut self, segment: Segment) -> Vec<Frame> {
        self.missing_offsets.remove(&segment.offset);
        let received_offset = self.missing_offsets.first().copied().unwrap_or(self.next_offset);
        let frame_count = self.frames.partition_point(|&(end_offset, _)| end_offset <= received_offset);
        self.frames.drain(..frame_count).map(|(_, frame)| frame).collect()
    }

    pub fn handle_feedback(&mut self, segment: Segment, is_lost: bool, now: Instant) {
        if is_lost {
            self.lost_segments.push_back(segment);
            if self.decrease.is_none_or(|(time, _)| segment.sent_at >= time) {
                self.window = (DECREASE_FACTOR * self.window).max(2.0);
                self.decrease = Some((now, self.window));
            }
        } else if 2.0 * self.in_flight_count as f64 >= self.window {
            let is_slow_start = self.decrease.is_none_or(|(_, threshold)| self.window < threshold);
            self.window += if is_slow_start { 1.0 } else { 1.0 / self.window };
        }
        self.in_flight_count -= 1;
        self.unacknowledged_bytes -= if is_lost { 0 } else { segment.byte_count };
        self.unreported_loss_count += u32::from(is_lost);
        self.round_trip = now - segment.sent_at;
        self.acknowledged_at = Some(now);
    }
}
