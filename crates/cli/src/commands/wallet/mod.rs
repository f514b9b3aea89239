//! `tallyline wallet`: all that a wallet does besides paying.

mod common;
mod list;
mod serve;
mod till;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use common::CommonArgs;
use serde_json::json;
use tallyline_protocol::{BankIndex, PaymentId, ProofFile, SecretKey, Terms};
use tallyline_wallet::{Error, Fate, Mark, Wallet, WalletOptions};

use super::paying::explain;
use super::untold::Untold;
use crate::exit::Usage;
use crate::result_file::{Kind, ResultFile};
use crate::wallets::RouteArgs;

pub const EXAMPLES: &str = "Examples:
  tallyline wallet balance --dir net --name bob
  tallyline wallet list --dir net --name bob --since 2027-01-01
  tallyline wallet serve --dir net --name bob --listen 127.0.0.1:7480
  tallyline wallet watch --dir net --name bob
  tallyline wallet accept --dir net --name bob paid.receipt
  tallyline wallet terminal --dir net --name bob --out net/wallets/counter-1
  tallyline wallet create --network network.toml --wallet mine --bank 0
  tallyline wallet cancel --network network.toml --wallet mine 5f1c…

A wallet is a folder. Back up its key.toml: alone in an empty folder, that file restores the rest.";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a wallet with a new key, and print the account for its bank to open
    Create {
        #[command(flatten)]
        common: CommonArgs,
        /// The bank's index in the network file
        #[arg(long, required_unless_present = "account")]
        bank: Option<u16>,
        /// An existing account whose key is lost or stolen. It keeps its address, and its bank installs the new key
        #[arg(long, value_name = "ADDRESS", conflicts_with = "bank")]
        account: Option<String>,
    },
    /// Show the account and what it can spend
    Balance(CommonArgs),
    /// List the money that has come in and gone out
    List(list::Args),
    /// Serve the wallet and its till over HTTP, behind a token, until Ctrl-C
    Serve(serve::Args),
    /// Write a payment's receipt, or its proof of death, to a file
    Proof {
        #[command(flatten)]
        common: CommonArgs,
        /// The payment's id
        id: PaymentId,
        /// The file to write
        file: PathBuf,
        /// Write instead the proof that its money, once cancelled or dead, is due back
        #[arg(long)]
        release: bool,
    },
    /// Send every unsettled payment again, wait for the outcomes, and offer the archives the receipts that they lack
    Resume(SendArgs),
    /// Try to call off an unsettled payment. It may be paid all the same
    Cancel {
        #[command(flatten)]
        send_args: SendArgs,
        /// The payment's id
        id: PaymentId,
    },
    /// Get back the money that dead or lost payments left behind
    Reclaim(SendArgs),
    /// After putting back a backup: learn what this key has paid
    Restore(SendArgs),
    /// Take a receipt that a payer has handed over, and see it into the archives so that the bank credits it
    Accept {
        #[command(flatten)]
        common: CommonArgs,
        /// The receipt. Accepting it again changes nothing: `watch` prints each payment once
        file: PathBuf,
        /// How long to wait for the archives. After that, `watch` or the next `accept` hands it to them
        #[arg(long, default_value_t = 10)]
        timeout_s: u64,
    },
    /// Make a terminal: a folder that `request`, `watch` and `accept` take for the wallet's, and that cannot spend
    Terminal {
        #[command(flatten)]
        common: CommonArgs,
        /// The folder to make
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Run the till until Ctrl-C: print each payment received, decide requests, and pay back what they do not want
    Watch {
        #[command(flatten)]
        common: CommonArgs,
        /// The `mark` of the last payment that was acted on, or 0 to print them all. A folder that does not lead to the mark,
        /// such as an old copy, is refused
        #[arg(long, default_value = "0")]
        start: Mark,
        /// Exit after printing this many
        #[arg(long)]
        count: Option<u64>,
    },
}

/// The options of a command that sends payments.
#[derive(clap::Args)]
pub struct SendArgs {
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    sending: RouteArgs,
}

impl Args {
    pub fn threads(&self) -> usize {
        if matches!(self, Self::Serve(_) | Self::Watch { .. }) { 4 } else { 1 }
    }
}

pub async fn run(args: Args) -> Result<()> {
    match args {
        Args::Create { common, account: Some(account), .. } => create_for(&common, &account),
        Args::Create { common, bank, .. } => {
            create(&common, BankIndex(bank.expect("clap requires one or the other")))
        }
        Args::Balance(common) => balance(&common, &common.look().await?).await,
        Args::List(args) => list::run(args).await,
        Args::Serve(args) => serve::run(args).await,
        Args::Proof { common, id, file, release } => proof(&common, id, &file, release).await,
        Args::Resume(send_args) => {
            let wallet = send_args.open(true).await?;
            let (mut ids, notes) = (unsettled(&wallet), Untold::all(&send_args.common.location.folder())?);
            for note in &notes {
                ids.extend(note.payment(&wallet)?.map(|it| it.id).filter(|id| !ids.contains(id)));
            }
            let shown = send_args.see_out(&wallet, ids).await.and_then(|()| crate::output::check());
            let outcome = shown.map(|()| notes.into_iter().for_each(Untold::remove));
            if wallet.is_behind() {
                eprintln!(
                    "This wallet is catching up, and its key may have made payments that it lacks. Run `tallyline wallet restore` before taking a bill for unpaid."
                );
            }
            if !wallet.hand_over_receipts(send_args.sending.patience()).await {
                eprintln!("Not every archive has this wallet's receipts yet.");
            }
            outcome
        }
        Args::Cancel { send_args, id } => cancel(&send_args, id).await,
        Args::Reclaim(send_args) => {
            let wallet = send_args.open(false).await?;
            wallet.reclaim().await.map_err(|error| explain(wallet.network(), error))?;
            balance(&send_args.common, &wallet).await
        }
        Args::Restore(send_args) => {
            let wallet = send_args.open(true).await?;
            wallet.restore().await.map_err(|error| explain(wallet.network(), error))?;
            send_args.see_out(&wallet, unsettled(&wallet)).await?;
            balance(&send_args.common, &wallet).await
        }
        Args::Terminal { common, out } => till::terminal(&common, &out).await,
        Args::Accept { common, file, timeout_s } => {
            till::accept(&common, &file, Duration::from_secs(timeout_s)).await
        }
        Args::Watch { common, start, count } => till::watch(&common, start, count).await,
    }
}

fn create(common: &CommonArgs, bank: BankIndex) -> Result<()> {
    let network = common.location.network()?;
    let advice = "if it was added, run `tallyline amendment fetch`";
    let name =
        &network.bank(bank).ok_or(Usage(format!("the network file has no bank {bank}; {advice}")))?.name;
    let account = Wallet::create(common.location.folder(), bank, &SecretKey::generate())?.to_string();
    common.print(json!({"account": account}), format!("{account}\nAsk {name} to open this account."));
    Ok(())
}

fn create_for(common: &CommonArgs, account: &str) -> Result<()> {
    let (account, secret) = (common.location.account(account)?, SecretKey::generate());
    Wallet::create_for(common.location.folder(), account, &secret)?;
    let key = secret.public();
    common.print(
        json!({"account": account, "key": key}),
        format!("{key}\nAsk the bank to make this the key of {account}."),
    );
    Ok(())
}

async fn balance(common: &CommonArgs, wallet: &Wallet) -> Result<()> {
    let (account, balance) = (wallet.account().to_string(), wallet.refresh().await?);
    let money = |amount| wallet.network().currency().format(amount);
    let mut text = format!("account    {account}\nspendable  {}", money(balance.spendable));
    for (name, amount, advice) in [
        ("in flight", balance.in_flight, "see `tallyline wallet list` and `resume`"),
        (
            "unclaimed",
            balance.unclaimed,
            "part of what is spendable; the next payment first gets it back from your bank",
        ),
        ("returning", balance.returning, "cancelled, and your bank has yet to give it back"),
    ] {
        if amount.0 > 0 {
            text += &format!("\n{name}  {} ({advice})", money(amount));
        }
    }
    if balance.horizon.is_some() {
        text +=
            "\nThis may be too low: your bank says that it is catching up, and may lack some of your money.";
    }
    if balance.unchecked {
        eprintln!(
            "This may be too high: too few archives have shown all that the account has paid, so it may lack what another device has paid, or this one since a backup."
        );
    }
    let mut json = json!(balance);
    json["account"] = json!(account);
    common.print(json, text);
    Ok(())
}

async fn proof(common: &CommonArgs, id: PaymentId, file: &std::path::Path, release: bool) -> Result<()> {
    let wallet = common.look().await?;
    let outgoing = wallet.find(id).await?;
    if outgoing.state.is_open() {
        bail!("payment {id} has no proof yet: it is {}", outgoing.state);
    }
    let network = wallet.network();
    let proof = match release {
        true => release_proof(&wallet, &outgoing.payment.terms).await?,
        false => wallet.fate(id).await?.proof(),
    };
    ResultFile::write_to(file, Kind::Outcome, &proof.encode(network))
        .with_context(|| format!("cannot write {}", file.display()))?;
    common.show(&wallet, &outgoing);
    Ok(())
}

async fn release_proof(wallet: &Wallet, terms: &Terms) -> Result<ProofFile> {
    let proof = wallet.release_proof(terms.range()).await?;
    proof.verify(wallet.network()).context("nothing can be shown to be due back")?;
    Ok(ProofFile::Release(proof))
}

async fn cancel(send_args: &SendArgs, id: PaymentId) -> Result<()> {
    let wallet = send_args.open(false).await?;
    wallet.find(id).await?;
    let mut race = wallet.cancel(id).await?;
    race.retain(|&cancel| cancel != id);
    race.push(id);
    send_args.see_out(&wallet, race).await?;
    match wallet.fate(id).await {
        Ok(Fate::Dead(_)) | Err(Error::Released(_)) => Ok(()),
        Ok(Fate::Paid(_)) => bail!("it was too late to cancel: the payment is final"),
        Err(error) => Err(error.into()),
    }
}

fn unsettled(wallet: &Wallet) -> Vec<PaymentId> {
    wallet.open_payments().iter().map(|outgoing| outgoing.id).collect()
}

impl SendArgs {
    async fn open(&self, resume: bool) -> Result<Wallet> {
        let network = self.common.location.network()?;
        self.common.location.open(&network, WalletOptions { resume, ..self.sending.options(&network) }).await
    }

    /// Waits for these payments and shows each. It fails if any is still unsettled at the timeout.
    async fn see_out(&self, wallet: &Wallet, ids: Vec<PaymentId>) -> Result<()> {
        let (started, mut outcome) = (Instant::now(), Ok(()));
        for id in ids {
            let patience = self.sending.patience().saturating_sub(started.elapsed());
            if wallet.payment(id)?.state.is_open() {
                match wallet.fate_within(id, patience).await {
                    Ok(_) | Err(Error::Released(_)) => {}
                    Err(error) => outcome = outcome.and(Err(explain(wallet.network(), error))),
                }
            }
            self.common.show(wallet, &wallet.payment(id)?);
        }
        outcome
    }
}
