//! Payments and the votes on them, in memory, and the proofs that those make. It stands for an archive's disk.

use std::collections::BTreeMap;

use tallyline_protocol::{
    Account, Choice, DeathProof, Endorsement, Fate, Offset, Part, Payment, PaymentId, Place, ProofFile,
    Quorum, Range, RangeSet, Receipt, Release, ReleaseProof, Round, Standing, Tally, ValidatorIndex,
    ValidatorSet, VoidVotes, Vote, released,
};

pub(crate) struct Ledger {
    quorum: Quorum,
    payments: BTreeMap<PaymentId, Voted>,
    /// Each account's payments, in the order met.
    lines: BTreeMap<Account, Vec<PaymentId>>,
    /// Those that were handed in.
    releases: Vec<(Release, ReleaseProof)>,
}

pub(crate) struct Voted {
    pub id: PaymentId,
    pub payment: Payment,
    pub rivals: Vec<PaymentId>,
    /// Its own votes that are in logs.
    pub logged: Tally,
    /// Those and all others.
    pub all: Tally,
    votes: BTreeMap<(Round, Choice, ValidatorIndex), (Place, Vote)>,
}

impl Voted {
    /// One vote of each of `voters` that voted so.
    pub fn parts(&self, round: Round, choice: Choice, voters: ValidatorSet) -> Vec<Part> {
        let mut parts: Vec<Part> = Vec::new();
        for (place, vote) in voters.iter().filter_map(|voter| self.votes.get(&(round, choice, voter))) {
            match parts.iter_mut().find(|part| part.place == *place) {
                Some(part) => part.votes.push(vote.clone()),
                None => parts.push(Part { place: place.clone(), votes: vec![vote.clone()] }),
            }
        }
        parts
    }

    pub fn all_parts(&self, round: Round, choice: Choice) -> Vec<Part> {
        self.parts(round, choice, self.all.voters(round, choice))
    }

    pub fn endorsement(&self, round: Round) -> Endorsement {
        Endorsement { payment: self.payment, parts: self.all_parts(round, Choice::Yes) }
    }
}

impl std::ops::Index<&PaymentId> for Ledger {
    type Output = Voted;
    fn index(&self, id: &PaymentId) -> &Voted {
        &self.payments[id]
    }
}

impl Ledger {
    pub fn new(quorum: Quorum) -> Self {
        Self { quorum, payments: BTreeMap::new(), lines: BTreeMap::new(), releases: Vec::new() }
    }

    /// Takes a valid payment, and says whether it is new.
    pub fn meet(&mut self, id: PaymentId, payment: Payment) -> bool {
        if self.payments.contains_key(&id) {
            return false;
        }
        let (line, mut rivals) = (self.lines.entry(payment.terms.payer).or_default(), Vec::new());
        for other in line.iter() {
            if let Some(rival) =
                self.payments.get_mut(other).filter(|it| it.payment.terms.is_rival(&payment.terms))
            {
                rival.rivals.push(id);
                rivals.push(*other);
            }
        }
        line.push(id);
        let (logged, all, votes) = Default::default();
        self.payments.insert(id, Voted { id, payment, rivals, logged, all, votes });
        true
    }

    /// Takes a vote on the bundle in which a payment that it has met has this place.
    pub fn add(&mut self, id: &PaymentId, place: &Place, vote: &Vote, is_in_a_log: bool) {
        let (Some(voted), Some(choice)) = (self.payments.get_mut(id), vote.choice(place.index())) else {
            return;
        };
        let (round, validator) = (vote.round(), vote.validator);
        if !voted.logged.voters(round, choice).contains(validator) {
            voted.votes.insert((round, choice, validator), (place.clone(), vote.clone()));
            voted.all.insert(round, choice, validator);
        }
        if is_in_a_log {
            voted.logged.insert(round, choice, validator);
        }
    }

    /// Takes a verified receipt, and says whether it is news.
    pub fn add_receipt(&mut self, id: PaymentId, Receipt(Endorsement { payment, parts }): &Receipt) -> bool {
        self.meet(id, *payment);
        let is_news = self.standing(&id).fate != Fate::Confirmed;
        for part in parts.iter().filter(|_| is_news) {
            part.votes.iter().for_each(|vote| self.add(&id, &part.place, vote, false));
        }
        is_news
    }

    pub fn add_release(&mut self, release: Release, proof: &ReleaseProof) {
        if self.releases.iter().all(|(held, _)| *held != release) {
            self.releases.push((release, proof.clone()));
        }
    }

    pub fn releases_handed_in(&self) -> usize {
        self.releases.len()
    }

    pub fn get(&self, id: &PaymentId) -> Option<&Voted> {
        self.payments.get(id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Voted> {
        self.payments.values()
    }

    pub fn line(&self, account: &Account) -> impl DoubleEndedIterator<Item = &Voted> {
        self.lines.get(account).into_iter().flatten().map(|id| &self[id])
    }

    /// One of a payment's tallies, with its rivals' yeses as noes.
    pub fn tally(&self, id: &PaymentId, which: fn(&Voted) -> &Tally) -> Tally {
        let mut tally = which(&self[id]).clone();
        self[id].rivals.iter().for_each(|rival| tally.add_rival(which(&self[rival])));
        tally
    }

    /// All that is known of a payment's votes, with those that only a release shows.
    pub fn whole_tally(&self, id: &PaymentId) -> Tally {
        let mut tally = self.tally(id, |it| &it.all);
        for vote in self.handed_in_death(id).iter().flat_map(DeathProof::votes) {
            tally.add(vote.round(), Choice::No, [vote.validator].into_iter().collect());
        }
        tally
    }

    pub fn standing(&self, id: &PaymentId) -> Standing {
        let round = self.handed_in_death(id).and_then(|death| Some(death.votes().next()?.round()));
        round.map_or_else(|| self.standing_by_votes(id), |round| Standing { fate: Fate::Dead, round })
    }

    /// The proof that a release gives, for a payment that the votes leave open.
    fn handed_in_death(&self, id: &PaymentId) -> Option<DeathProof> {
        let payment = self[id].payment;
        self.handed_in(&payment.terms.payer)
            .filter(|(release, _)| release.points().overlaps(&payment.terms.range()))
            .take_while(|_| !self.standing_by_votes(id).fate.is_final())
            .find_map(|(_, proof)| proof.death_of(self.quorum, payment))
    }

    fn standing_by_votes(&self, id: &PaymentId) -> Standing {
        self.tally(id, |it| &it.all).standing(self.quorum, self[id].payment.terms.kind())
    }

    /// The nearest thing to a receipt, or to a proof of death, that this round's votes make.
    pub fn attempt(&self, id: &PaymentId, round: Round, choice: Choice) -> ProofFile {
        match choice {
            Choice::Yes => ProofFile::Receipt(Receipt(self[id].endorsement(round))),
            Choice::No => ProofFile::Death(self.death(id, round)),
        }
    }

    pub fn proof(&self, id: &PaymentId) -> Option<ProofFile> {
        let Standing { fate, round } = self.get(id).map(|_| self.standing(id))?;
        fate.is_final()
            .then(|| self.attempt(id, round, if fate == Fate::Dead { Choice::No } else { Choice::Yes }))
    }

    fn death(&self, id: &PaymentId, round: Round) -> DeathProof {
        if let Some(proof) = self.handed_in_death(id) {
            return proof;
        }
        let rivals = self[id].rivals.iter().map(|rival| self[rival].endorsement(round));
        // Its own noes may be enough, and then the proof shows no yes.
        let is_needed = self[id].all.voters(round, Choice::No).len() < self.quorum.size();
        let rivals = rivals.filter(|rival| is_needed && !rival.parts.is_empty()).collect();
        DeathProof::with_noes(self[id].payment, self[id].all_parts(round, Choice::No), rivals)
    }

    /// A payment's yeses of round 0, with the nearest thing to a proof that it moves no money.
    pub fn void_votes(&self, voted: &Voted) -> VoidVotes {
        match voted.endorsement(Round::FIRST) {
            yeses if voted.payment.terms.is_self_payment() => VoidVotes::of_cancel(yeses),
            yeses => VoidVotes::of_dead(yeses, self.death(&voted.id, self.standing(&voted.id).round)),
        }
    }

    /// The cancels and the dead payments that have a yes of round 0.
    pub fn voids(&self, account: &Account) -> impl Iterator<Item = &Voted> {
        let has_a_yes = |it: &&Voted| !it.all.voters(Round::FIRST, Choice::Yes).is_empty();
        let is_void =
            |it: &&Voted| it.payment.terms.is_self_payment() || self.standing(&it.id).fate == Fate::Dead;
        self.line(account).filter(has_a_yes).filter(is_void)
    }

    pub fn confirmed(&self, account: &Account) -> impl Iterator<Item = &Voted> {
        self.line(account).filter(|it| self.standing(&it.id).fate == Fate::Confirmed)
    }

    fn handed_in(&self, account: &Account) -> impl Iterator<Item = &(Release, ReleaseProof)> {
        self.releases.iter().filter(move |(release, _)| release.account() == *account)
    }

    fn released_by_votes(&self, account: &Account) -> RangeSet {
        let yeses = |it: &Voted| (it.payment.terms.range(), it.all.voters(Round::FIRST, Choice::Yes));
        released(self.quorum, self.voids(account).map(yeses))
    }

    pub fn released(&self, account: &Account) -> RangeSet {
        let mut points = self.released_by_votes(account);
        self.handed_in(account)
            .flat_map(|(it, _)| it.points().ranges())
            .for_each(|range| points.insert(*range));
        points
    }

    /// The first point from `from` on that has neither a receipt nor a release.
    pub fn settled_up_to(&self, account: &Account, from: Offset) -> Offset {
        let mut points = self.released(account);
        self.confirmed(account).for_each(|it| points.insert(it.payment.terms.range()));
        points.missing(Range { start: from, end: Offset(u64::MAX) }).next().map_or(from, |gap| gap.start)
    }

    /// The receipts and releases for the points from `from` up to there.
    pub fn settlements(&self, account: &Account, from: Offset) -> Vec<ProofFile> {
        let span = Range { start: from, end: self.settled_up_to(account, from) };
        let is_in = |span: &Range, it: &Voted| it.payment.terms.range().intersection(span).is_some();
        let mut proofs: Vec<_> =
            self.confirmed(account).filter(|it| is_in(&span, it)).flat_map(|it| self.proof(&it.id)).collect();
        for range in
            self.released_by_votes(account).ranges().iter().filter_map(|range| range.intersection(&span))
        {
            let voids =
                self.voids(account).filter(|it| is_in(&range, it)).map(|it| self.void_votes(it)).collect();
            proofs.push(ProofFile::Release(ReleaseProof { voids }));
        }
        let handed_in = self.handed_in(account).filter(|(release, _)| release.points().overlaps(&span));
        proofs.extend(handed_in.map(|(_, proof)| ProofFile::Release(proof.clone())));
        proofs
    }
}
