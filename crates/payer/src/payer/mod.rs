//! The state machine, and its outputs. Each file beside this one is one part of its work.

mod answers;
mod bank;
mod claims;
mod draft;
mod filing;
mod jobs;
mod notes;
mod old_line;
mod recovery;
mod signing;
mod standing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bank::Bank;
use filing::Filing;
pub use filing::Stale;
use jobs::Jobs;
pub use signing::LEAST_LIFETIME;
use signing::Signer;
pub use standing::BillState;
use tallyline_protocol::{
    Account, Allowance, Amount, Network, Offset, PROMISED, PaymentId, ProofFile, Range, Reference, SecretKey,
    Term, Terms, Timestamp,
};

use crate::clock::Clock;
use crate::line::Line;
use crate::question::Question;
use crate::tracker::Tracker;
use crate::turns::Turns;
use crate::{
    Action, Balance, Dossier, Entry, Inquiry, InvalidEntry, ListQuestion, Now, OutgoingPayment, Record,
};

/// The pause before a bank or an archive is asked again. People do not notice it.
const POLL: Duration = Duration::from_millis(50);
/// For how long a task waits for a server that does not answer, or for money that may be on its way.
const PATIENCE: Duration = Duration::from_secs(3);

/// One account's spending, with no I/O.
///
/// After any `handle_*`, call [`Self::advance`]. Then save what [`Self::poll_unsaved`] gives, say so with [`Self::handle_saved`],
/// carry out each [`Self::poll_action`], and come back at [`Self::poll_timeout`].
#[derive(Clone, Debug)]
pub struct Payer {
    network: Arc<Network>,
    account: Account,
    line: Line,
    filing: Filing,
    signer: Signer,
    clock: Clock,
    jobs: Jobs,
    tracker: Tracker,
    turns: Turns,
    bank: Bank,
    list: Question,
    /// Only the answer to this question, or to a later one, ends being behind.
    behind_until: u64,
    /// The term of the bank's key, if the end of that key would explain every sign of being behind.
    doubted_term: Option<Term>,
    news: Question,
    /// How much of the account's spending it had proofs for at the last step, in this format and in format 1.
    proven: (Offset, u128),
    /// The steady time at which that last grew.
    progressed_at: Timestamp,
    /// Whether it is working to end every open payment.
    is_resumed: bool,
    /// Whether it is working to end those that are called off.
    is_cancelling: bool,
    is_history_lost: bool,
    /// Confirmed payments that their payees have paid back in full.
    returned: BTreeSet<PaymentId>,
    /// Those that it is asking about.
    asked_returned: BTreeSet<PaymentId>,
    unsaved: Vec<Record>,
    /// See [`Self::poll_surprise`].
    is_surprised: bool,
    saved: u64,
    /// Each with the number of entries that must be saved first.
    actions: VecDeque<(u64, Action)>,
}

impl Payer {
    /// A payer whose key has never paid, unless entries are replayed. For any other, call [`Self::handle_doubt`].
    pub fn new(network: Arc<Network>, account: Account, key: SecretKey) -> Self {
        Self {
            network,
            account,
            line: Line::default(),
            filing: Filing::default(),
            signer: Signer::new(key),
            clock: Clock::default(),
            jobs: Jobs::default(),
            tracker: Tracker::default(),
            turns: Turns::default(),
            bank: Bank::new(),
            list: Question::new(POLL),
            behind_until: 0,
            doubted_term: None,
            news: Question::new(PROMISED),
            proven: Default::default(),
            progressed_at: Timestamp::ZERO,
            is_resumed: false,
            is_cancelling: false,
            is_history_lost: false,
            returned: BTreeSet::new(),
            asked_returned: BTreeSet::new(),
            unsaved: Vec::new(),
            is_surprised: false,
            saved: 0,
            actions: VecDeque::new(),
        }
    }

    /// Takes the next entry that was saved earlier. All of them come before any other input.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), InvalidEntry> {
        if !self.line.fits(&self.network, self.account, entry) {
            return Err(InvalidEntry);
        }
        self.line.apply(&self.network, entry);
        self.saved = self.line.entries;
        self.drop_anothers_allowance();
        Ok(())
    }

    /// Does all that can be done now. Nothing else signs. `random` must be fresh, since salts are made from it.
    pub fn advance(&mut self, now: Now, random: [u8; 32]) {
        self.signer.stir(random);
        self.signer.paused_until.take_if(|until| *until <= now.steady);
        self.bank.advance(now.steady);
        self.turns.given_until.take_if(|until| *until <= now.steady);
        let proven = (self.line.known(), self.line.old.paid);
        if std::mem::replace(&mut self.proven, proven) != proven {
            self.progressed_at = now.steady;
        }
        for ticket in self.jobs.poll_review(now.steady) {
            self.consider(now, ticket);
        }
        if self.jobs.want_a_turn() {
            self.handle_resume(now);
            self.await_turn(now);
            if self.obstacle().is_none() {
                self.end_recoveries(now);
                self.sign_note(now);
            }
            match self.obstacle() {
                Some(obstacle) => self.work_on(now, obstacle),
                None => self.sign_run(now),
            }
            self.extend_run(now);
        }
        self.cancel_what_is_called_off(now);
        self.fill_holes(now);
        self.ask(now.steady);
    }

    /// The records to save, in order.
    pub fn poll_unsaved(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.unsaved)
    }

    /// Whether the records since the last call have a proof that no delivery node may have heard of, and that the archives are therefore
    /// owed: a release, or the receipt of a cancel, or of an own payment that no gateway answered in time.
    pub fn poll_surprise(&mut self) -> bool {
        std::mem::take(&mut self.is_surprised)
    }

    /// So many entries are now durable, in all.
    pub fn handle_saved(&mut self, entries: u64) {
        assert!(entries <= self.line.entries, "only its own entries are saved");
        self.saved = self.saved.max(entries);
    }

    /// The next thing to do. A payment is given out only once it is saved, so a crash forgets none that can have left.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front_if(|(entries, _)| *entries <= self.saved).map(|(_, action)| action)
    }

    /// The steady time at which to call [`Self::advance`], if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let questions = [&self.bank.question, &self.list, &self.news].map(Question::poll_timeout);
        let others = [
            self.tracker.poll_timeout(),
            self.jobs.poll_timeout(),
            self.signer.paused_until,
            self.turns.given_until,
        ];
        questions.into_iter().chain(others).flatten().chain(self.bank.doubt.map(|(_, until)| until)).min()
    }

    /// How many entries there are, saved or not.
    pub fn entries(&self) -> u64 {
        self.line.entries
    }

    /// Whether it has no task.
    pub fn is_idle(&self) -> bool {
        self.tasks() == 0
    }

    /// How many tasks it has.
    pub fn tasks(&self) -> usize {
        self.jobs.count()
    }

    /// The account.
    pub fn account(&self) -> Account {
        self.account
    }

    /// The newest allowance seen.
    pub fn allowance(&self) -> Option<Allowance> {
        self.line.allowance
    }

    /// It has verified a receipt or a release for every point below this.
    pub fn known(&self) -> Offset {
        self.line.known()
    }

    /// The sum of the account's transfers that it has receipts for.
    pub fn spent(&self) -> u64 {
        self.line.spent()
    }

    /// For how long it has proved no more of the account's spending. A history of any length is worth waiting for while this is short.
    pub fn stalled_for(&self, now: Now) -> Duration {
        now.steady.since(self.progressed_at)
    }

    /// Whether it has had a sign that its key may have made payments which it does not know.
    pub fn is_behind(&self) -> bool {
        self.line.is_behind || self.line.known() < self.line.floor() || self.line.old.is_short()
    }

    /// The time by which it dates payments: the machine's, unless the network has shown that to be wrong.
    pub fn date(&self, now: Now) -> Timestamp {
        self.clock.date(now)
    }

    /// See [`crate::Bill::compared_with`].
    pub fn learned(&self) -> crate::Knowledge {
        self.line.learned
    }

    /// One payment.
    pub fn outgoing(&self, id: PaymentId) -> Option<&OutgoingPayment> {
        self.line.get(id)
    }

    /// Every payment that it has not [forgotten](Self::handle_filed), in the order of the line. No open one is forgotten.
    pub fn payments(&self) -> Vec<OutgoingPayment> {
        let mut payments: Vec<_> = self.line.payments().collect();
        payments.sort_by_key(|it| (it.payment.terms.offset, it.payment.terms.issued_at, it.entry));
        payments.into_iter().copied().collect()
    }

    /// The payments with just this payee and reference that are not dead. An empty reference has none.
    pub fn payments_for(&self, payee: Account, reference: Reference) -> Vec<OutgoingPayment> {
        let alive = self.line.alive(Dossier::of(payee, &reference));
        alive.filter(|it| it.payment.terms.reference == reference).copied().collect()
    }

    /// The payments of a dossier that are not dead.
    pub fn payments_in(&self, dossier: Option<Dossier>) -> Vec<OutgoingPayment> {
        self.line.alive(dossier).copied().collect()
    }

    /// The open cancels that overlap the payment `id`.
    pub fn cancels_of(&self, id: PaymentId) -> Vec<PaymentId> {
        let Some(outgoing) = self.line.get(id) else { return Vec::new() };
        let racing = self.line.open_cancels().filter(|it| it.payment.terms.overlaps(&outgoing.payment.terms));
        racing.map(|it| it.id).collect()
    }

    /// The numbers of the entries whose proofs release points of `range`.
    pub fn releases_in(&self, range: Range) -> Vec<u64> {
        self.line.releases.iter().filter(|(_, span)| span.overlaps(&range)).map(|&(entry, _)| entry).collect()
    }

    /// The sum of the confirmed pay-backs of a payment to this account.
    pub fn paid_back(&self, original: &Terms) -> Amount {
        let pay_backs = self.line.pay_backs(original.payer, original.id(&self.network));
        let confirmed = pay_backs.iter().filter(|(_, it)| it.state.is_settled());
        Amount(confirmed.map(|(_, it)| it.payment.terms.amount.0).sum())
    }

    /// Where the money is, by the newest allowance seen.
    pub fn balance(&self) -> Balance {
        let returning = self.bank.owed(self.line.released.amount());
        let Balance { spendable, in_flight, unclaimed, .. } = self.line.balance();
        // The limit already makes up for points whose release it has yet to see, so those are not unused as well.
        let unseen = self.bank.beyond(self.line.released.amount()).min(unclaimed).0;
        let (spendable, unclaimed) = (Amount(spendable.0 - unseen), Amount(unclaimed.0 - unseen));
        Balance { spendable, in_flight, unclaimed, returning, horizon: self.bank.horizon, unchecked: false }
    }

    fn record(&mut self, entry: Entry, proof: Option<ProofFile>) {
        debug_assert!(self.line.fits(&self.network, self.account, &entry), "the log would not replay");
        let ended = self.line.apply(&self.network, &entry);
        self.unsaved.push(Record { entry, proof });
        for id in ended {
            self.tracker.handle_ended(id);
            self.stop_sending(id);
            self.act(Action::Ended(id));
        }
    }

    fn act(&mut self, action: Action) {
        self.actions.push_back((self.line.entries, action));
    }

    /// Works for the end of an open payment.
    fn pursue(&mut self, now: Now, id: PaymentId, age: Duration) {
        let payment = Box::new(*self.line.payment(id));
        // The list of what is settled brings a cancel's proof, but only if no point below it is unsettled.
        if !payment.terms.is_self_payment() || payment.terms.offset > self.line.known() {
            self.tracker.watch(now.steady, id);
        }
        if self.line.called_off.contains(&id) {
            self.is_cancelling = true;
            self.tracker.hurry(now.steady, id);
        } else if self.tracker.sent.insert(id) {
            self.act(Action::Send { id, payment, age });
        }
    }

    fn stop_sending(&mut self, id: PaymentId) {
        if self.tracker.sent.remove(&id) {
            self.act(Action::Withdraw(id));
        }
    }

    fn ask(&mut self, now: Timestamp) {
        while let Some(id) = self.tracker.poll_inquiry(now) {
            let payment = *self.line.payment(id);
            let has_lost = self.line.settled.overlaps(&payment.terms.range());
            let payment = (has_lost || !self.line.called_off.contains(&id)).then_some(payment);
            self.act(Action::Inquire(Box::new(Inquiry { id, payment })));
        }
        // A cancel that shares its range with a dead payment's yeses gets no receipt, and only an archive has the release.
        if self.line.open_cancels().any(|cancel| self.tracker.sent.contains(&cancel.id)) {
            self.list.want();
            if self.list.age(now) >= PROMISED {
                self.news.want();
                // Ask the bank, since the cancel's allowance may be revoked, and nothing proves a cancel dead where others' yeses
                // hold its range.
                self.bank.question.want();
            }
        }
        if let Some(serial) = self.list.poll(now) {
            let is_repeat = self.list.age(now) >= PROMISED || self.signer.tries > 2;
            self.act(Action::List(ListQuestion { from: self.line.known(), serial, is_repeat }));
        }
        if let Some(action) = self.bank.poll(now) {
            self.act(action);
        }
        if self.news.poll(now).is_some() {
            self.act(Action::AskNews);
        }
    }
}
