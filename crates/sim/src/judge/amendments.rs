//! Rival amendments never both take effect, and no honest validator stamps what the amendments rule out.

use super::{Judge, Promise};
use crate::traffic::Kind;

impl Judge {
    pub(super) fn check_amendments(&mut self) {
        let scenario = self.scenario.clone();
        (0..scenario.amending.failed_drafts).for_each(|_| self.count("drafts that found no quorum"));
        for (position, one) in scenario.amending.in_effect.iter().enumerate() {
            for other in scenario.amending.in_effect[..position].iter().filter(|it| it.subject == one.subject)
            {
                let agree = one.key == other.key && one.version != other.version;
                self.require(agree, Promise::P8, || format!("both {one:?} and {other:?} took effect"));
            }
        }
        for planned in scenario.payments.iter().filter(|planned| planned.kind == Kind::Refused) {
            let votes = self.votes.honest(&planned.id);
            self.require(votes == 0, Promise::P8, || {
                format!("{votes} honest validators stamped {planned:?}")
            });
        }
    }
}
