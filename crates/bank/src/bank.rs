//! The handle by which the API, the feeds and the chores reach the books.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_api::archive::Feed;
use tallyline_api::bank::{AccountState, Unsettled};
use tallyline_passes::Passes;
use tallyline_protocol::{Account, BankIndex, Grant, Network, PublicKey, SecretKey, Term};
use tallyline_service::Monitor;
use tallyline_service::amendments::Amendments;
use tokio::sync::{oneshot, watch};

use crate::books::{Books, Entry, Fact, Key, LostBefore, Rows, Sides, Standing};
use crate::directory::Directory;
use crate::disk::{Database, Journal, JournalReader};
use crate::floor_schedule::Floors;
use crate::knowledge::Knowledge;
use crate::pace::Pace;
use crate::teller::{Answer, Request, Teller};
use crate::writer::{self, Status, Work, Writer};
use crate::{Config, Error, Result};

const KEY_RECHECK: Duration = Duration::from_millis(20);

pub struct Bank {
    pub network: Arc<Network>,
    pub index: BankIndex,
    pub key: SecretKey,
    /// What the bank shows to archives and delivery nodes.
    pub passes: Passes,
    pub directory: Arc<Directory>,
    pub floors: Mutex<Floors>,
    pace: Mutex<Pace>,
    pub status: watch::Sender<Status>,
    /// How many copies of the journal had to be repaired before they could be opened.
    pub repaired_at_start: u64,
    /// The term of its key.
    pub term: Term,
    key_file: PathBuf,
    pub amendments: Amendments,
    /// It is set before the bank answers anyone.
    pub lost_before: OnceLock<LostBefore>,
    /// The same.
    pub left_out: OnceLock<Option<Sides>>,
    pub began: Instant,
    writer: Sender<Option<Work>>,
}

/// The network, the bank's key, and which bank that makes it.
pub type Identity = (Arc<Network>, SecretKey, BankIndex);

/// A bank, and its writer with the inbox that it is to be run on.
pub type Opened = (Bank, Writer, Receiver<Option<Work>>);

impl Bank {
    /// Takes over `books` that have been brought up to the `journal`, and the `directory` of their accounts.
    pub fn new(
        config: &Config,
        monitor: &Monitor,
        (network, key, index): Identity,
        term: Term,
        books: Books<Database>,
        journal: Journal,
        directory: Arc<Directory>,
    ) -> Opened {
        let (teller, repaired_at_start) =
            (Teller::new(network.clone(), key.clone(), books, config.pay_back), journal.repaired_copies());
        let (amendments, floors) =
            (Amendments::open(&network, &config.data), Mutex::new(Floors::new(network.floor_age())));
        let (writer, (sender, inbox)) =
            (Writer::new(teller, journal, directory.clone(), amendments.clone(), monitor), mpsc::channel());
        let (status, began) = (writer.status.clone(), writer.began);
        let passes =
            Passes::of_bank(network.clone(), index, key.clone()).shunning_removed(amendments.clone());
        let bank = Self {
            network,
            index,
            term,
            key_file: config.keys.clone(),
            amendments,
            key,
            passes,
            directory,
            floors,
            pace: Mutex::default(),
            status,
            repaired_at_start,
            lost_before: OnceLock::new(),
            left_out: OnceLock::new(),
            began,
            writer: sender,
        };
        (bank, writer, inbox)
    }

    /// For how long this process has run.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Has the writer do something, and returns once all that it did or saw is durable. An error stops the bank.
    pub async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Writer) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, replied) = oneshot::channel();
        self.send(Box::new(|writer| {
            let outcome = work(writer)?;
            Ok(Box::new(|| _ = reply.send(outcome)))
        }))?;
        replied.await.or(Err(Error::Stopping))
    }

    /// The same, without waiting.
    pub fn tell(&self, work: impl FnOnce(&mut Writer) -> Result<()> + Send + 'static) -> Result<()> {
        self.send(Box::new(|writer| {
            work(writer)?;
            Ok(Box::new(|| {}))
        }))
    }

    /// Has the writer end, once it has done what it has been given.
    pub fn stop(&self) {
        let _it_has_ended_already = self.writer.send(None);
    }

    /// Gives the teller these requests together, and returns their answers in the same order.
    pub async fn order(&self, requests: Vec<(PublicKey, Request)>) -> Result<Vec<Answer>> {
        let submit = |writer: &mut Writer| {
            let now = writer.now();
            let submit = |(account, request)| {
                let (caller, answer) = oneshot::channel();
                writer.callers.insert(writer.teller.handle_request(now, account, request)?, caller);
                Ok(answer)
            };
            requests.into_iter().map(submit).collect::<Result<Vec<_>>>()
        };
        let mut answers = Vec::new();
        for answer in self.with(submit).await? {
            answers.push(answer.await.or(Err(Error::Stopping))?);
        }
        Ok(answers)
    }

    /// Takes what a feed proves, durably. `resume` is the feed's name and its next cursor, if that is to be kept. A crash may put
    /// a cursor back by some seconds.
    pub async fn take_feed(&self, feed: &Feed, resume: Option<(String, String)>) -> Result<()> {
        let network = self.network_for(feed).await;
        // A later key has given allowances, though nobody could say so at the start.
        let mut own = feed.confirmed.iter().map(|(_, it)| &it.terms).filter(|it| it.payer.bank == self.index);
        if own.any(|terms| terms.allowance.term > self.term) {
            return Err(crate::config::replaced_key(&self.key_file).into());
        }
        self.watch_floors(feed);
        let confirmed = feed
            .confirmed
            .iter()
            .map(|(proved, it)| Fact::Confirmed(Entry::new(&network, proved, &it.terms)));
        let facts: Vec<_> = confirmed.chain(feed.void.iter().map(Fact::from)).collect();
        self.with(|writer| {
            writer.take(facts)?;
            if let Some((name, cursor)) = resume {
                writer.teller.books.rows().set(Key::note(&name), Some(cursor.as_bytes()));
            }
            Ok(())
        })
        .await
    }

    /// The network, once it has the key of each bank that may have signed one of these payments. The journal keeps for good
    /// whether one did, and a receipt shows that the amendment exists.
    async fn network_for(&self, feed: &Feed) -> Arc<Network> {
        let signed =
            feed.confirmed.iter().map(|(_, it)| &it.terms).filter(|it| it.allowance.signer.is_some());
        for terms in signed {
            while self.amendments.network().bank_key(terms.payer.bank, terms.allowance.term).is_err() {
                tokio::time::sleep(KEY_RECHECK).await;
            }
        }
        self.amendments.network()
    }

    fn watch_floors(&self, feed: &Feed) {
        let (mut floors, now) = (self.floors.lock(), self.age());
        for terms in feed.confirmed.iter().map(|(_, it)| &it.terms).filter(|it| it.payer.bank == self.index) {
            floors.handle_confirmed(now, terms.payer.key, terms.claim());
        }
        for void in feed.void.iter().filter(|void| void.payer.bank == self.index) {
            floors.handle_dispute(void.payer.key, void.range);
        }
    }

    /// The journal as it is now.
    pub async fn journal(&self) -> Result<JournalReader> {
        self.with(|writer| Ok(writer.journal.reader())).await
    }

    /// Where a feed resumes.
    pub async fn cursor(&self, feed: String) -> Result<Option<String>> {
        let saved = self.with(move |writer| writer.teller.books.rows().get(&Key::note(&feed))).await?;
        Ok(saved.and_then(|cursor| String::from_utf8(cursor).ok()))
    }

    /// An account as the API shows it. If it `signs`, that includes the signature of any allowance that the account may have.
    pub fn describe(
        &self,
        key: PublicKey,
        standing: &Standing,
        Knowledge { horizon, horizon_spares_credits, read_until, .. }: Knowledge,
        signs: bool,
    ) -> AccountState {
        let account = Account { bank: self.index, key };
        let (Status { calendar, old_until, skipped_until, .. }, now) =
            (*self.status.borrow(), writer::now(self.began));
        let grant = standing.grant(calendar.today(now, &self.network, read_until));
        if signs && standing.is_out_of_reach(calendar.date(now)) {
            let _the_bank_is_stopping = self.tell(move |writer| {
                writer.teller.clear_line(key);
                Ok(())
            });
        }
        let lost = self.lost_before.get();
        let highest = lost.map_or(standing.limit(), |it| it.highest_limit(&key, standing));
        let grant = grant.map(|it| Grant { limit: it.limit.min(highest.max(it.floor)), ..it });
        let is_paced = signs
            && standing.control.daily_limit.is_some()
            && self.amendments.network().outflow_limit(self.index).is_some();
        let grant = grant.map(|it| match is_paced {
            true => Grant {
                limit: self.pace.lock().grant(key, standing, it.limit, now.steady).max(it.floor),
                ..it
            },
            false => it,
        });
        let &Standing { control, deposited, received, paid, withdrawn, released, paid_back_until, .. } =
            standing;
        // The opening orders of an earlier release may not say that history was lost.
        let may_lack_history =
            lost.is_some_and(|it| it.history) || self.left_out.get().is_none_or(Option::is_none);
        // That release opened new accounts without telling their tills to ask about payments of format 1.
        let paid_back_until = paid_back_until.max(old_until.filter(|_| standing.paid_before.is_none()));
        AccountState {
            account,
            state: control.state,
            // After a skip, payments out of the account may be missing, and the balance would be too high by their sum.
            balance: skipped_until.is_none().then(|| standing.balance()),
            paid,
            withdrawn,
            paid_before: standing.paid_before.map(|total| total.0.into()),
            lost_history_before: standing.paid_before.is_some() && may_lack_history,
            daily_limit: control.daily_limit.map(|most| most.0),
            deposited,
            received: received - standing.held,
            held: standing.held + standing.beyond_the_line(),
            released,
            limit: grant.map_or(standing.limit(), |grant| grant.limit).0,
            floor: standing.floor.0,
            signer: control.signer,
            generation: standing.generation.0,
            term: self.term,
            signature: grant
                .filter(|_| signs)
                .map(|it| Grant { term: self.term, ..it }.sign(&self.network, &self.key, &account).signature),
            horizon,
            horizon_spares_credits,
            paid_back_until,
            node_changes: self.amendments.node_changes(),
            unsettled: standing
                .unsettled
                .iter()
                .map(|(id, name)| Unsettled { payment: *id, held: name.is_some() })
                .collect(),
        }
    }

    fn send(&self, work: Work) -> Result<()> {
        self.writer.send(Some(work)).or(Err(Error::Stopping))
    }
}
