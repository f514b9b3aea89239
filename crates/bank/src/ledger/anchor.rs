//! What a bank knows of its anchor's line.
//!
//! An offset is *taken* once the bank has verified as many yeses as make support, for markers there that it knows. A cancel has
//! only round 0, so no other marker can then be confirmed there.
//! The bank signs only at the lowest offset that is not taken. So whoever signed a confirmed marker
//! knew every confirmed marker below it, whichever disks it ran on, and whatever any archive hid.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{MAX_ISSUED_AHEAD, Offset, Range, RangeSet, Timestamp};

use super::marker::{Finding, Marker, Proved, Purpose};
use super::totals::Credit;

/// The markers so far, as far as they still matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// The offsets that are taken.
    pub taken: RangeSet,
    /// The marker that this journal has signed at an offset which is not.
    pub signed: Option<Marker>,
    /// The highest that is confirmed, with its timestamp.
    pub confirmed: Option<(Marker, Timestamp)>,
    /// Those that send a payment back and are neither confirmed nor dead, each with whether it is [`Proved::Unrivalled`].
    pub undecided: Vec<(Marker, bool)>,
    /// Whether orders may have been carried out that this journal lacks, and the operator has not yet repeated them.
    pub is_incomplete: bool,
    /// Where the highest marker ends that has made it so. That differs for each restore after which orders were given.
    pub restore: Offset,
    /// A payment issued by this time may have been credited to an account that only a skipped marker names.
    pub kept_until: Option<Timestamp>,
    /// A payment issued by this time may have gone back under a marker that was skipped.
    pub skipped_until: Option<Timestamp>,
    /// No marker that the bank has signed or found sends back a payment that was issued after this time.
    pub sent_back_until: Option<Timestamp>,
}

impl Anchor {
    /// The lowest offset that is not taken.
    pub fn next(&self) -> Offset {
        self.taken.ranges().first().filter(|it| it.start == Offset(0)).map_or(Offset(0), |it| it.end)
    }

    /// The timestamp of the highest receipt.
    pub fn time(&self) -> Timestamp {
        self.confirmed.map_or(Timestamp::ZERO, |(_, time)| time)
    }

    /// Whether a marker may yet be confirmed that sends this payment back.
    pub fn may_send_back(&self, credit: &Credit) -> bool {
        self.undecided.iter().any(|(marker, _)| marker.sends_back() == Some(*credit))
    }

    pub(super) fn is_taken(&self, marker: &Marker) -> bool {
        self.taken.overlaps(&Range { start: marker.offset, end: marker.end() })
    }

    /// Only a marker that skips takes the place of another, which can still be confirmed.
    pub(super) fn handle_signed(&mut self, marker: Marker) {
        self.note(&marker);
        let replaced = self.signed.replace(marker);
        self.undecided.extend(replaced.filter(|it| it.purpose == Purpose::Back).map(|it| (it, false)));
    }

    /// Returns the payments that the finding may have decided.
    pub(super) fn handle_finding(&mut self, Finding(markers): &Finding) -> Vec<Credit> {
        let Some(&(first, _)) = markers.first() else { return Vec::new() };
        // At an offset that was taken before, any marker that is new to the bank is dead.
        if !self.is_taken(&first) {
            let own = self.signed.take_if(|own| own.offset == first.offset);
            let others = markers.iter().map(|(marker, _)| *marker).filter(|marker| Some(*marker) != own);
            if others.clone().any(|marker| marker.purpose == Purpose::Orders) {
                self.lack_orders_up_to(&first);
            }
            let backs = others.chain(own).filter(|marker| marker.purpose == Purpose::Back);
            self.undecided.extend(backs.map(|marker| (marker, false)));
            self.taken.insert(Range { start: first.offset, end: first.end() });
        }
        let here = self.undecided.iter().filter(|(marker, _)| marker.offset == first.offset);
        let decided = here.filter_map(|(marker, _)| marker.sends_back()).collect();
        for &(marker, proved) in markers {
            self.note(&marker);
            self.undecided.retain_mut(|(other, is_unrivalled)| match proved {
                _ if other.offset != marker.offset => true,
                Proved::Signed => true,
                Proved::Dead => *other != marker,
                Proved::Confirmed(_) => false,
                Proved::Unrivalled => {
                    *is_unrivalled = true;
                    *other == marker
                }
            });
            if let Proved::Confirmed(time) = proved {
                self.confirm(marker, time);
            }
        }
        decided
    }

    /// This process has started, so all that an earlier one credited was confirmed before the highest marker.
    pub(super) fn handle_complete(&mut self) {
        if std::mem::take(&mut self.is_incomplete) && self.skipped_until.is_some() {
            self.kept_until = self.kept_until.max(Some(self.time() + MAX_ISSUED_AHEAD));
        }
    }

    fn note(&mut self, marker: &Marker) {
        self.sent_back_until = self.sent_back_until.max(marker.sends_back().map(|(issued_at, _)| issued_at));
    }

    fn lack_orders_up_to(&mut self, marker: &Marker) {
        (self.is_incomplete, self.restore) = (true, self.restore.max(marker.end()));
    }

    fn confirm(&mut self, marker: Marker, time: Timestamp) {
        if self.confirmed.is_none_or(|(highest, _)| highest.offset < marker.offset) {
            self.confirmed = Some((marker, time));
        }
        if marker.purpose == Purpose::Skip && self.next() < marker.offset {
            // Its floor ends voting below it. Most of its votes are by honest validators that had voted for any lower
            // marker that is ever confirmed, so that marker, and the payment that it names, was issued by this time.
            self.skipped_until = self.skipped_until.max(Some(time + MAX_ISSUED_AHEAD));
            self.taken.insert(Range::below(marker.offset));
            self.lack_orders_up_to(&marker);
            let own = self.signed.take_if(|own| own.offset < marker.offset);
            self.undecided.extend(own.filter(|own| own.purpose == Purpose::Back).map(|own| (own, false)));
        }
    }
}
