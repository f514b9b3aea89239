//! A device's questions to the archives and to its bank. Answers are verified as the real shell verifies them, and counted by the
//! product's [`Poll`].
//!
//! The lying archive leaves out what it likes, says that payments have a yes, and offers the nearest thing to a proof.

use tallyline_payer::{
    BankAnswer, Fate, Inquiry, ListQuestion, Listed, Listing, News, Now, Payer, Settlement,
};
use tallyline_poll::{Answer, Coverage, Need, Poll, Verdict};
use tallyline_protocol::{Choice, Offset, PaymentId, ProofFile, ReleaseProof, Round, Timestamp, VoidVotes};

use crate::address::Address;
use crate::context::Context;
use crate::holders::Holder;
use crate::judge::Promise;
use crate::services::Voted;

#[derive(Clone, Debug)]
pub(super) enum Reply {
    Finding(PaymentId, Option<Box<Fate>>),
    List(ListQuestion, Listing, Vec<Settlement>),
    Bank(BankAnswer),
    News(News),
}

impl Reply {
    pub fn deliver(self, payer: &mut Payer, now: Now) {
        match self {
            Self::Finding(id, fate) => payer.handle_finding(now, id, fate.map(|fate| *fate)),
            Self::List(question, listing, settlements) => {
                settlements.into_iter().for_each(|settlement| payer.handle_settlement(now, settlement));
                payer.handle_listing(now, question, listing);
            }
            Self::Bank(answer) => payer.handle_bank(now, answer),
            Self::News(news) => payer.handle_news(now, news),
        }
    }
}

pub(super) fn show_judge(context: &mut Context, fate: &Fate) {
    let (network, me) = (context.scenario.network.clone(), context.me.address);
    match fate {
        Fate::Paid(paid) => context.judge().called_confirmed(me, paid.confirmation),
        Fate::Dead(proof) => context.judge().called_dead(me, proof.payment.id(&network)),
    }
}

pub(super) struct Asker<'a, 'world> {
    pub context: &'a mut Context<'world>,
    pub holder: &'a Holder,
}

impl Asker<'_, '_> {
    pub fn inquire(&mut self, Inquiry { id, payment }: Inquiry) -> Reply {
        for archive in self.context.archives_in_reach() {
            payment.into_iter().for_each(|payment| self.context.look_up(archive, payment));
        }
        Reply::Finding(id, self.find(id).map(Box::new))
    }

    /// The proof that any archive gives.
    pub fn find(&mut self, id: PaymentId) -> Option<Fate> {
        let mut fate = self.hears_liar().then(|| self.liars_proof(id)).flatten();
        for archive in self.context.archives_in_reach() {
            if let Some(proof) =
                self.context.services().ledgers[archive].proof(&id).filter(|_| fate.is_none())
            {
                fate = self.verify(id, proof);
                self.context
                    .judge()
                    .require(fate.is_some(), Promise::P1, || format!("the votes on {id:?} make no proof"));
            }
        }
        fate
    }

    /// A proof that the liars can make, if the product accepts it.
    pub fn liars_proof(&mut self, id: PaymentId) -> Option<Fate> {
        let support = self.context.scenario.network.quorum().support();
        let (dice, overheard) = self.context.dice_and_overheard();
        let tally = overheard.get(&id).map(|_| overheard.tally(&id, |it| &it.all))?;
        let counts =
            tally.counts().flat_map(|it| [(it.yes, it.round, Choice::Yes), (it.no, it.round, Choice::No)]);
        let (_, round, choice) = dice.shuffled(counts.filter(|&(votes, ..)| votes >= support)).pop()?;
        let attempt = overheard.attempt(&id, round, choice);
        self.verify(id, attempt).inspect(|_| self.context.judge().count("proofs from the liars"))
    }

    /// Every other question is for fresh lists, as a look's is. Only then may a payer take what is not listed for unpaid.
    pub fn list(&mut self, question: ListQuestion) -> Reply {
        let (account, from, wants_fresh) =
            (self.holder.account, question.from, question.serial.is_multiple_of(2));
        let is_above = |it: &&Voted| it.payment.terms.range().end > from;
        let overheard = &self.context.services().overheard;
        let paid = overheard.confirmed(&account).filter(is_above).take_while(|_| wants_fresh);
        let paid = Vec::from_iter(paid.map(|it| it.payment));
        let has_all_paid =
            |list: &[Listed]| paid.iter().all(|paid| list.iter().any(|it| it.payment == *paid));
        let (mut payments, mut proofs) = (Vec::new(), Vec::new());
        let need =
            if wants_fresh { Need::since(Timestamp::ZERO).fresh() } else { Need::since(Timestamp::ZERO) };
        let is_thorough = question.is_repeat && !wants_fresh;
        let verdict = self.poll(need, question.serial as usize / 2, is_thorough, |this, honest| {
            let (listed, settled) = match honest {
                Some(archive) => {
                    let ledger = &this.context.services().ledgers[archive];
                    let listed = |it: &Voted| Listed { payment: it.payment, has_a_yes: it.all.has_a_yes() };
                    (
                        ledger.line(&account).filter(is_above).map(listed).collect(),
                        ledger.settlements(&account, from),
                    )
                }
                None => this.liars_list(from),
            };
            let is_fresh = honest.is_none() || has_all_paid(&listed);
            let news = Vec::from_iter(settled.into_iter().filter(|it| !proofs.contains(it)));
            proofs.extend(news);
            payments.extend(listed);
            Coverage { is_fresh, ..Coverage::ALL }
        });
        let is_right = verdict.absent().is_none() || has_all_paid(&payments);
        self.context.judge().require(is_right, Promise::BillPaidOnce, || {
            format!("a poll rules out a payment of {account} that has a receipt")
        });
        let is_whole = !matches!(verdict, Verdict::Unknown(it) if it.heard == 0);
        let settlements = proofs.into_iter().filter_map(|proof| self.verify_settlement(proof)).collect();
        Reply::List(question, Listing { payments, is_whole }, settlements)
    }

    fn liars_list(&mut self, from: Offset) -> (Vec<Listed>, Vec<ProofFile>) {
        let (account, (dice, overheard)) = (self.holder.account, self.context.dice_and_overheard());
        let shown_percent = dice.pick(&[0, 50, 100]);
        let above = overheard.line(&account).filter(|it| it.payment.terms.range().end > from);
        let shown: Vec<_> = above.filter(|_| dice.percent(shown_percent)).collect();
        let mut proofs = overheard.settlements(&account, from);
        proofs.retain(|_| dice.percent(shown_percent));
        // A release of the first point, with too few votes or with those of payments that are not void.
        let covering = shown.iter().filter(|it| it.payment.terms.offset <= from && it.all.has_a_yes());
        let voids = match dice.percent(50) {
            true => covering.map(|it| VoidVotes::of_cancel(it.endorsement(Round::FIRST))).collect(),
            false => covering.map(|it| overheard.void_votes(it)).collect(),
        };
        proofs.push(ProofFile::Release(ReleaseProof { voids }));
        (shown.iter().map(|it| Listed { payment: it.payment, has_a_yes: true }).collect(), proofs)
    }

    /// Hears the archives one after another, from the `first`, until the poll is decided or, if it `is_thorough`, to the last. One
    /// that is out of reach hangs. `visit` is given the number of an honest archive, or none for the liar.
    fn poll(
        &mut self,
        need: Need,
        first: usize,
        is_thorough: bool,
        mut visit: impl FnMut(&mut Self, Option<usize>) -> Coverage,
    ) -> Verdict {
        let (listed, honest) =
            (self.context.scenario.network.file().archives.len(), self.context.archives_in_reach());
        let (liar, mut poll) = (self.context.scenario.setting.lying_archive, Poll::new(listed, need));
        for archive in (first..first + listed).map(|it| it % listed) {
            let is_honest = honest.contains(&archive);
            if (is_thorough || !poll.is_decided())
                && (is_honest || (liar == Some(archive) && self.hears_liar()))
            {
                poll.handle_answer(archive, Ok(Answer::Nothing(visit(self, is_honest.then_some(archive)))));
            }
        }
        poll.end()
    }

    pub fn ask_bank(&mut self) -> Reply {
        let scenario = self.context.scenario.clone();
        if self.context.now < scenario.setting.heals_at && self.context.dice().percent(10) {
            return Reply::Bank(BankAnswer::Silent);
        }
        let Some(allowance) = self.context.services().allowance(&scenario, self.holder) else {
            return Reply::Bank(BankAnswer::Silent);
        };
        let released = self.context.services().books(self.holder).released_below(allowance.limit).into();
        Reply::Bank(BankAnswer::Account { allowance, released, horizon: None })
    }

    pub fn ask_news(&mut self) -> Reply {
        // The time is the latest that the majority gives. It has an honest archive, so a liar gains nothing by an earlier one.
        let verdict = self.poll(Need::ANY, 0, false, |_, _| Coverage::ALL);
        let time = verdict.absent().map(|_| self.context.steady());
        Reply::News(News { network: self.context.scenario.network.clone(), time })
    }

    pub fn hand_to_bank(&mut self, proof: ProofFile) {
        let ranges = match self.verify_settlement(proof) {
            Some(Settlement::Released(release, _)) => release.points().ranges().to_vec(),
            Some(Settlement::Spent(paid)) if paid.receipt.payment().terms.is_self_payment() => {
                vec![paid.receipt.payment().terms.range()]
            }
            _ => panic!("a wallet hands its bank a proof that releases nothing"),
        };
        ranges
            .into_iter()
            .for_each(|range| self.context.services().books(self.holder).released.insert(range));
    }

    fn hears_liar(&mut self) -> bool {
        let liar = self.context.scenario.setting.lying_archive.map(Address::archive);
        liar.is_some_and(|liar| self.context.is_in_reach(liar)) && self.context.dice().percent(70)
    }

    fn verify(&mut self, id: PaymentId, proof: ProofFile) -> Option<Fate> {
        Fate::verify(&self.context.scenario.network, id, proof).inspect(|fate| show_judge(self.context, fate))
    }

    fn verify_settlement(&mut self, proof: ProofFile) -> Option<Settlement> {
        let settlement = Settlement::verify(&self.context.scenario.network, &self.holder.account, proof)?;
        let me = self.context.me.address;
        match &settlement {
            Settlement::Spent(paid) => self.context.judge().called_confirmed(me, paid.confirmation),
            Settlement::Released(release, _) => self.context.judge().called_released(release),
        }
        Some(settlement)
    }
}
