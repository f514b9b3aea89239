//! Turns at work that anyone may ask for, and that is done for one at a time.
//!
//! In a single queue, whoever opens thousands of connections puts thousands of requests before everybody else's. So a request
//! queues first with those from its own address, then with one from each address of its network, and so on to the widest.
//! A flood then counts as one request against everybody outside the block that it comes from. Behind a proxy all have one
//! address, so its requests for each account count as one too.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tallyline_protocol::PublicKey;
use tokio::sync::OwnedMutexGuard;

/// The lengths of the prefixes, from one holder's to everyone's.
const IPV4_BITS: [u32; 5] = [32, 24, 16, 8, 0];
const IPV6_BITS: [u32; 5] = [64, 56, 48, 32, 0];

type Queue = tokio::sync::Mutex<()>;
/// Its place in those lists, and its bits. The narrowest queue is also of one account.
type Prefix = (u32, u128, Option<PublicKey>);

#[derive(Default)]
pub struct Turns(Mutex<HashMap<Prefix, Weak<Queue>>>);

/// It ends when it is dropped.
pub struct Turn {
    _heads: Vec<OwnedMutexGuard<()>>,
}

impl Turns {
    pub async fn take(&self, client: IpAddr, account: PublicKey) -> Turn {
        let (bits, lengths) = match client.to_canonical() {
            IpAddr::V4(address) => (u128::from(address.to_bits()) << 96, IPV4_BITS),
            IpAddr::V6(address) => (address.to_bits(), IPV6_BITS),
        };
        let mut heads = vec![self.queue((0, bits, Some(account))).lock_owned().await];
        for (level, length) in (0..).zip(lengths) {
            heads.push(self.queue((level, bits & !(u128::MAX >> length), None)).lock_owned().await);
        }
        Turn { _heads: heads }
    }

    fn queue(&self, prefix: Prefix) -> Arc<Queue> {
        let mut queues = self.0.lock();
        queues.get(&prefix).and_then(Weak::upgrade).unwrap_or_else(|| {
            if queues.len() == queues.capacity() {
                queues.retain(|_, queue| queue.strong_count() > 0);
            }
            let queue = Arc::default();
            queues.insert(prefix, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// How many turns go by before that of a client who comes after all of `flood`.
    fn turns_before(client: &str, flood: impl Fn(u8) -> String) -> usize {
        let turns = Turns::default();
        let clients = (0..200).map(flood).chain([client.to_owned()]);
        let ask = |(number, it): (_, String)| {
            turns.take(it.parse().unwrap(), PublicKey([u8::from(number == 200); 32]))
        };
        let mut waiting: Vec<_> = clients.enumerate().map(|it| Some(ask(it).boxed())).collect();
        let mut gone_by = 0;
        loop {
            let poll = |it: &mut Option<_>| {
                let turn = FutureExt::now_or_never(it.as_mut()?)?;
                *it = None;
                Some(turn)
            };
            let given: Vec<Turn> = waiting.iter_mut().filter_map(poll).collect();
            assert!(given.len() <= 1);
            if waiting[200].is_none() {
                return gone_by;
            }
            gone_by += given.len();
        }
    }

    #[test]
    fn a_flood_from_one_address_or_one_block_takes_one_turn_before_anybody_elses() {
        assert_eq!(turns_before("10.0.0.1", |_| "10.0.0.1".to_owned()), 1, "they share a proxy");
        assert_eq!(turns_before("10.0.0.2", |_| "10.0.0.1".to_owned()), 1);
        assert_eq!(turns_before("10.1.0.1", |it| format!("10.0.{it}.1")), 1);
        assert_eq!(turns_before("2001:db8:1::1", |it| format!("2001:db8:0:{it}::1")), 1);
        assert_eq!(turns_before("10.0.0.1", |it| format!("2001:db8:{it}::1")), 1);
    }

    #[test]
    fn addresses_that_have_had_their_turns_are_forgotten() {
        let turns = Turns::default();
        for number in 0..10_000_u32 {
            turns.take(number.to_be_bytes().into(), PublicKey([0; 32])).now_or_never().unwrap();
        }
        assert!(turns.0.lock().len() < 100);
    }
}
