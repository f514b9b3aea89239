//! The calls that wait for a handshake: which goes next, and which are refused. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use crate::slots::network_of;

/// A call that has waited so long is refused. A wallet hears of that well before it would take the server for hung.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// So few waiting calls are no overload, however long they have waited. The process may only have stood still.
pub(super) const FEW_CALLS: usize = 64;
/// Returning calls get one turn in so many, so that no flood of new ones shuts them out.
const TURNS_A_RETURN: usize = 16;

/// What a caller says of itself before its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    /// It may still be served in time.
    New,
    /// It is late already, and gives way to new ones.
    Returning,
}

/// A call's kind, its caller's network, and its number.
type Place = (Call, IpAddr, u64);

/// New calls go before returning ones. Networks take turns, so that one cannot crowd out another. Within a network the newest
/// call goes first, so that those who are served in an overload have hardly waited. Times are from any clock that does not go back.
#[derive(Debug)]
pub struct CallQueue<T> {
    /// By number, and so oldest first.
    waiting: BTreeMap<u64, (Duration, Place, T)>,
    places: BTreeSet<Place>,
    arrivals: u64,
    turns: usize,
    /// For each kind of call, the network that had the last turn.
    last_served: [Option<IpAddr>; 2],
}

impl<T> Default for CallQueue<T> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            places: BTreeSet::new(),
            arrivals: 0,
            turns: 0,
            last_served: [None; 2],
        }
    }
}

impl<T> CallQueue<T> {
    /// A call has come from `address`.
    pub fn handle_call(&mut self, now: Duration, address: IpAddr, call: Call, caller: T) {
        self.arrivals += 1;
        let place = (call, network_of(address), self.arrivals);
        self.places.insert(place);
        self.waiting.insert(self.arrivals, (now, place, caller));
    }

    /// A caller who is to be refused, where there is `room` for so many to wait.
    pub fn poll_refusal(&mut self, now: Duration, room: usize) -> Option<T> {
        let (since, place, _) = self.waiting.first_key_value()?.1;
        let is_refused =
            self.len() > FEW_CALLS && (self.len() > room || now.saturating_sub(*since) >= LONGEST_WAIT);
        is_refused.then_some(*place).map(|place| self.remove(place))
    }

    /// The caller whose handshake is the next to begin.
    pub fn poll_turn(&mut self) -> Option<T> {
        let kinds = match self.turns % TURNS_A_RETURN == TURNS_A_RETURN - 1 {
            true => [Call::Returning, Call::New],
            false => [Call::New, Call::Returning],
        };
        let place @ (call, network, _) = kinds.into_iter().find_map(|call| self.next_of(call))?;
        self.turns += 1;
        self.last_served[call as usize] = Some(network);
        Some(self.remove(place))
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Networks are gone through from the highest down, so the first place that is met in each is its newest.
    fn next_of(&self, call: Call) -> Option<Place> {
        let below = |end: Place| self.places.range(..end).next_back().copied().filter(|it| it.0 == call);
        let further = self.last_served[call as usize].and_then(|network| below((call, network, 0)));
        further.or_else(|| below((call, IpAddr::from([u8::MAX; 16]), u64::MAX)))
    }

    fn remove(&mut self, place: Place) -> T {
        self.places.remove(&place);
        self.waiting.remove(&place.2).expect("every place has a caller").2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue(calls: impl IntoIterator<Item = (u8, Call)>) -> CallQueue<usize> {
        let mut queue = CallQueue::default();
        for (number, (network, call)) in calls.into_iter().enumerate() {
            queue.handle_call(Duration::ZERO, [10, network, 0, number as u8].into(), call, number);
        }
        queue
    }

    fn turns(mut queue: CallQueue<usize>) -> Vec<usize> {
        std::iter::from_fn(|| queue.poll_turn()).collect()
    }

    #[test]
    fn new_calls_go_first_but_do_not_shut_returning_ones_out() {
        let turns = turns(queue([(0, Call::New); 30].into_iter().chain([(0, Call::Returning); 2])));
        assert_eq!([turns[0], turns[14], turns[15], turns[31]], [29, 15, 31, 30]);
    }

    #[test]
    fn a_flood_from_one_network_delays_another_by_one_call() {
        for other in [1, 3] {
            let turns = turns(queue([(other, Call::New)].into_iter().chain([(2, Call::New); 200])));
            assert!(turns[..2].contains(&0), "{turns:?}");
        }
    }

    #[test]
    fn calls_are_refused_only_when_many_wait_and_have_waited_long() {
        let refused = |calls, after| {
            let mut queue = queue(vec![(0, Call::New); calls]);
            Vec::from_iter(std::iter::from_fn(|| queue.poll_refusal(after, 5000)))
        };
        assert_eq!(refused(FEW_CALLS, Duration::MAX), [0; 0]);
        assert_eq!(refused(5000, LONGEST_WAIT / 2), [0; 0]);
        assert_eq!(refused(5001, Duration::ZERO), [0]);
        assert_eq!(refused(FEW_CALLS + 2, LONGEST_WAIT), [0, 1]);
    }
}
