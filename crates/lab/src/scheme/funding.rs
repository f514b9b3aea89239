//! Before the load: real banks open and fund a shard's accounts, and each payer fetches its allowance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde_json::json;
use tallyline_protocol::{Account, Allowance, BankIndex};

use super::banks::{Banks, persist};
use super::customers::Customers;
use crate::books::Books;
use crate::workload::{Shard, Signer, scatter};

const ACCOUNTS_A_REQUEST: usize = 1024;
/// Each order is a payment. Together they come at this share of the load's rate, so that funding is no overload of its own.
const SHARE_OF_THE_RATE: f64 = 0.7;
const LEAST_ORDERS_A_SECOND: f64 = 15_000.0;
/// If the banks fall behind, no more orders are under way than are due in this time.
const UNDER_WAY: Duration = Duration::from_secs(2);
/// How many payers of one request ask for their allowances at a time.
const PAYERS_AT_ONCE: usize = 4;
const MAX_DEPOSIT: u64 = 1 << 48;

#[derive(Clone, Copy)]
struct Customer {
    number: u64,
    account: Account,
    funds: u64,
    pays: bool,
}

/// Returns each payer's allowance, and the books of the deposits.
pub async fn fund(
    banks: &Arc<Banks>,
    customers: &Customers,
    signer: &Signer,
    shard: Shard,
) -> Result<(HashMap<u64, Allowance>, Books)> {
    let payers: HashSet<_> = customers.payers.iter().collect();
    let customer = |(&number, &funds)| Customer {
        number,
        account: signer.wallet(number).0,
        funds,
        pays: payers.contains(&number),
    };
    let (mut by_bank, mut books) = (BTreeMap::<BankIndex, Vec<Customer>>::new(), Books::default());
    for customer in customers.funds.par_iter().map(customer).collect::<Vec<_>>() {
        books.deposit(&customer.account, customer.funds);
        by_bank.entry(customer.account.bank).or_default().push(customer);
    }
    let mut requests = Vec::from_iter(by_bank.values().flat_map(|all| all.chunks(ACCOUNTS_A_REQUEST)));
    // Shards must not all be at the same bank at once.
    requests.sort_by_key(|some| scatter(some[0].number));
    let orders: u64 = customers.funds.values().map(|funds| 1 + funds.div_ceil(MAX_DEPOSIT)).sum();
    let rate = (SHARE_OF_THE_RATE * customers.rate).max(LEAST_ORDERS_A_SECOND) / shard.count as f64;
    let pause = Duration::from_secs_f64(orders as f64 / requests.len() as f64 / rate);
    let mut ticks = tokio::time::interval(pause);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let allowances = stream::iter(requests)
        .zip(stream::poll_fn(|context| ticks.poll_tick(context).map(Some)))
        .map(async |(some, _)| tokio::spawn(fund_some(banks.clone(), some.to_vec())).await?)
        .buffer_unordered(UNDER_WAY.div_duration_f64(pause).ceil() as usize);
    Ok((allowances.try_concat().await?.into_iter().collect(), books))
}

async fn fund_some(banks: Arc<Banks>, mut some: Vec<Customer>) -> Result<Vec<(u64, Allowance)>> {
    banks.order(some[0].account.bank, some.iter().map(orders).collect()).await?;
    some.retain(|customer| customer.pays);
    let banks = &banks;
    let allowance = |Customer { number, account, funds, .. }| async move {
        let allowance = persist(|| banks.allowance(&account, None)).await?;
        ensure!(allowance.limit.0 == funds, "{account} was given {funds}, and may spend {}", allowance.limit);
        Ok((number, allowance))
    };
    stream::iter(some).map(allowance).buffer_unordered(PAYERS_AT_ONCE).try_collect().await
}

fn orders(Customer { account, funds, .. }: &Customer) -> String {
    opening(account) + &deposits(account, "funds", *funds)
}

/// The line of the order that opens an account.
pub fn opening(account: &Account) -> String {
    format!("{}\n", json!({ "open": account }))
}

/// The lines of the orders that deposit `funds`. Each deposit to an account needs another `name`.
pub fn deposits(account: &Account, name: &str, funds: u64) -> String {
    let deposit = |part: u64| {
        let amount = (funds - part * MAX_DEPOSIT).min(MAX_DEPOSIT);
        format!(
            "{}\n",
            json!({ "deposit": account, "name": format!("{name}-{part}"), "amount": amount.to_string() })
        )
    };
    (0..funds.div_ceil(MAX_DEPOSIT)).map(deposit).collect()
}
