//! Before the load: real banks open and fund a shard's accounts, and each payer fetches its allowance.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde_json::json;
use tallyline_protocol::{Account, Allowance, BankIndex};

use super::banks::{Banks, persist};
use super::books::Books;
use super::customers::Customers;
use crate::workload::Signer;

const ACCOUNTS_A_REQUEST: usize = 1024;
/// How many of those a bank has from one shard at a time.
const REQUESTS_AT_ONCE: usize = 8;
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
    let at_each_bank = by_bank.iter().map(|(&bank, customers)| {
        stream::iter(customers.chunks(ACCOUNTS_A_REQUEST))
            .map(
                move |some| async move { tokio::spawn(fund_some(banks.clone(), bank, some.to_vec())).await? },
            )
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_concat()
    });
    Ok((try_join_all(at_each_bank).await?.into_iter().flatten().collect(), books))
}

async fn fund_some(
    banks: Arc<Banks>,
    bank: BankIndex,
    mut some: Vec<Customer>,
) -> Result<Vec<(u64, Allowance)>> {
    banks.order(bank, some.iter().flat_map(orders).collect()).await?;
    some.retain(|customer| customer.pays);
    let banks = &banks;
    let allowance = |Customer { number, account, funds, .. }| async move {
        let allowance = persist(|| banks.allowance(&account, None)).await?;
        ensure!(allowance.limit.0 == funds, "{account} was given {funds}, and may spend {}", allowance.limit);
        Ok((number, allowance))
    };
    stream::iter(some).map(allowance).buffer_unordered(PAYERS_AT_ONCE).try_collect().await
}

fn orders(&Customer { account, funds, .. }: &Customer) -> impl Iterator<Item = String> + use<> {
    let deposit = move |part: u64| {
        let amount = (funds - part * MAX_DEPOSIT).min(MAX_DEPOSIT);
        json!({ "deposit": account, "name": format!("funds-{part}"), "amount": amount.to_string() })
    };
    let deposits = (0..funds.div_ceil(MAX_DEPOSIT)).map(deposit);
    std::iter::once(json!({ "open": account })).chain(deposits).map(|order| format!("{order}\n"))
}
