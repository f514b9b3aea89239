//! The kinds of fault, and what each calls for.

use serde::{Deserialize, Serialize};

/// What goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Kind {
    /// Frozen, with its connections open.
    Pause,
    /// Killed, and started again afterwards.
    Kill,
    /// The same for gateways.
    KillEntryPoint,
    /// Killed, and started again with none of its data in the page cache.
    Reboot,
    /// Killed, and unsynced writes are lost.
    PowerLoss,
    /// Killed, and started again on the disk that it had at `snapshot_at_s`: by default, half way to the fault.
    OldDisk { snapshot_at_s: Option<f64> },
    /// Killed, and started again with no data.
    EmptyDisk,
    /// No byte passes between it and its clients.
    Cut,
    /// What it sends arrives later.
    Slow { delay_ms: f64 },
    /// Each sync takes longer.
    SlowDisk { delay_ms: f64 },
    /// Its clock is wrong.
    Skew { offset_ms: f64 },
    /// It signs times that are too early.
    Backdate { offset_ms: f64 },
    /// It signs times that are too late.
    Postdate { offset_ms: f64 },
    /// It shows each client a log of its own, and answers yes to whatever it is sent, in any round.
    Equivocate,
    /// It answers no to whatever it is sent, in any round.
    Deny,
    /// It shows its votes to half of its clients, and bodies to none.
    Withhold,
}

impl Kind {
    pub(super) fn is_lie(self) -> bool {
        matches!(
            self,
            Self::Backdate { .. } | Self::Postdate { .. } | Self::Equivocate | Self::Deny | Self::Withhold
        )
    }

    pub(super) fn is_on_the_wire(self) -> bool {
        matches!(self, Self::Cut | Self::Slow { .. })
    }

    pub(super) fn bends_time(self) -> bool {
        matches!(self, Self::Skew { .. } | Self::Backdate { .. } | Self::Postdate { .. } | Self::Equivocate)
    }

    /// Whether the process is killed.
    pub fn kills(self) -> bool {
        use Kind::{EmptyDisk, Kill, KillEntryPoint, OldDisk, PowerLoss, Reboot};
        matches!(self, Kill | KillEntryPoint | Reboot | PowerLoss | OldDisk { .. } | EmptyDisk)
    }

    pub(super) fn silences(self) -> bool {
        self.kills() || matches!(self, Self::Pause | Self::Cut)
    }

    pub(super) fn reaches_inside(self) -> bool {
        self == Self::PowerLoss || !(self.kills() || self == Self::Pause)
    }
}
