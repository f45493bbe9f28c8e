//! The followers through which a submission has passed, as the header `tiercert-via` lists them.

use tiercert_application::{STRICT_TOKEN, SenderId};

/// A follower refuses a submission that has passed this many others.
const MAX_HOP_COUNT: usize = 8;

/// A client can forge it.
#[derive(Clone, Default)]
pub struct Route {
    /// The random ids of the followers' processes, the client's own follower first.
    ids: Vec<u64>,
}

impl Route {
    /// Returns `None` if the follower `own_id` must not forward the submission, because that is or may be a loop.
    pub fn parse_header(header: &[u8], own_id: u64) -> Option<Self> {
        let parse_id = |text: &[u8]| u64::from_str_radix(str::from_utf8(text.trim_ascii()).ok()?, 16).ok();
        let ids = Vec::from_iter(header.split(|&byte| byte == b',').filter_map(parse_id).take(MAX_HOP_COUNT));
        (ids.len() < MAX_HOP_COUNT && !ids.contains(&own_id)).then_some(Self { ids })
    }

    pub fn get_hop_count(&self) -> usize {
        self.ids.len()
    }

    /// Returns the header that the follower `own_id` sends.
    pub fn format_header(&self, own_id: u64, sender: SenderId, is_strict: bool) -> String {
        let ids = self.ids.iter().chain([&own_id]).map(|id| format!("{id:x}"));
        Vec::from_iter(ids.chain([sender.format_token()]).chain(is_strict.then(|| STRICT_TOKEN.into())))
            .join(",")
    }
}
