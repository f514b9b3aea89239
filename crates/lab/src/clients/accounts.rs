//! The accounts of one part of the load, by their numbers.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tallyline_devnet::Devnet;
use tallyline_protocol::{Account, BankIndex, Network, Reference};

use super::Cast;
use crate::scheme::{Banks, opening};
use crate::workload::{ONWARD, Shard, Signer};

pub const REQUESTS_AT_ONCE: usize = 8;
/// Far from the numbers that loads give their accounts.
const FIRST_ACCOUNT: u64 = 1 << 61;
const ACCOUNTS_A_REQUEST: usize = 256;

pub struct Accounts {
    pub network: Arc<Network>,
    pub banks: Banks,
    pub signer: Signer,
    /// The account that shops spend their takings with, and that phones make their first payments to.
    pub supplier: Account,
    pub first_phone: u64,
}

impl Accounts {
    /// It has the supplier's account opened, which does no harm if the part's other process has done so.
    pub async fn of(cast: &Cast, part: Shard) -> Result<Self> {
        let devnet = Devnet::open(&cast.dir)?;
        let (network, banks) = (devnet.network().clone(), Banks::of(&devnet)?);
        let mut signer = crate::commands::signer(&network, &cast.keys, cast.salt)?;
        signer.keep_banks(banks.indexes().len());
        let number = FIRST_ACCOUNT | cast.shard.index << 48 | part.index << 36;
        let accounts =
            Self { supplier: signer.wallet(number).0, first_phone: number + 1, network, banks, signer };
        accounts.open(&[number]).await.map(|()| accounts)
    }

    /// Has their banks open these accounts.
    pub async fn open(&self, numbers: &[u64]) -> Result<()> {
        let open = async |some: Vec<(u64, Account)>| {
            self.banks.order(some[0].1.bank, some.iter().map(|it| opening(&it.1)).collect()).await
        };
        let groups = stream::iter(self.by_bank(numbers.iter().copied()));
        groups.map(open).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// The accounts with these numbers, in groups that are each of one bank. The banks take turns.
    pub fn by_bank(&self, numbers: impl Iterator<Item = u64>) -> Vec<Vec<(u64, Account)>> {
        let mut banks = BTreeMap::<BankIndex, Vec<_>>::new();
        for (number, account) in numbers.map(|number| (number, self.signer.wallet(number).0)) {
            banks.entry(account.bank).or_default().push((number, account));
        }
        let mut groups =
            Vec::from_iter(banks.values().flat_map(|it| it.chunks(ACCOUNTS_A_REQUEST)).map(<[_]>::to_vec));
        groups.sort_by_key(|some| crate::workload::scatter(some[0].0));
        groups
    }
}

/// The reference of a payment that is no part of the load. Bills with the same reference are paid only once, so each has a `number`.
pub fn aside(number: u64) -> Reference {
    Reference::new(&[ONWARD, format!("-{number}").as_bytes()].concat()).expect("a word and a number fit")
}
