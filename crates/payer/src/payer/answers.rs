//! What gateways and archives tell a payer. Only verified proofs end a payment or settle a point.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{
    BankRefusal, Confirmation, DeathProof, MAX_ISSUED_AHEAD, Network, Offset, Payment, PaymentId, ProofFile,
    REVOKING_FROM, RangeSet, Receipt, ReleaseProof, Round, Terms, Timestamp,
};

use super::Payer;
use crate::line::covers;
use crate::{Declined, Entry, Fate, ListQuestion, Listing, News, Now, OutgoingPayment, Settlement, Wait};

impl Payer {
    /// The key may have paid elsewhere, or the log may be an old copy. The next run waits for an archive's list.
    pub fn handle_doubt(&mut self) {
        if !self.line.is_behind {
            self.record(Entry::Behind(true), None);
        }
        (self.behind_until, self.doubted_term) = (self.list.next_serial(), None);
        self.list.hurry();
        self.signer.open_run = None;
    }

    /// If the bank has a later key, the payments died of the old one's end, which is no sign that the key has paid elsewhere.
    pub(super) fn review_doubt(&mut self) {
        let term = self.line.allowance.map(|allowance| allowance.term);
        if self.doubted_term.take_if(|&mut old| Some(old) < term).is_some() && self.line.is_behind {
            self.record(Entry::Behind(false), None);
        }
    }

    /// A payment's end.
    pub fn handle_fate(&mut self, now: Now, fate: Fate) {
        match fate {
            Fate::Paid(paid) => {
                let deaths = self.deaths_by(paid.confirmation.id(), &paid.receipt);
                self.handle_confirmation(paid.confirmation, Some(paid.receipt));
                deaths.into_iter().for_each(|proof| self.handle_death(now, proof));
            }
            Fate::Dead(proof) => self.handle_death(now, proof),
        }
    }

    /// Whether the receipt of the open payment `id` must go to [`Self::handle_fate`], since it may show others to be dead.
    pub fn needs_receipt(&self, id: PaymentId) -> bool {
        self.line.get(id).is_some_and(|it| it.is_adopted || it.payment.terms.is_self_payment())
    }

    /// A payment is final. A shell that keeps the proofs of many payments together gives no receipt.
    pub fn handle_confirmation(&mut self, confirmation: Confirmation, receipt: Option<Receipt>) {
        let Some(OutgoingPayment { id, is_adopted, payment, .. }) = self.open(confirmation.id()) else {
            return;
        };
        self.is_surprised |= payment.terms.is_self_payment() || !is_adopted && self.tracker.is_overdue(id);
        self.record(Entry::Confirmed(id), receipt.map(ProofFile::Receipt));
        if !is_adopted {
            self.signer.tries = 0;
            self.turns.handle_confirmed(&payment.terms);
            // A later round suggests that a dead payment's yeses lie ahead. Look for them, or they would send each further
            // payment to round 1 as well.
            if confirmation.round() > Round::FIRST {
                self.handle_doubt();
            }
        }
        for ticket in self.jobs.take_followers(id) {
            self.answer(ticket, Ok(Some(id)));
        }
    }

    /// The courier says that the gateways have not kept their promise. No archive is asked about a payment that it has until then.
    pub fn handle_overdue(&mut self, now: Now, id: PaymentId) {
        self.tracker.handle_overdue(now.steady, id);
    }

    /// A gateway says that it can get neither proof. That proves nothing, and only has the archives asked sooner.
    pub fn handle_refusal(&mut self, now: Now, id: PaymentId) {
        self.tracker.hurry(now.steady, id);
    }

    /// The answer to [`crate::Action::Inquire`].
    pub fn handle_finding(&mut self, now: Now, id: PaymentId, fate: Option<Fate>) {
        if let Some(fate) = fate {
            self.handle_fate(now, fate);
        }
        let were_any_unheard = !self.tracker.unheard.is_empty();
        let Some(wants_news) = self.tracker.handle_answer(now.steady, id) else { return };
        if wants_news {
            self.news.want();
        }
        if were_any_unheard && self.tracker.unheard.is_empty() {
            self.jobs.review_all();
        }
        // Send the payment ourselves. If it was adopted on an archive's false word that it has a yes, nobody else will end it.
        if self.is_resumed {
            self.pursue(now, id, Duration::ZERO);
        }
    }

    /// A proof from an archive's list of what is settled.
    pub fn handle_settlement(&mut self, now: Now, settlement: Settlement) {
        match settlement {
            Settlement::Spent(paid) => {
                // An own payment is now overdue, so the other archives are offered what this one has shown.
                self.adopt(now, paid.receipt.payment());
                self.handle_fate(now, Fate::Paid(paid));
            }
            Settlement::Released(release, proof) => {
                let points = release.points();
                let is_known = points.ranges().iter().all(|&range| covers(&self.line.settled, range));
                if release.account() == self.account && points.end() <= REVOKING_FROM && !is_known {
                    self.signer.open_run = None;
                    for void in &proof.voids {
                        self.handle_seen(now, &void.endorsement.payment.terms);
                    }
                    let deaths = self.deaths_by_release(points, &proof);
                    self.is_surprised = true;
                    self.record(Entry::Released(points.clone()), Some(ProofFile::Release(proof)));
                    deaths.into_iter().for_each(|proof| self.handle_death(now, proof));
                }
            }
        }
    }

    /// The answer to [`crate::Action::List`].
    pub fn handle_listing(&mut self, now: Now, question: ListQuestion, listing: Listing) {
        self.list.handle_answer(now.steady);
        self.jobs.review_all();
        let mut top = self.line.goal();
        for listed in listing.payments {
            // Ignore a payment beyond our limit under an older key of the bank. A thief of that key can sign any limit, and no
            // cancel of this wallet's would reach that far.
            let terms = &listed.payment.terms;
            let is_out_of_reach = self.line.allowance.is_some_and(|own| {
                terms.allowance.term < own.term && terms.range().end.0 > own.limit.0.saturating_add(1)
            });
            if listed.has_a_yes && !is_out_of_reach && self.is_on_the_line(&listed.payment.terms) {
                self.adopt(now, &listed.payment);
                top = top.max(listed.payment.terms.range().end);
            }
        }
        if top > self.line.goal() {
            self.record(Entry::Top(top), None);
        }
        if self.line.is_behind
            && listing.is_whole
            && question.serial >= self.behind_until
            && !self.turns.poll_approach(self.line.known(), self.line.spent())
        {
            self.record(Entry::Behind(false), None);
        }
    }

    /// The answer to [`crate::Action::AskNews`]. A payment that validators will not vote on would hold up every bill, so it is called off.
    pub fn handle_news(&mut self, now: Now, News { network, time }: News) {
        self.news.handle_answer(now.steady);
        self.handle_amendments(network);
        match time {
            Some(time) => self.handle_time(now, time),
            None => self.tracker.handle_no_news(),
        }
        // Only the archives' time shows that a payment is dated ahead. The machine's own clock may be the one that is wrong.
        let latest = time.map(|time| self.latest_date(Now { wall: time.max(now.wall), ..now }));
        let is_stuck = |&id: &PaymentId| {
            let Terms { payer, payee, issued_at, .. } = self.line.payment(id).terms;
            latest.is_some_and(|latest| issued_at > latest)
                || self.network.clears(payer.bank, payee.bank) == Err(BankRefusal::Suspended)
        };
        let sent = self.line.open.iter().map(|&(_, id)| id).filter(|id| self.tracker.sent.contains(id));
        for id in sent.filter(is_stuck).collect::<Vec<_>>() {
            self.call_off(now, id);
        }
    }

    /// A majority of the archives say that their clocks have not passed `time`.
    pub fn handle_time(&mut self, now: Now, time: Timestamp) {
        let before = self.date(now);
        self.clock.handle_archives(now, time);
        // A caller that has compared a bill with recent payments took too few of them for recent.
        self.line.learned.0 += u64::from(self.date(now) + MAX_ISSUED_AHEAD < before);
    }

    /// The same network, with every amendment that has been verified.
    pub fn handle_amendments(&mut self, network: Arc<Network>) {
        assert_eq!(network.id(), self.network.id(), "a payer stays on its network");
        self.network = network;
    }

    /// The answer to [`crate::Action::AskReturned`], which is absent if too few archives gave one. A yes must rest on verified
    /// receipts, since the payment's bill may then be paid in another amount.
    pub fn handle_returned(&mut self, id: PaymentId, is_returned: Option<bool>) {
        self.asked_returned.remove(&id);
        self.jobs.review_all();
        if is_returned == Some(true) {
            self.returned.insert(id);
        }
        for ticket in self.jobs.waiting_for(Wait::PayBacks(id)) {
            match is_returned {
                Some(_) => self.jobs.get_mut(ticket).asked_about = Some(id),
                None => self.answer(ticket, Err(Declined::Waiting(Wait::PayBacks(id)))),
            }
        }
    }

    fn handle_death(&mut self, now: Now, proof: DeathProof) {
        let Some(OutgoingPayment { id, is_adopted, .. }) = self.open(proof.payment.id(&self.network)) else {
            return;
        };
        let terms = proof.payment.terms;
        let mut is_surprised = false;
        for rival in &proof.rivals {
            is_surprised |= self.adopt(now, &rival.payment);
        }
        let noes = || proof.noes.iter().flat_map(|part| &part.votes);
        let mut times: Vec<_> = noes().map(|vote| vote.timestamp).collect();
        times.sort_unstable();
        let shows_no_yes =
            times.len() >= self.network.quorum().size() && noes().all(|it| it.round() == Round::FIRST);
        // Only a missed deadline explains a death fully. Any other reason for a no would hit the next payment on this range too,
        // so the payer must then catch up.
        let lapsed_at =
            shows_no_yes.then(|| times[times.len() / 2]).filter(|&median| median > terms.deadline);
        let is_only_sign =
            shows_no_yes && !is_surprised && (!self.line.is_behind || self.doubted_term.is_some());
        match lapsed_at {
            Some(time) => self.clock.handle_signed(now, time),
            None => is_surprised |= !is_adopted && !covers(&self.line.settled, terms.range()),
        }
        self.record(Entry::Dead(id), Some(ProofFile::Death(proof)));
        if is_surprised {
            self.handle_doubt();
            self.doubted_term = is_only_sign.then_some(terms.allowance.term);
            self.review_doubt();
            // Ask the bank too, since the allowance may have been revoked, and cancelling what is left needs the bank in any
            // case.
            self.bank.question.want();
            if shows_no_yes && !is_adopted {
                self.bank.handle_doubt(now.steady);
            }
        }
        if !is_adopted {
            self.signer.handle_death(now.steady, id);
        }
        for ticket in self.jobs.take_followers(id) {
            self.jobs.requeue(now.steady, ticket, self.list.next_serial());
        }
    }

    /// A receipt is a proof of death for each of its rivals, so they need no archive. An own payment's receipt has none
    /// unless it is a cancel's, and searching a long run for each would be slow.
    fn deaths_by(&self, id: PaymentId, receipt: &Receipt) -> Vec<DeathProof> {
        let winner = &receipt.payment().terms;
        if self.open(id).is_none() || !self.needs_receipt(id) {
            return Vec::new();
        }
        let rivals = self.open_below(winner.range().end).filter(|it| it.terms.is_rival(winner));
        rivals.map(|&payment| DeathProof::new(payment, vec![receipt.0.clone()])).collect()
    }

    /// The proofs of death that a release's votes make, for the other payments on its points.
    fn deaths_by_release(&self, points: &RangeSet, proof: &ReleaseProof) -> Vec<DeathProof> {
        let losers = self.open_below(points.end()).filter(|it| points.overlaps(&it.terms.range()));
        losers.filter_map(|&payment| proof.death_of(self.network.quorum(), payment)).collect()
    }

    fn open_below(&self, end: Offset) -> impl Iterator<Item = &Payment> {
        self.line.open.iter().take_while(move |(start, _)| *start < end).map(|&(_, id)| self.line.payment(id))
    }

    pub(super) fn open(&self, id: PaymentId) -> Option<OutgoingPayment> {
        self.line.get(id).filter(|it| it.state.is_open() && !it.is_inherited()).copied()
    }

    /// Has the archives asked about a payment that is said to have a yes. Returns whether it is new.
    fn adopt(&mut self, now: Now, payment: &Payment) -> bool {
        let id = payment.id(&self.network);
        // One that has no unsettled point can never be confirmed, and is in nobody's way.
        let is_new = self.line.get(id).is_none()
            && !covers(&self.line.settled, payment.terms.range())
            && self.is_on_the_line(&payment.terms);
        if is_new {
            // Take the payment's allowance only if we have one already. The first must come from the bank, with its word on
            // format 1.
            if self.line.allowance.is_some() {
                self.handle_allowance(payment.terms.allowance);
            }
            self.record(Entry::Adopted(Box::new(*payment)), None);
            self.handle_seen(now, &payment.terms);
            self.signer.open_run = None;
        }
        if self.line.is_awaited(id) {
            self.tracker.watch(now.steady, id);
            self.tracker.hurry(now.steady, id);
        }
        is_new
    }

    /// Whether these terms are on this account's line. A valid payment's allowance has been checked only if it is by a founding
    /// key. Anyone could make up another.
    fn is_on_the_line(&self, terms: &Terms) -> bool {
        let is_allowed =
            || terms.allowance.signature_check(&self.network, &self.account).is_ok_and(|it| it.holds());
        (terms.payer == self.account && terms.check_current().is_ok())
            && !(terms.is_self_payment() && terms.offset >= REVOKING_FROM)
            && (terms.has_founding_allowance(&self.network) || is_allowed())
    }
}
