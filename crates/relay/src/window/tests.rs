//! A sender that always has more, against one bottleneck.

use super::*;

const BUNDLE: usize = 32;
const MS: Duration = Duration::from_millis(1);

struct Path {
    window: Window,
    now: Timestamp,
    free_at: Timestamp,
    returning: VecDeque<(Timestamp, BundleRoot)>,
}

impl Path {
    fn new() -> Self {
        let now = Timestamp(1 << 40);
        Self { window: Window::new(), now, free_at: now, returning: VecDeque::new() }
    }

    /// Offers a bundle each millisecond for a second. Returns how many payments were answered, and the longest delay in ms.
    fn second(&mut self, capacity_per_s: u32, round_trip_ms: u32) -> (u32, u128) {
        let (mut answered, mut longest) = (0, 0);
        for _ in 0..1000 {
            self.now = self.now + MS;
            while let Some((_, root)) = self.returning.pop_front_if(|(at, _)| *at <= self.now) {
                let sent = self.window.handle_answered(root).unwrap();
                self.window.handle_timed(self.now, sent);
                (answered, longest) =
                    (answered + BUNDLE as u32, longest.max(self.now.since(sent.at).as_millis()));
            }
            if self.window.size(self.now, Attempt::Retry) > self.window.load() {
                let root = BundleRoot(std::array::from_fn(|byte| self.now.0.to_le_bytes()[byte % 8]));
                self.window.handle_sent(self.now, root, BUNDLE, self.now);
                self.free_at =
                    self.free_at.max(self.now) + Duration::from_secs(BUNDLE as u64) / capacity_per_s;
                self.returning.push_back((self.free_at + MS * round_trip_ms, root));
            }
        }
        (answered, longest)
    }

    fn after(&mut self, seconds: usize, capacity_per_s: u32, round_trip_ms: u32) -> (u32, u128) {
        (0..seconds).for_each(|_| _ = self.second(capacity_per_s, round_trip_ms));
        self.second(capacity_per_s, round_trip_ms)
    }
}

#[test]
fn nothing_is_held_back_while_the_path_keeps_up() {
    assert_eq!(Path::new().second(100_000, 100), (28_768, 101));
}

#[test]
fn an_overload_of_any_size_keeps_the_bottleneck_busy_and_the_delay_bounded() {
    for capacity in [2000, 8000, 16_000, 30_000] {
        let mut path = Path::new();
        path.after(8, capacity, 100);
        for _ in 0..20 {
            let (answered, longest_ms) = path.second(capacity, 100);
            assert!(
                answered >= capacity * 95 / 100 && longest_ms < 400,
                "{answered} of {capacity} in {longest_ms} ms"
            );
        }
    }
}

#[test]
fn a_stall_closes_it_and_it_reopens_within_a_second() {
    let mut path = Path::new();
    path.after(1, 100_000, 100);
    path.free_at = path.now + Duration::from_secs(10);
    path.after(9, 100_000, 100);
    assert!(path.returning.len() <= 351);
    assert!(path.after(1, 100_000, 100).0 >= 31_000);
}

#[test]
fn copies_find_no_room_behind_what_a_stall_has_held() {
    let (mut window, start) = (Window::new(), Timestamp(1 << 40));
    let root = |number| BundleRoot([number; 32]);
    let burst = window.handle_sent(start, root(0), 256, start);
    window.handle_answered(root(0));
    window.handle_timed(start + 20 * MS, burst);
    let held = [1, 2, 3].map(|number| window.handle_sent(start + 30 * MS, root(number), BUNDLE, start));
    let back = start + Duration::from_secs(5);
    window.handle_answered(root(1));
    window.handle_timed(back, held[0]);
    let room = Attempt::ALL.map(|attempt| window.size(back, attempt).saturating_sub(window.load()));
    assert_eq!(room, [WIDEST - window.load(), 0, 0]);
}

#[test]
fn a_path_that_is_slow_and_not_full_is_used_in_full() {
    let mut path = Path::new();
    path.after(1, 100_000, 100);
    assert_eq!(path.after(5, 100_000, 450).0, 32_000);
    path.after(2, 100_000, 100);
    assert!(path.after(4, 16_000, 100).1 < 400, "and the target comes down with it");
}
