//! How many bodies a source may owe: a congestion window, for which a wasted answer is what a lost packet is for TCP.

/// A window grows by one for so many useful answers. It shrinks by an eighth for each that was queued and came after another's.
const ANSWERS_TO_GROW: usize = 8;

/// It is never less than one.
#[derive(Debug)]
pub(super) struct Window {
    /// Both in useful answers.
    size: usize,
    largest: usize,
    /// Until an answer is wasted, it doubles in each round trip.
    is_starting: bool,
}

impl Window {
    pub(super) fn new(first: usize, largest: usize) -> Self {
        Self { size: first * ANSWERS_TO_GROW, largest: largest * ANSWERS_TO_GROW, is_starting: true }
    }

    pub(super) fn bodies(&self) -> usize {
        self.size / ANSWERS_TO_GROW
    }

    pub(super) fn handle_answer(&mut self, is_useful: bool) {
        self.is_starting &= is_useful;
        let growth = if self.is_starting { ANSWERS_TO_GROW } else { 1 };
        let size = if is_useful { self.size + growth } else { self.size * 7 / 8 };
        self.size = size.clamp(ANSWERS_TO_GROW, self.largest);
    }
}
