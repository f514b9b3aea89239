//! Who takes part in a load: the accounts that a shard must have opened and funded, and the merchants that have tills.
//!
//! Every shard reads the whole load, and so comes to the same choice of tills without asking the others.

use std::cmp::Reverse;

use foldhash::HashMap;

use crate::usage::Usage;
use crate::workload::{Kind, Shard, Source};

/// Merchants spend their takings with so many suppliers in each shard.
const SUPPLIERS: u64 = 64;
/// The number of the first supplier, far from those that loads use and from their rivals' payees.
const FIRST_SUPPLIER: u64 = 1 << 62;

/// One shard's customers, by their numbers in the load.
pub struct Customers {
    /// Each account, with the sum of its rows other than overdrafts.
    pub funds: HashMap<u64, u64>,
    /// Those of them that have rows as payers.
    pub payers: Vec<u64>,
    /// The merchants with tills, in all shards, busiest first, each with the honest payments that it is due.
    pub tills: Vec<(u64, u64)>,
    /// Those with whom this shard's merchants spend their takings.
    pub suppliers: Vec<u64>,
    /// The whole load's mean payments a second.
    pub rate: f64,
}

impl Customers {
    /// Reads the load through, and gives the `tills` busiest merchants a till each.
    pub fn of(source: &Source, shard: Shard, tills: usize) -> Result<Self, Usage> {
        let (mut funds, mut sales) = (HashMap::<u64, u64>::default(), HashMap::<u64, u64>::default());
        let mut rate = 0.0;
        for (count, row) in (1u64..).zip(source.rows()?) {
            let row = row?;
            rate = count as f64 / (row.at_us as f64 / 1e6).max(1.0);
            if shard.holds(row.payer) {
                let funds = funds.entry(row.payer).or_default();
                *funds = funds.saturating_add(row.funds());
            }
            *sales.entry(row.payee).or_default() += u64::from(row.kind.is_honest() && row.payer != row.payee);
            if row.kind == Kind::DoubleSpend {
                sales.entry(row.rivals_payee()).or_default();
            }
        }
        let payers = funds.keys().copied().collect();
        let suppliers: Vec<_> =
            (0..SUPPLIERS).map(|it| FIRST_SUPPLIER + shard.index * SUPPLIERS + it).collect();
        for number in sales.keys().filter(|number| shard.holds(**number)).chain(&suppliers) {
            funds.entry(*number).or_default();
        }
        let mut busiest: Vec<_> = sales.into_iter().filter(|(_, due)| *due > 0).collect();
        busiest.sort_unstable_by_key(|&(number, due)| (Reverse(due), number));
        // A merchant of a built-in load has its till open whether or not anyone comes.
        if let Source::BuiltIn(load) = source {
            let paid: HashMap<_, _> = busiest.iter().copied().collect();
            let idle = (0..load.merchants).filter(|number| !paid.contains_key(number));
            busiest.extend(idle.take(tills.saturating_sub(paid.len())).map(|number| (number, 0)));
        }
        busiest.truncate(tills);
        for (number, _) in busiest.iter().filter(|(number, _)| shard.holds(*number)) {
            funds.entry(*number).or_default();
        }
        Ok(Self { funds, payers, tills: busiest, suppliers, rate })
    }
}
