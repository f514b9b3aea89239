//! Counting each address's requests, a second at a time.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(1);
/// More new addresses than one node can accept in a second. The map is emptied every window.
const MAX_ADDRESSES: usize = 1 << 17;

#[derive(Debug)]
pub(super) struct RateLimit {
    per_second: u32,
    window_start: Instant,
    requests: HashMap<IpAddr, u32>,
}

impl RateLimit {
    pub(super) fn new(per_second: u32, now: Instant) -> Self {
        Self { per_second, window_start: now, requests: HashMap::new() }
    }

    pub(super) fn admit(&mut self, address: IpAddr, now: Instant) -> bool {
        if self.per_second == 0 {
            return true;
        }
        if now.duration_since(self.window_start) >= WINDOW {
            self.window_start = now;
            self.requests.clear();
        }
        if self.requests.len() >= MAX_ADDRESSES && !self.requests.contains_key(&address) {
            return false;
        }
        let requests = self.requests.entry(address).or_default();
        *requests = requests.saturating_add(1);
        *requests <= self.per_second
    }
}
