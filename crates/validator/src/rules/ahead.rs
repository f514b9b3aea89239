//! Doing the part of a replay that needs no state on other threads, ahead of the part that does.

use std::ops::Range;
use std::sync::mpsc::sync_channel;

/// How many results each thread may hold ready.
const AHEAD: usize = 16;

/// Gives `take` the result of `make` for each number in order, and stops at the first error.
pub(super) fn in_order<T: Send, E: Send>(
    mut numbers: Range<u64>,
    threads: usize,
    make: impl Fn(u64) -> Result<T, E> + Sync,
    mut take: impl FnMut(T),
) -> Result<(), E> {
    if threads == 0 {
        return numbers.try_for_each(|number| make(number).map(&mut take));
    }
    std::thread::scope(|scope| {
        let start = |turn| {
            let ((sender, results), make) = (sync_channel(AHEAD), &make);
            let mut own = numbers.clone().skip(turn).step_by(threads);
            scope.spawn(move || own.all(|number| sender.send(make(number)).is_ok()));
            results
        };
        let queues: Vec<_> = (0..threads).map(start).collect();
        let mut turns = numbers.clone().zip(queues.iter().cycle());
        turns.try_for_each(|(_, queue)| queue.recv().expect("a thread finishes its share").map(&mut take))
    })
}
