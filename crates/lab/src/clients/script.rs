//! Which merchants and sales one process plays, and which phone pays each. It does no I/O.
//!
//! A customer reads a request from the till's screen, so a phone plays in the same part as the till that it pays. Every process reads
//! the whole load, and so comes to the same division without asking the others.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::HashMap;

use crate::usage::Usage;
use crate::workload::{Row, Shard, Source, scatter};

/// A till opens a request this long before it is paid.
pub const LEAD: Duration = Duration::from_secs(1);
/// A phone is launched at most this often. A payer who is busier than that gets more phones, each with an account of its own.
const BETWEEN_LAUNCHES_US: u64 = 1_000_000;
const PLAIN_BILL_ONE_IN: u64 = 10;
const EXPIRING_ONE_IN: u64 = 20;
const NEW_ALLOWANCE_ONE_IN: u64 = 10;
/// A branch has its merchant's number, with its own from this bit up.
const BRANCH_BIT: u32 = 44;

/// A merchant's number, and how many payments it is due.
pub type Merchant = (u64, u64);

/// One process's part of the load.
#[derive(Debug, Default)]
pub struct Script {
    /// The numbers of its merchants.
    pub shops: Vec<u64>,
    /// How many payments the busiest of them is due.
    pub busiest: u64,
    pub phones: Vec<Funds>,
    /// By due time.
    pub sales: Vec<Sale>,
}

/// What a phone's account is given, in two deposits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Funds {
    /// The phone has an allowance for this much when the load begins.
    pub known: u64,
    /// This is deposited later, so the first payment that needs it must ask the bank.
    pub unknown: u64,
}

/// A payment, or a request that nobody pays.
#[derive(Clone, Copy, Debug)]
pub struct Sale {
    /// The number of its row in the whole load.
    pub row: u64,
    pub at_us: u64,
    /// A place in [`Script::shops`].
    pub shop: usize,
    pub amount: u64,
    pub is_requested: bool,
    /// A place in [`Script::phones`], unless the request is left to expire.
    pub phone: Option<usize>,
}

/// A load's rows and merchants, as they are played on so many shards.
///
/// A till plays in one shard, and so do all its customers. A merchant who takes more than one shard's share is therefore split into
/// branches, each with an account and a till of its own.
pub struct Market<'a> {
    source: &'a Source,
    /// How many branches each of those has.
    branches: HashMap<u64, u64>,
    /// Every merchant and branch, busiest first.
    pub merchants: Vec<Merchant>,
}

impl<'a> Market<'a> {
    /// It refuses rows that the product's wallet would never sign.
    pub fn new(source: &'a Source, shards: u64) -> Result<Self, Usage> {
        let mut market = Self { source, branches: HashMap::default(), merchants: Vec::new() };
        market.count()?;
        let share = due(&market.merchants).div_ceil(shards);
        let too_busy = market.merchants.iter().take_while(|it| it.1 > share);
        market.branches = too_busy.map(|&(number, due)| (number, due.div_ceil(share))).collect();
        if !market.branches.is_empty() {
            market.count()?;
        }
        Ok(market)
    }

    /// Each row, with its number.
    fn rows(&self) -> Result<impl Iterator<Item = Result<(u64, Row), Usage>>, Usage> {
        Ok((0u64..).zip(self.source.rows()?).map(|(number, row)| {
            let row = row?;
            let branch = self.branches.get(&row.payee).map_or(0, |count| scatter(number ^ row.payer) % count);
            Ok((number, Row { payee: row.payee ^ branch << BRANCH_BIT, ..row }))
        }))
    }

    fn count(&mut self) -> Result<(), Usage> {
        let mut due = HashMap::<u64, u64>::default();
        if let Source::BuiltIn(load) = self.source {
            due.extend((0..load.merchants).map(|number| (number, 0)));
        }
        for row in self.rows()? {
            let (_, row) = row?;
            if !row.kind.is_honest() || row.amount == 0 {
                return Err(Usage("real clients make only honest payments, of amounts above zero".into()));
            }
            *due.entry(row.payee).or_default() += 1;
        }
        self.merchants = Vec::from_iter(due);
        self.merchants.sort_unstable_by_key(|&(number, due)| (Reverse(due), number));
        Ok(())
    }
}

/// How many payments these merchants are due, and at least one.
pub fn due(merchants: &[Merchant]) -> u64 {
    merchants.iter().map(|it| it.1).sum::<u64>().max(1)
}

/// The merchants of one part. Each, busiest first, goes to the part that has least to do. An idle till counts as one payment.
pub fn share_of(merchants: &[Merchant], part: Shard) -> Vec<Merchant> {
    let mut parts = BinaryHeap::from_iter((0..part.count).map(|index| Reverse((0, index))));
    let is_own = |&(_, due): &Merchant| {
        let Reverse((work, index)) = &mut *parts.peek_mut().expect("there is a part");
        *work += due + 1;
        *index == part.index
    };
    merchants.iter().copied().filter(is_own).collect()
}

impl Script {
    /// The script of one `part` of a `shard`.
    pub fn write(source: &Source, shard: Shard, part: Shard) -> Result<Self, Usage> {
        let market = Market::new(source, shard.count)?;
        let own = share_of(&share_of(&market.merchants, shard), part);
        let shops: HashMap<u64, usize> = own.iter().map(|it| it.0).zip(0..).collect();
        // Each process has its share of the wallets, so that a wallet pays as often however many processes there are.
        let wallets = match source {
            Source::BuiltIn(load) => {
                (load.wallets as f64 * due(&own) as f64 / due(&market.merchants) as f64).ceil() as u64
            }
            Source::Trace(_) => u64::MAX,
        };
        let mut script = Self {
            shops: own.iter().map(|it| it.0).collect(),
            busiest: own.first().map_or(0, |it| it.1),
            ..Self::default()
        };
        let mut payers = HashMap::<u64, Vec<(usize, u64)>>::default();
        for row in market.rows()? {
            let (number, row) = row?;
            let Some(&shop) = shops.get(&row.payee) else { continue };
            let (is_requested, needs_allowance) = (
                !(number + 1).is_multiple_of(PLAIN_BILL_ONE_IN),
                scatter(number).is_multiple_of(NEW_ALLOWANCE_ONE_IN),
            );
            let phone =
                script.choose(payers.entry(row.payer % wallets).or_default(), row.at_us, needs_allowance);
            let Funds { known, unknown } = &mut script.phones[phone];
            // The old allowance falls short by one unit, which gives the wallet the least reason to ask ahead.
            let lacking = if *unknown > 0 { row.amount } else { needs_allowance.into() };
            (*known, *unknown) =
                (known.saturating_add(row.amount - lacking), unknown.saturating_add(lacking));
            let sale = Sale {
                row: number,
                at_us: row.at_us,
                shop,
                amount: row.amount,
                is_requested,
                phone: Some(phone),
            };
            script.sales.push(sale);
            if is_requested && scatter(!number).is_multiple_of(EXPIRING_ONE_IN - 1) {
                script.sales.push(Sale { phone: None, ..sale });
            }
        }
        // An account that ran dry would ask its bank for more, so each keeps as much as it spends.
        for Funds { known, unknown } in &mut script.phones {
            let (spent, last) = (known.saturating_add(*unknown), if *unknown > 0 { unknown } else { known });
            *last = last.saturating_add(spent);
        }
        Ok(script)
    }

    /// One of a payer's `phones`, which are listed with the times of their last launches. An allowance covers all that was deposited
    /// before the load, so a phone needs a new one only once. For a second such payment, a new phone takes its place.
    fn choose(&mut self, phones: &mut Vec<(usize, u64)>, at_us: u64, needs_allowance: bool) -> usize {
        let rested = phones.iter().position(|&(_, last_us)| last_us + BETWEEN_LAUNCHES_US <= at_us);
        let rested = rested.map(|place| phones.remove(place).0);
        let phone =
            rested.filter(|&it| !needs_allowance || self.phones[it].unknown == 0).unwrap_or_else(|| {
                self.phones.push(Funds::default());
                self.phones.len() - 1
            });
        phones.push((phone, at_us));
        phone
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{BuiltIn, During, Shape};

    fn load() -> Source {
        Source::BuiltIn(BuiltIn {
            rate: 1000.0,
            seconds: 40.0,
            wallets: 5000,
            merchants: 300,
            shape: Shape::Uneven,
            hot_share: 0.0,
            mischief_share: 0.0,
            scale: During::default(),
            copies: During::default(),
            is_funded_exactly: true,
            seed: 1,
        })
    }

    #[test]
    fn many_shards_have_equal_work_though_one_merchant_takes_an_eighth() {
        let (source, count) = (load(), 40);
        let merchants = Market::new(&source, count).unwrap().merchants;
        assert!(
            (0..count).all(|index| (900..1100).contains(&due(&share_of(&merchants, Shard { index, count }))))
        );
    }

    #[test]
    fn the_parts_together_play_each_row_once_and_in_the_promised_mix() {
        let source = load();
        let (mut rows, mut shops, mut requests, mut unpaid, mut refreshes) = (Vec::new(), 0, 0, 0, 0);
        for (shard, part) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let [shard, part] = [shard, part].map(|index| Shard { index, count: 2 });
            let mut script = Script::write(&source, shard, part).unwrap();
            let (before, mut last_us, given) = (rows.len(), HashMap::default(), script.phones.clone());
            for Sale { row, at_us, amount, is_requested, phone, .. } in script.sales {
                (requests, unpaid) =
                    (requests + u64::from(is_requested), unpaid + u64::from(phone.is_none()));
                let Some(phone) = phone else { continue };
                rows.push(row);
                assert!(last_us.insert(phone, at_us).is_none_or(|last| last + BETWEEN_LAUNCHES_US <= at_us));
                let Funds { known, unknown } = &mut script.phones[phone];
                if *known < amount {
                    (*known, refreshes) = (*known + std::mem::take(unknown), refreshes + 1);
                }
                *known -= amount;
            }
            assert!(
                script.phones.iter().zip(given).all(|(left, it)| 2 * left.known == it.known + it.unknown)
            );
            assert!((9900..10_100).contains(&(rows.len() - before)));
            shops += script.shops.len();
        }
        rows.sort_unstable();
        assert_eq!((rows, shops, requests - unpaid), (Vec::from_iter(0..40_000), 300, 36_000));
        assert!((19..=21).contains(&(requests / unpaid)) && (3800..4200).contains(&refreshes));
    }
}
