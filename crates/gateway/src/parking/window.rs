//! How many payments of a backlog may be at the relay at once, and whose go next.
//!
//! The newest go first. A wallet waits about as long again as it has waited, so in this order each is served before it has sent many
//! copies, and one that missed its turn by a moment does not wait for the whole backlog.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::wire::Failure;
use tallyline_relay::INTERVAL;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// This many payments of a backlog may always be at the relay.
pub(super) const NARROWEST: usize = 8;

/// Addresses are spread over lanes, which take turns, so that one address cannot put thousands in front of another's.
pub(super) type Lane = u8;

#[derive(Default)]
pub(super) struct Window(Mutex<State>);

#[derive(Default)]
struct State {
    /// The waiting payments, by lane and in the order in which they came.
    waiting: BTreeMap<(Lane, u64), oneshot::Sender<()>>,
    arrivals: u64,
    next_lane: Lane,
    at_relay: usize,
    /// By how much the window exceeds [`NARROWEST`].
    widened: usize,
    /// The shortest time in which a payment of this backlog has been answered.
    quickest: Option<Duration>,
}

/// A place in the queue, and then in the window.
pub(super) struct Turn<'a> {
    window: &'a Window,
    place: (Lane, u64),
}

impl Window {
    pub async fn turn(&self, lane: Lane) -> Turn<'_> {
        let (call, called) = oneshot::channel();
        let turn = {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let place = (lane, state.arrivals);
            state.waiting.insert(place, call);
            state.fill();
            Turn { window: self, place }
        };
        called.await.expect("only a turn takes itself out of the queue uncalled");
        turn
    }
}

impl State {
    fn fill(&mut self) {
        while self.at_relay < NARROWEST + self.widened
            && let Some((&(lane, _), _)) =
                self.waiting.range((self.next_lane, 0)..).chain(&self.waiting).next()
            && let Some((&newest, _)) = self.waiting.range(..(lane, u64::MAX)).next_back()
        {
            (self.next_lane, self.at_relay) = (lane.wrapping_add(1), self.at_relay + 1);
            let _or_its_turn_is_being_dropped = self.waiting.remove(&newest).map(|call| call.send(()));
        }
    }
}

impl Turn<'_> {
    /// A prompt proof widens a full window by one, if it `may_widen`. Any other answer narrows it by one, down to what the path has just been seen to carry with no queue.
    pub async fn take<T>(
        self,
        may_widen: bool,
        answer: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let (began, company) = (Instant::now(), self.window.0.lock().at_relay);
        let answer = answer.await;
        let (took, mut state) = (began.elapsed(), self.window.0.lock());
        let quickest = answer.is_ok().then(|| state.quickest.map_or(took, |it| it.min(took)));
        state.quickest = quickest.or(state.quickest);
        if quickest.is_none_or(|it| took > it * 3 / 2 + INTERVAL) {
            let carried = quickest.map_or(0, |it| (company as f64 * it.div_duration_f64(took)) as usize);
            state.widened -= usize::from(NARROWEST + state.widened > carried.max(NARROWEST));
        } else if may_widen && state.at_relay >= NARROWEST + state.widened {
            state.widened += 1;
        }
        answer
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        if state.waiting.remove(&self.place).is_none() {
            state.at_relay -= 1;
            state.fill();
        }
        // The next backlog may find another path.
        if state.at_relay == 0 {
            (state.widened, state.quickest) = (0, None);
        }
    }
}
