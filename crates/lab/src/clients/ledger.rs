//! What one process's phones or shops saw, as its part of the report and of the history.

use std::fmt::Display;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tallyline_protocol::{Confirmation, Network, Offset, PaymentId, Terms, Timestamp};
use tallyline_wallet::Fate;

use super::script::Script;
use crate::clock::second_of;
use crate::fleet::News;
use crate::history::{Event, Sampler, Stage, Writer};
use crate::report::{Paid, Played, Sold, Timed, TimedSale};
use crate::workload::Kind;

/// After an error, a customer or a shop tries the same again this much later.
const AGAIN_AFTER: Duration = Duration::from_secs(1);

pub struct Ledger {
    pub paid: Paid,
    pub sold: Sold,
    /// How many phones or tills are ready for the load.
    pub prepared: usize,
    /// The number of the account of the process's first phone.
    first_phone: u64,
    sampler: Sampler,
    history: Option<Writer>,
}

impl Ledger {
    pub fn new(sold: Sold, first_phone: u64, sampler: Sampler, history: Writer) -> Self {
        Self { paid: Paid::default(), sold, prepared: 0, first_phone, sampler, history: Some(history) }
    }

    pub fn clients(&mut self) -> &mut Played {
        self.sold.clients.get_or_insert_default()
    }

    /// Counts every sale as due. One that is never timed is then what the report calls infinitely slow.
    pub fn count_due(&mut self, script: &Script, start: Timestamp) {
        for sale in &script.sales {
            if sale.phone.is_some() {
                self.paid.seconds.entry(second_of(Timestamp(start.0 + sale.at_us))).or_default().due += 1;
                self.paid.tally.honest += 1;
            } else {
                self.clients().unpaid += 1;
            }
        }
        self.clients().busiest_till = script.busiest;
        self.sold.due = self.paid.tally.honest;
    }

    /// A phone has signed a payment.
    pub fn handle_signed(&mut self, phone: usize, id: PaymentId, terms: &Terms) {
        self.sampler.count(Stage::Sent, id, terms);
        let event = Event::Sent {
            id,
            payer: self.first_phone + phone as u64,
            offset: terms.offset.0,
            amount: terms.amount.0,
            limit: terms.allowance.limit.0,
            kind: Kind::Pay,
            due_us: terms.issued_at,
            deadline_us: terms.deadline,
            percent: None,
        };
        self.record(terms, Some(event));
    }

    /// Adds a payment's proof to the history.
    pub fn record_proof(&mut self, network: &Network, id: PaymentId, fate: &Fate, at: Timestamp) {
        let terms = match fate {
            Fate::Paid(paid) => paid.receipt.payment().terms,
            Fate::Dead(proof) => proof.payment.terms,
        };
        self.paid.receipt_bytes.get_or_insert_with(|| fate.clone().proof().encode(network).len());
        self.record(&terms, News { at, ..News::of(network, id, fate) }.event());
    }

    /// A bill that was `due` then has ended `at` this time.
    pub fn handle_ended(
        &mut self,
        fate: &Fate,
        due: Timestamp,
        at: Timestamp,
        (was_ahead, has_new_allowance): (bool, bool),
    ) {
        self.paid.end = self.paid.end.max(at);
        let Fate::Paid(paid) = fate else {
            self.paid.tally.honest_dead += 1;
            return *self.paid.died.entry(second_of(at)).or_default() += 1;
        };
        let (id, terms) = (paid.confirmation.id(), &paid.receipt.payment().terms);
        self.sampler.count(Stage::Confirmed, id, terms);
        self.paid.books.transfer(terms);
        self.paid.count_for_a_till(id, at);
        self.paid.count_confirmed(due, at);
        let clients = self.clients();
        if was_ahead { &mut clients.connected } else { &mut clients.cold }.record(at.since(due));
        if has_new_allowance {
            clients.new_allowances.record(at.since(due));
        }
        clients.with_known += u64::from(terms.known > Offset(0));
        clients.with_floor += u64::from(terms.allowance.floor > Offset(0));
    }

    /// A shop has been told `at` this time of a payment that was `due` then.
    pub fn handle_told(
        &mut self,
        told: Confirmation,
        due: Timestamp,
        at: Timestamp,
        (is_requested, is_sure): (bool, bool),
    ) {
        let heard = &mut self.sold.heard;
        heard.requests_paid += u64::from(is_requested);
        heard.waits.entry(second_of(due)).or_default().record(at.since(due));
        heard.after_votes.record(at.since(told.timestamp()));
        heard.timed.extend(Timed::of(told.id(), at).map(|it| TimedSale(it, told.timestamp(), None)));
        self.clients().unsure += u64::from(!is_sure);
    }

    /// A shop has spent its takings.
    pub fn handle_spent(&mut self, terms: &Terms) {
        self.sold.spent.confirmed += 1;
        self.sold.spent.books.transfer(terms);
    }

    /// A wallet or a till has given a wrong answer, which fails the run.
    pub fn handle_wrong(&mut self, what: String) {
        self.clients().wrong_answers.add(what);
    }

    /// Ends the history, and returns the measurements.
    pub fn finish(&mut self) -> Result<(Paid, Sold)> {
        if let Some(mut history) = self.history.take() {
            self.sampler.take_census().for_each(|line| history.record(line));
            history.finish()?;
        }
        Ok((self.paid.clone(), self.sold.clone()))
    }

    fn record(&mut self, terms: &Terms, event: Option<Event>) {
        if let Some((history, event)) = self.history.as_mut().zip(event).filter(|_| self.sampler.keeps(terms))
        {
            history.record(event);
        }
    }
}

/// Tries until it succeeds, and counts the errors.
pub async fn persist<T, E: Display, F: Future<Output = Result<T, E>>>(
    ledger: &Mutex<Ledger>,
    attempt: impl Fn() -> F,
) -> T {
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => ledger.lock().clients().errors.add(error.to_string()),
        }
        tokio::time::sleep(AGAIN_AFTER).await;
    }
}
