//! The production settings, with each limit that counts payments made smaller by the scale.

use tallyline_validator::rules::{Pace, Quotas};

use super::Load;

impl Load {
    pub(crate) fn pace(&self) -> Pace {
        Pace {
            seal_interval: self.seal_interval,
            recent_payments: self.scaled(self.recent_payments),
            shard_bits: 4,
            ..Pace::default()
        }
    }

    pub(crate) fn quotas(&self) -> Quotas {
        let real = Quotas::default();
        Quotas {
            batch_interval: self.batch_interval,
            checked_payments: self.scaled(real.checked_payments),
            stranger_payments_per_s: self.stranger_payments_per_s.unwrap_or_default() / self.scale,
            ..real
        }
    }

    fn scaled(&self, payments: usize) -> usize {
        payments / self.scale as usize
    }
}
