//! The limit on each address's requests.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};

/// Quiet addresses are forgotten once in this many requests, so memory follows the last second's clients.
const FORGET_EVERY: u32 = 1 << 16;

pub(super) struct RateLimit {
    limiter: Option<DefaultKeyedRateLimiter<IpAddr>>,
    requests: AtomicU32,
}

impl RateLimit {
    /// Zero is no limit. An address may use a whole second's requests at once.
    pub(super) fn new(per_second: u32) -> Self {
        let limiter = NonZeroU32::new(per_second).map(|rate| RateLimiter::keyed(Quota::per_second(rate)));
        Self { limiter, requests: AtomicU32::new(0) }
    }

    pub(super) fn admit(&self, address: IpAddr) -> bool {
        let Some(limiter) = &self.limiter else { return true };
        if self.requests.fetch_add(1, Relaxed).is_multiple_of(FORGET_EVERY) {
            limiter.retain_recent();
        }
        limiter.check_key(&address).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_from_many_addresses_locks_nobody_out_and_is_forgotten() {
        let limit = RateLimit::new(1_000_000);
        let addresses = (0..8 * FORGET_EVERY).map(|number| IpAddr::from(number.to_be_bytes()));
        assert_eq!(addresses.filter(|&address| !limit.admit(address)).count(), 0);
        assert!(limit.limiter.unwrap().len() < 2 * FORGET_EVERY as usize);
    }
}
