//! The whole scheme's part of a report: what merchants measured, and whether the books balance.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::legs::Way;
use super::parts::{Balanced, Heard, Sold};
use super::{Clients, Hosted, Latencies, Paid, Played, Quantiles};
use crate::books::Payments;

/// What a report adds for the whole scheme.
#[derive(Clone, Debug, Serialize)]
pub struct Scheme {
    pub banks: usize,
    pub tills: usize,
    /// From due time to the till's verified receipt, for payments to merchants that have tills.
    pub till_p99_ms: Option<f64>,
    pub till_latency: Quantiles,
    /// The part of that from the payment's timestamp on: the votes' way back, the gateway, a delivery node and the till.
    pub till_after_votes: Quantiles,
    /// The part of it from the payer's receipt on, leg by leg.
    pub till_way: Way,
    /// How long tills waited for the generator's own threads, which real ones would not.
    pub till_lateness: Quantiles,
    /// The tills' p99 in each shard, by its index, among what they heard of.
    pub till_p99_ms_by_shard: Vec<Option<f64>>,
    /// The payments that tills verified, those that answered a request, and those that took over a second or for ever.
    pub till_payments: u64,
    pub requests_paid: u64,
    pub till_over_1s: u64,
    /// The tills' p99 among what they heard of, for each second of the load in which they were due something.
    pub till_p99_ms_by_second: Vec<Option<f64>>,
    /// Whether the tills have exactly the payments for which their payers have receipts.
    pub tills_agree: bool,
    /// From due time to spendable.
    pub credit_p99_ms: Option<f64>,
    pub credit_latency: Quantiles,
    /// How often merchants set out to spend their takings, and how often they got a receipt.
    pub spent_again: u64,
    pub spent_again_confirmed: u64,
    /// The accounts that banks opened before the load, and how long that took the slowest shard.
    pub accounts: usize,
    pub funding_ms: u64,
    /// Whether every account's balance and every bank's settled position is right to the cent, if that was checked.
    pub books_balance: Option<bool>,
    pub books: Option<Balanced>,
    /// What real clients asked and were told, if they played.
    #[serde(flatten)]
    pub clients: Option<Clients>,
}

impl Scheme {
    /// There is none unless some shard had merchants.
    pub(super) fn of(
        shards: &[&Sold],
        fleets: &[&Paid],
        hosts: &[&Hosted],
        books: Option<Balanced>,
    ) -> Option<Self> {
        let banks = shards.first()?.banks;
        let sum = |count: fn(&Sold) -> u64| shards.iter().map(|sold| count(sold)).sum();
        let (due, spent_again) = (sum(|sold| sold.due), sum(|sold| sold.spent.begun));
        let mut heard = Heard::default();
        shards.iter().for_each(|sold| heard.absorb(&sold.heard));
        let waits = Latencies::sum(heard.waits.values());
        let till_latency = Quantiles::of(&waits, due);
        let credits = shards.iter().flat_map(|sold| sold.spent.waits.values());
        let credit_latency = Quantiles::of_all(credits, spent_again);
        let p99_ms = |sold: &Sold| Latencies::sum(sold.heard.waits.values()).quantile_ms(0.99, 0);
        let by_shard = BTreeMap::from_iter(shards.iter().map(|sold| (sold.shard, p99_ms(sold))));
        let paid = fleets.iter().fold(Payments::default(), |all, fleet| all.union(fleet.to_tills));
        let is_whole = fleets.iter().all(|fleet| fleet.shard.count == fleets.len() as u64);
        let mut played = None::<Played>;
        shards.iter().flat_map(|sold| &sold.clients).for_each(|it| played.get_or_insert_default().absorb(it));
        let payments = is_whole.then(|| fleets.iter().map(|fleet| fleet.tally.honest_confirmed).sum());
        // Real clients pay only their own shard's tills. The fleet's shard has not the receipts of the other shards' payers.
        let tills_agree =
            if is_whole || played.is_some() { heard.payments == paid } else { heard.payments.count == due };
        Some(Self {
            banks,
            tills: shards.iter().map(|sold| sold.tills).sum(),
            till_p99_ms: till_latency.p99_ms,
            till_latency,
            till_after_votes: Quantiles::of(&heard.after_votes, 0),
            till_way: Way::of(shards, fleets, hosts),
            till_lateness: Quantiles::of(&heard.lateness, 0),
            till_p99_ms_by_shard: by_shard.into_values().collect(),
            till_payments: heard.payments.count,
            requests_paid: heard.requests_paid,
            till_over_1s: waits.count_above(Duration::from_secs(1)) + due.saturating_sub(waits.count()),
            till_p99_ms_by_second: heard.waits.values().map(|waits| waits.quantile_ms(0.99, 0)).collect(),
            tills_agree,
            credit_p99_ms: credit_latency.p99_ms,
            credit_latency,
            spent_again,
            spent_again_confirmed: sum(|sold| sold.spent.confirmed),
            accounts: shards.iter().map(|sold| sold.accounts).sum(),
            funding_ms: shards.iter().map(|sold| sold.funding_ms).max()?,
            books_balance: books.as_ref().map(|books| books.differences.is_empty()),
            books,
            clients: played.map(|played| Clients::of(played, payments)),
        })
    }

    pub(super) fn is_success(&self) -> bool {
        self.tills_agree
            && self.spent_again_confirmed == self.spent_again
            && self.books_balance != Some(false)
            && self.clients.as_ref().is_none_or(Clients::is_success)
    }
}
