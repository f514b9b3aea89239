//! The cases that are measured.

use std::ops::Range;
use std::time::Duration;

use self::Trouble::{
    Cheats, Duplicates, Excluding, Frozen, Hiding, Lying, NearestFrozen, Paused, Pruning, Skewed, SlowStart,
    Stalls, Withholding,
};

/// When a [`Trouble::Paused`] reader does nothing, from the start of the load.
pub const PAUSE: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(34);

pub const SCENARIOS: [Scenario; 24] = [
    Scenario::new("ordinary", &[]),
    // 800 payments a second each, in 20 bundles. A relay cuts about 14, so this errs on the dear side.
    Scenario { bundle_payments: 40, ..Scenario::new("150-gateways", &[]) },
    Scenario { payments_per_s: 240_000, bundle_payments: 128, ..Scenario::new("twice-the-peak", &[]) },
    Scenario { payments_per_s: 500_000, bundle_payments: 250, ..Scenario::new("half-a-million", &[]) },
    Scenario {
        payments_per_s: 500_000,
        bundle_payments: 250,
        ..Scenario::new("half-frozen", &[NearestFrozen])
    },
    Scenario::new("29-excluding", &[Excluding]),
    Scenario::new("29-withholding", &[Withholding]),
    Scenario::new("cheats", &[Cheats]),
    Scenario::new("29-lying", &[Cheats, Lying]),
    Scenario::new("29-hiding", &[Hiding, Cheats, SlowStart]),
    Scenario::new("29-skewed", &[Skewed]),
    Scenario::new("29-frozen", &[Frozen]),
    Scenario::new("stalls", &[Stalls]),
    Scenario::new("duplicates", &[Duplicates]),
    Scenario::new("paused", &[Paused]),
    Scenario::new("paused-pruned", &[Paused, Pruning]),
    Scenario::new("paused-skewed", &[Paused, Skewed, Frozen]),
    Scenario::new("storm", &[Skewed, Frozen, Stalls, Duplicates]),
    Scenario::new("cold", &[SlowStart]),
    Scenario::new("cold-frozen", &[SlowStart, NearestFrozen]),
    Scenario::new("cold-stalls", &[SlowStart, Stalls]),
    Scenario::small("small", &[SlowStart]),
    Scenario::small("small-frozen", &[SlowStart, NearestFrozen]),
    Scenario::small("small-stalls", &[SlowStart, Stalls]),
];

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    pub validators: u16,
    pub payments_per_s: u64,
    pub bundle_payments: u64,
    /// For `core`: a turn takes this many times its CPU time.
    pub slowdown: f64,
    pub troubles: &'static [Trouble],
}

#[derive(Clone, Copy, PartialEq)]
pub enum Trouble {
    /// Each of 29 liars leaves out each payment with even odds.
    Excluding,
    /// 29 liars stamp, and never answer a request for a body.
    Withholding,
    /// For seven seconds 29 liars backdate, postdate, or hold back their logs. Those stay behind after that, each
    /// by a different time, as the logs did whose old bodies a reader had to fetch again.
    Lying,
    /// For ten seconds 29 liars give no bodies, and every other one holds back its log, which then comes all at once.
    Hiding,
    /// One bundle in eight has a rival of a payment in the bundle before, and some validators vote for each.
    Cheats,
    /// 29 clocks are two seconds fast or slow.
    Skewed,
    /// 29 other validators stop for ten seconds, and then stamp what their sockets held.
    Frozen,
    /// The same for the nearest fifth of the validators, from whom most bodies were coming.
    NearestFrozen,
    /// A connection for bodies carries little until it has been busy for some round trips. Only for `core`.
    SlowStart,
    /// Every connection stalls for 0.2 to 1.5 s, about twice a minute.
    Stalls,
    /// Half of all payments come in two bundles, and a third of the validators vote on the second.
    Duplicates,
    /// The reader stops for 30 s, and must catch up. The run must be longer than that.
    Paused,
    /// Validators keep ten seconds of their logs, and a distant archive has the rest. Only for `core`.
    Pruning,
}

impl Scenario {
    const fn new(name: &'static str, troubles: &'static [Trouble]) -> Self {
        Self { name, validators: 150, payments_per_s: 120_000, bundle_payments: 64, slowdown: 0.0, troubles }
    }

    /// 29 validators and six gateways: few sources of bodies, and large bodies.
    const fn small(name: &'static str, troubles: &'static [Trouble]) -> Self {
        Self { validators: 29, bundle_payments: 160, ..Self::new(name, troubles) }
    }

    pub fn has(&self, trouble: Trouble) -> bool {
        self.troubles.contains(&trouble)
    }
}
