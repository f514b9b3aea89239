//! Orders that change who may spend: a freeze, an unfreeze, a new key, a daily limit and a closing.
//!
//! An order that may let someone pay is carried out only over the generation that it names. So whoever holds a generation's number can
//! undo the order that began it, and two rules keep that number from anyone else:
//!
//! - Each order that is carried out begins a generation of its own, even if it changes nothing. A freeze is never taken for a copy.
//! - The answer names the generation that this very order began, and never a later one.

use tallyline_api::bank::State;
use tallyline_protocol::{Generation, Offset, PublicKey};

use super::treasury::Verdict;
use super::{Change, Refused, Teller};
use crate::Result;
use crate::books::{Order, Rows, SKIP, Standing, WHATEVER_CAME_BEFORE, written_as_replaced};

impl<R: Rows> Teller<R> {
    /// What an order for an opened account comes to. `start` is where its payment would begin on the treasury's line.
    pub(super) fn judge_change(
        &self,
        (account, standing): (PublicKey, &Standing),
        change: Change,
        replaces: Option<Generation>,
        start: Offset,
    ) -> Result<Verdict> {
        let (generation, state) = (standing.generation, standing.control.state);
        let control = change.applied(account, standing.control);
        let named = replaces.unwrap_or(generation);
        let order = Verdict::Order(Order::Change {
            account,
            replaces: if change.only_stops() {
                WHATEVER_CAME_BEFORE
            } else {
                written_as_replaced(generation, standing.control, control)
            },
            control,
        });
        // The generation that an earlier copy began, if what that did still holds.
        let began = match change {
            Change::State(State::Frozen) => None,
            Change::State(State::Closed) => (state == State::Closed).then_some(generation),
            _ => (self.books.succession(&account, named)?)
                .filter(|it| change.applied(account, it.before) == it.after && control == standing.control)
                .map(|it| it.began),
        };
        // Validators may obey a later generation, which an earlier release's skip has lost.
        let may_be_overtaken = generation.0 < start.0 / SKIP * SKIP;
        let freezes_again = change == Change::State(State::Frozen) && state == State::Frozen;
        Ok(match began {
            Some(began) if !may_be_overtaken => Verdict::Revoke(began),
            Some(began) if began == generation => order,
            _ if state == State::Closed => Verdict::Refuse(Refused::Closed),
            _ if named == generation || (freezes_again && named < generation) => order,
            _ => Verdict::Refuse(Refused::Stale(generation)),
        })
    }
}
