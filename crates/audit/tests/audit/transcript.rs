//! Signed output held in memory. Its validators stamp whatever a test tells them to.

use std::collections::BTreeMap;

use tallyline_audit::{Books, Cut, Error, Fault, Log, Progress, Records, Source, Statement, Wanted};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Body, Bundle, BundleRoot, LossNotice, Network, Payment, PaymentId, Receipt, Record, Sequence, Stamp,
    Timestamp, ValidatorIndex,
};

#[derive(Clone)]
pub struct Transcript {
    pub sample: Sample,
    pub logs: Vec<Vec<Record>>,
    pub bodies: BTreeMap<BundleRoot, Body>,
    pub losses: Vec<LossNotice>,
    /// Each seal is a microsecond after the last.
    pub clock: Timestamp,
}

pub fn stamp(bundle: &Bundle, left_out: impl IntoIterator<Item = usize>) -> Stamp {
    Stamp { bundle: bundle.root(), ballot: left_out.into_iter().collect() }
}

impl Transcript {
    pub fn new(validators: usize) -> Self {
        let (sample, logs) = (Sample::new(1, validators), vec![Vec::new(); validators]);
        Self { sample, logs, bodies: BTreeMap::new(), losses: Vec::new(), clock: Sample::EPOCH }
    }

    /// Six validators that have each stamped `bundles` bundles of two payments, one bundle to a seal.
    pub fn busy(bundles: u64) -> Self {
        let mut transcript = Self::new(6);
        (0..bundles).for_each(|_| transcript.confirm_more());
        transcript
    }

    pub fn confirm_more(&mut self) {
        let offset = 10 * self.bodies.len() as u64;
        self.submit(&[self.sample.payment(0, 1, offset, 10), self.sample.payment(1, 2, offset, 3)], 0..6);
    }

    pub fn network(&self) -> &Network {
        &self.sample.network
    }

    pub fn bundle(&mut self, payments: &[Payment]) -> Bundle {
        let bundle = Bundle::new(self.network(), payments.to_vec());
        self.bodies.insert(bundle.root(), bundle.body().clone());
        bundle
    }

    pub fn seal(&mut self, validator: u16, stamps: Vec<Stamp>) {
        self.clock.0 += 1;
        let log = &mut self.logs[usize::from(validator)];
        log.push(self.sample.record(validator, log.last(), self.clock, stamps));
    }

    /// Each of `voters` stamps the whole bundle, in a seal of its own.
    pub fn submit(&mut self, payments: &[Payment], voters: impl IntoIterator<Item = u16>) -> Bundle {
        let bundle = self.bundle(payments);
        voters.into_iter().for_each(|voter| self.seal(voter, vec![stamp(&bundle, [])]));
        bundle
    }

    pub fn cut(&self) -> Cut {
        let heads = self.logs.iter().map(|log| log.last().map(|record| record.seal)).collect();
        let mut cut = Cut::new(self.network(), heads);
        cut.add_losses(self.losses.iter().cloned());
        cut
    }

    pub fn audit_at(&self, cut: &Cut) -> Result<Log, Error> {
        Log::at(self.network(), cut, self, &Progress::default())
    }

    pub fn audit(&self) -> Log {
        self.audit_at(&self.cut()).unwrap()
    }

    /// Returns the books after a chain, and each statement's payments.
    pub fn recheck(&self, chain: &[Statement]) -> Result<(Books<'_>, Vec<Vec<PaymentId>>), Error> {
        let (mut books, mut payments) = (Books::temporary(self.network()), Vec::new());
        for statement in chain {
            let settlement = books.recheck(statement, self, &Progress::default())?;
            payments.push(settlement.payments().collect::<Result<_, _>>()?);
            books.enter(settlement)?;
        }
        Ok((books, payments))
    }

    pub fn settle(&self, chain: &[Statement], cut: &Cut, receipts: &[Receipt]) -> Result<Statement, Error> {
        let settlement = self.recheck(chain)?.0.draw_up((cut, receipts), self, &Progress::default(), None)?;
        Ok(settlement.statement().clone())
    }
}

impl Source for Transcript {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        Ok(Box::new(self.logs[validator.as_usize()].iter().skip(from.0 as usize).cloned().map(Ok)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(wanted.iter().map(|wanted| self.bodies.get(&wanted.bundle).cloned()).collect())
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        let stamp = (wanted.validator, wanted.sequence, wanted.bundle);
        Ok(self
            .losses
            .iter()
            .find(|it| (it.lost.validator, it.lost.sequence, it.lost.bundle) == stamp)
            .cloned())
    }
}

/// The validator, sequence number and fault that an error names.
pub fn named<T>(outcome: Result<T, Error>) -> (u16, u64, Fault) {
    match outcome {
        Err(Error::Flaw(flaw)) => (flaw.validator.0, flaw.sequence.0, flaw.fault),
        Err(other) => panic!("no record is named: {other}"),
        Ok(_) => panic!("nothing was found wrong"),
    }
}
