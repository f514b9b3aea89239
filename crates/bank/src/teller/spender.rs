//! Spending from one line by a wallet's rules: one run at a time, and each only once every point below it is settled.
//!
//! A wallet follows each payment to its end, and asks the archives about its line. The bank's books hear of every receipt and release
//! anyway, so a run is simply over once the books show all its points settled. Nothing here is saved: a run that a crash has
//! forgotten is the rival of the next, so validators confirm that one only if its signer knows how the first ended.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_payer::Now;
use tallyline_protocol::{
    Account, Amount, MAX_RUN_BILLS, Offset, PaymentId, Range, Reference, Run, Terms, Timestamp,
};

use super::outbox::Outbox;
use crate::Result;
use crate::books::{Books, Rows, Standing};

/// How long a line may stand still before what is left is cancelled. It doubles while nothing is confirmed.
const FIRST_PAUSE: Duration = Duration::from_millis(200);
const MOST_DOUBLINGS: u32 = 3;
/// A cancel that has settled nothing in this time is replaced, since its date or generation may be what stops it.
pub(super) const CANCEL_AGAIN: Duration = Duration::from_secs(5);

/// A payment that has yet to be given its range.
pub(super) type Draft = (Account, Reference, Amount);

/// Times are steady.
#[derive(Clone, Debug)]
pub(super) struct Spender {
    account: Account,
    /// The last run's payments, until it is over, and where it ends.
    run: Vec<PaymentId>,
    end: Offset,
    /// Whether receipts alone may not end that run.
    is_troubled: bool,
    /// The cancels on their way, each with the time at which it was signed.
    cancels: BTreeMap<Range, (PaymentId, Timestamp)>,
    /// The lowest unsettled point, and when to cancel if that has not moved.
    sweep: Option<(Offset, Timestamp)>,
    /// How many runs it has signed since its last receipt.
    tries: u32,
    /// Nothing is signed before this time, so that two signers whose runs keep killing each other get out of step.
    paused_until: Timestamp,
}

impl Spender {
    pub fn new(account: Account) -> Self {
        let (run, end, is_troubled, cancels, sweep, tries, paused_until) = Default::default();
        Self { account, run, end, is_troubled, cancels, sweep, tries, paused_until }
    }

    /// Whether any of its payments has yet to end.
    pub fn is_busy(&self) -> bool {
        !self.run.is_empty() || !self.cancels.is_empty()
    }

    /// How many runs it has signed since its last receipt.
    pub fn tries(&self) -> u32 {
        self.tries
    }

    /// Signs no run before this steady time.
    pub fn pause_until(&mut self, time: Timestamp) {
        self.paused_until = self.paused_until.max(time);
    }

    /// A payment of its run has a receipt.
    pub fn handle_receipt(&mut self) {
        self.tries = 0;
    }

    /// A payment of its run has died, is contested, or is no longer wanted.
    pub fn handle_trouble(&mut self) {
        self.is_troubled = true;
    }

    /// Works to settle every point that is in a run's way, and says whether one may be signed now.
    pub fn clear<R: Rows>(&mut self, now: Now, books: &Books<R>, outbox: &mut Outbox) -> Result<bool> {
        let standing = books.standing(&self.account.key)?;
        // A cancel beyond a customer's limit would leave unsettled points below it that the holder cannot reach.
        let top =
            if self.account.is_treasury() { standing.top() } else { standing.top().min(standing.ceiling()) };
        let (known, goal) = (standing.known(), top.max(self.end));
        if known >= self.end && !self.run.is_empty() {
            self.run.drain(..).for_each(|id| _ = outbox.withdraw(id));
            if self.tries > 1 {
                self.pause_until(now.steady + self.pause(outbox));
            }
        }
        if known >= goal {
            std::mem::take(&mut self.cancels).into_values().for_each(|(id, _)| _ = outbox.withdraw(id));
            self.sweep = None;
            return Ok(now.steady >= self.paused_until);
        }
        match self.sweep {
            _ if !self.run.is_empty() && !self.is_troubled => return Ok(false),
            Some((point, due)) if point == known && now.steady < due => return Ok(false),
            Some((point, _)) if point == known => {
                self.cancel(now, &standing, books.pieces(&self.account.key, goal, MAX_RUN_BILLS)?, outbox);
            }
            _ => {}
        }
        self.sweep = Some((known, now.steady + self.pause(outbox)));
        Ok(false)
    }

    /// Signs these payments as one run. [`Self::clear`] must just have allowed it.
    pub fn sign(&mut self, now: Now, standing: &Standing, drafts: Vec<Draft>, outbox: &mut Outbox) {
        let known = standing.known();
        assert!(!self.is_busy() && known >= self.end, "it is not the run's turn");
        assert!((1..=MAX_RUN_BILLS).contains(&drafts.len()), "a run has a fit length");
        (self.end, self.is_troubled, self.tries) = (known, false, self.tries + 1);
        let claim = |(payee, reference, amount): Draft| {
            let start = self.end;
            self.end = Offset(start.0 + amount.0);
            (payee, reference, Range { start, end: self.end })
        };
        let bills: Vec<_> = drafts.into_iter().map(claim).collect();
        // The name is drawn afresh, so no copy of this process can extend the run. Two that sign the same bills are rivals too.
        let run = (bills.len() > 1).then(|| Run(outbox.draw()));
        let allowance = outbox.allowance(&self.account, standing, self.end);
        for (payee, reference, range) in bills {
            let terms = outbox.terms(now, self.account, known, range, allowance);
            self.run.push(outbox.send(now, Terms { payee, reference, run, ..terms }));
        }
    }

    /// Sees that just these pieces have a cancel on its way.
    fn cancel(&mut self, now: Now, standing: &Standing, pieces: Vec<Range>, outbox: &mut Outbox) {
        let is_stale = |range: &Range, (_, since): &mut (PaymentId, Timestamp)| {
            pieces.binary_search(range).is_err() || now.steady.since(*since) >= CANCEL_AGAIN
        };
        self.cancels.extract_if(.., is_stale).for_each(|(_, (id, _))| _ = outbox.withdraw(id));
        let end = pieces.last().expect("some point is unsettled").end;
        let allowance = outbox.allowance(&self.account, standing, end);
        for piece in pieces {
            self.cancels.entry(piece).or_insert_with(|| {
                let terms = outbox.terms(now, self.account, standing.known(), piece, allowance);
                (outbox.send(now, terms), now.steady)
            });
        }
    }

    fn pause(&self, outbox: &mut Outbox) -> Duration {
        let [jitter] = outbox.draw();
        FIRST_PAUSE * (1 << self.tries.min(MOST_DOUBLINGS)) * (256 + u32::from(jitter)) / 512
    }
}
