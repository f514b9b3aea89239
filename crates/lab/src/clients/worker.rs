//! One process of real clients. It reads its [`Role`] from stdin, prints a line once it is ready, reads its [`Cue`], and prints what it
//! measured. It ends when its input closes, so it never outlives the run.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_devnet::Devnet;
use tallyline_protocol::{Account, Amount, BankIndex, Timestamp, Vote};
use tallyline_service::Shutdown;
use tallyline_wallet::{Bill, Fate};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Cast;
use super::ledger::Ledger;
use super::phones::Phones;
use super::sale::{Stage, aside};
use super::script::{Funds, LEAD, Script};
use super::shops::Shop;
use crate::clock;
use crate::history::{Sampler, Writer};
use crate::nodes::Metered;
use crate::report::{Paid, Sold};
use crate::scheme::{Banks, deposits, opening, probe, room};
use crate::workload::{Shard, Signer};

/// Far from the numbers that loads give their accounts.
const FIRST_ACCOUNT: u64 = 1 << 61;
const ACCOUNTS_A_REQUEST: usize = 256;
const REQUESTS_AT_ONCE: usize = 8;
/// How many phones of one request make their first payments at a time.
const PHONES_AT_ONCE: usize = 4;
const FIRST_PAYMENT: Amount = Amount(1);
const FIRST_PAYMENT_PATIENCE: Duration = Duration::from_secs(120);
/// Tills have timers of a minute, which in life do not all run out together. So a process spends this long on opening each of its tills,
/// but no more than a minute on all.
const BETWEEN_TILLS: Duration = Duration::from_millis(200);
const TILLS_WITHIN: Duration = Duration::from_secs(60);
const FILES_A_TILL: usize = 30;

/// What one process is to do.
#[derive(Serialize, Deserialize)]
pub struct Role {
    pub cast: Cast,
    /// Its part of the shard.
    pub part: Shard,
    /// Its file of the history.
    pub history: Option<PathBuf>,
}

/// When it is to play.
#[derive(Serialize, Deserialize)]
pub struct Cue {
    pub start: Timestamp,
    pub give_up_at: Timestamp,
}

/// The accounts of one process, by their numbers.
struct Accounts {
    banks: Banks,
    signer: Signer,
    first_phone: u64,
}

/// The whole life of the process. It leaves its folder in `storage`, to be removed once nothing runs any more.
pub async fn run(storage: &mut Option<TempDir>) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    let role: Role = serde_json::from_str(&lines.next_line().await?.context("the run has ended")?)?;
    let folder = tempfile::Builder::new().prefix("tallyline-clients-").tempdir_in(&role.cast.storage)?;
    let (folder, (told, cue)) = (storage.insert(folder).path(), oneshot::channel());
    let listen = async {
        if let Some(line) = lines.next_line().await? {
            _ = told.send(serde_json::from_str::<Cue>(&line)?);
            lines.next_line().await?;
        }
        anyhow::Ok(())
    };
    let work = async {
        let (stage, script) = prepare(&role, folder).await?;
        println!("ready");
        let (paid, sold) = play(stage, &script, cue.await?).await?;
        println!("{}", serde_json::to_string(&(Paid { shard: role.cast.shard, ..paid }, sold))?);
        anyhow::Ok(())
    };
    let shutdown = Shutdown::on_signals()?;
    tokio::select! {
        ended = listen => ended,
        Err(error) = work => Err(error),
        () = shutdown.wait() => bail!("interrupted"),
    }
}

async fn prepare(Role { cast, part, history }: &Role, folder: &Path) -> Result<(Arc<Stage>, Script)> {
    Vote::share_checks();
    let (devnet, script) = (Devnet::open(&cast.dir)?, Script::write(&cast.source, cast.shard, *part)?);
    let (network, banks, began) = (devnet.network().clone(), Banks::of(&devnet)?, Instant::now());
    let mut signer = crate::commands::signer(&network, &cast.keys, cast.salt)?;
    signer.keep_banks(banks.indexes().len());
    let supplier = FIRST_ACCOUNT | cast.shard.index << 48 | part.index << 36;
    let sold = Sold {
        shard: cast.shard.index,
        banks: banks.indexes().len(),
        tills: script.shops.len(),
        accounts: script.shops.len() + script.phones.len() + 1,
        ..Sold::default()
    };
    let accounts = Arc::new(Accounts { banks, signer, first_phone: supplier + 1 });
    let history = Writer::create(history.as_deref())?;
    let ledger = Arc::new(Mutex::new(Ledger::new(sold, supplier + 1, Sampler::new(cast.sample), history)));

    let merchants = accounts.by_bank(script.shops.iter().copied().chain([supplier]));
    let open = async |some: Vec<(u64, Account)>| {
        accounts.banks.order(some[0].1.bank, some.iter().map(|it| opening(&it.1)).collect()).await
    };
    stream::iter(merchants).map(open).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
    let pause = BETWEEN_TILLS.min(TILLS_WITHIN / script.shops.len().max(1) as u32);
    let open_tills = async {
        let mut opening = Vec::new();
        for &number in &script.shops {
            let (home, wallet) = (folder.join(format!("shop-{number}")), accounts.signer.wallet(number));
            opening.push(tokio::spawn(Shop::open(home, network.clone(), wallet, ledger.clone())));
            sleep(pause).await;
        }
        stream::iter(opening).then(async |shop| shop.await?).try_collect::<Vec<_>>().await
    };
    let open_files = room::open_files().saturating_sub(FILES_A_TILL * script.shops.len());
    let stage = Arc::new(Stage {
        phones: Phones::new(network.clone(), folder.join("phones"), script.phones.len(), open_files),
        shops: Vec::new(),
        supplier: accounts.signer.wallet(supplier).0,
        ledger: ledger.clone(),
        ahead_share: cast.ahead_share,
    });
    let funds = Arc::<[Funds]>::from(&script.phones[..]);
    let phones = stream::iter(accounts.by_bank((accounts.first_phone..).take(funds.len())))
        .map(async |some| tokio::spawn(accounts.clone().equip(stage.clone(), some, funds.clone())).await?)
        .buffer_unordered(REQUESTS_AT_ONCE)
        .try_collect::<()>();
    let (shops, ()) = tokio::try_join!(open_tills, phones)?;
    ledger.lock().sold.funding_ms = began.elapsed().as_millis() as u64;
    Ok((Arc::new(Stage { shops, ..Arc::into_inner(stage).expect("every phone is closed") }), script))
}

async fn play(stage: Arc<Stage>, script: &Script, Cue { start, give_up_at }: Cue) -> Result<(Paid, Sold)> {
    stage.ledger.lock().handle_start(script, start);
    let (meter, mut sales) = (Metered::start(std::process::id()), JoinSet::new());
    let ledger = stage.ledger.clone();
    tokio::spawn(probe(move |late| ledger.lock().sold.heard.lateness.record(late)));
    for &sale in &script.sales {
        let due = start + Duration::from_micros(sale.at_us);
        if due > clock::now() + LEAD {
            clock::sleep_until(clock::before(due, LEAD)).await;
        }
        sales.spawn(stage.clone().play(sale, due));
        while sales.try_join_next().is_some() {}
    }
    let all_ended = async { while sales.join_next().await.is_some() {} };
    let _or_the_rest_count_as_never_ended = timeout(give_up_at.since(clock::now()), all_ended).await;
    sales.shutdown().await;
    let (paid, sold) = stage.ledger.lock().finish()?;
    Ok((Paid { process: meter.samples(), ..paid }, sold))
}

impl Accounts {
    /// The accounts with these numbers, in groups that are each of one bank. The banks take turns.
    fn by_bank(&self, numbers: impl Iterator<Item = u64>) -> Vec<Vec<(u64, Account)>> {
        let mut banks = BTreeMap::<BankIndex, Vec<_>>::new();
        for (number, account) in numbers.map(|number| (number, self.signer.wallet(number).0)) {
            banks.entry(account.bank).or_default().push((number, account));
        }
        let mut groups =
            Vec::from_iter(banks.values().flat_map(|it| it.chunks(ACCOUNTS_A_REQUEST)).map(<[_]>::to_vec));
        groups.sort_by_key(|some| crate::workload::scatter(some[0].0));
        groups
    }

    /// Makes phones that have paid before: each makes one real payment, and so has whatever the product keeps from one launch to the
    /// next. Only then is the rest of its money deposited.
    async fn equip(
        self: Arc<Self>,
        stage: Arc<Stage>,
        some: Vec<(u64, Account)>,
        funds: Arc<[Funds]>,
    ) -> Result<()> {
        let (bank, phone) = (some[0].1.bank, |number: u64| (number - self.first_phone) as usize);
        let first = |(number, account): &(u64, Account)| {
            opening(account) + &deposits(account, "known", funds[phone(*number)].known + FIRST_PAYMENT.0)
        };
        self.banks.order(bank, some.iter().map(first).collect()).await?;
        let pay = |(number, account): (u64, Account)| {
            let (stage, phone, key) = (stage.clone(), phone(number), self.signer.wallet(number).1);
            let Funds { known, unknown } = funds[phone];
            async move {
                stage.phones.create(phone, account, &key)?;
                let attempt = || async {
                    let (mut launched, began) = (stage.phones.launch(phone).await?, Instant::now());
                    let bill = Bill::new(stage.supplier, FIRST_PAYMENT, aside(0));
                    let Fate::Paid(paid) = launched.pay(bill, |_, _| {}).await? else {
                        bail!("a first payment died")
                    };
                    launched.has_new_allowance(paid.receipt.payment());
                    launched.leave(began).await;
                    Ok(paid.receipt.payment().terms)
                };
                let terms = timeout(FIRST_PAYMENT_PATIENCE, stage.persist(attempt)).await;
                let mut ledger = stage.ledger.lock();
                let terms =
                    terms.with_context(|| format!("a phone cannot pay: {:?}", ledger.clients().errors))?;
                ledger.sold.deposits.deposit(&account, known + unknown + FIRST_PAYMENT.0);
                ledger.sold.deposits.transfer(&terms);
                anyhow::Ok(())
            }
        };
        stream::iter(some.clone()).map(pay).buffer_unordered(PHONES_AT_ONCE).try_collect::<()>().await?;
        let rest =
            |(number, account): &(u64, Account)| deposits(account, "unknown", funds[phone(*number)].unknown);
        let rest = String::from_iter(some.iter().map(rest));
        if rest.is_empty() { Ok(()) } else { self.banks.order(bank, rest).await }
    }
}
