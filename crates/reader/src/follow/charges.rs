//! What validators have been charged for bodies that were lone when they arrived.
//!
//! Most such bundles are ordinary ones, which one validator merely showed before the others did. Left with that
//! debt, it could not afford the next bundle that really is its alone, and its log would stand still for many
//! seconds. So the charge is given back once more than β validators have shown a stamp, which liars cannot bring about.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tallyline_protocol::{BundleRoot, ValidatorIndex};

/// For each validator, so that liars' charges cannot push out the others'. Beyond it, the oldest stands. At the peak,
/// a budget is spent after half as many.
const MAX_CHARGES: usize = 256;

#[derive(Debug)]
pub(super) struct Charge {
    pub(super) source: ValidatorIndex,
    pub(super) bytes: usize,
    pub(super) stampers: Vec<ValidatorIndex>,
}

#[derive(Debug, Default)]
pub(super) struct Charges {
    open: HashMap<BundleRoot, Charge>,
    /// Each validator's, oldest first.
    order: BTreeMap<ValidatorIndex, VecDeque<BundleRoot>>,
}

impl Charges {
    pub(super) fn insert(&mut self, root: BundleRoot, charge: Charge) {
        self.remove(&root);
        let order = self.order.entry(charge.source).or_default();
        if order.len() == MAX_CHARGES
            && let Some(oldest) = order.pop_front()
        {
            self.open.remove(&oldest);
        }
        order.push_back(root);
        self.open.insert(root, charge);
    }

    /// Notes a stamp for a body that is held, and returns the charge to give back if it is no longer lone.
    pub(super) fn handle_stamp(
        &mut self,
        root: &BundleRoot,
        stamper: ValidatorIndex,
        byzantine: usize,
    ) -> Option<Charge> {
        let stampers = &mut self.open.get_mut(root)?.stampers;
        stampers.extend((!stampers.contains(&stamper)).then_some(stamper));
        (stampers.len() > byzantine).then(|| self.remove(root))?
    }

    fn remove(&mut self, root: &BundleRoot) -> Option<Charge> {
        let charge = self.open.remove(root)?;
        self.order.entry(charge.source).or_default().retain(|other| other != root);
        Some(charge)
    }
}
