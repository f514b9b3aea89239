//! An honest archive: the real follower and the real proposer, around a ledger in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tallyline_archive::endings::{self, Case, HeldLog, Open, Proposer, Rival, Selection};
use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Bundle, BundleRoot, Fate, PaymentId, ProposalBuilder, Receipt, Sequence, Timestamp, ValidatorIndex, Vote,
};
use tallyline_reader::{Begin, Followed, Follower, Options};

use super::dialer::{Dialer, follow};
use super::{Exit, Input, Node};
use crate::context::Context;
use crate::dice::ms;
use crate::services::Ledger;

const ACKNOWLEDGE_INTERVAL: Duration = ms(400);
/// How long after a new vote its case is looked at.
const REVIEW_DELAY: Duration = ms(200);
/// A log that has not grown for this long is not live.
const SILENCE: Duration = ms(2000);

/// Any archive but the first, which is a reader too.
pub(super) struct Archive {
    follower: Follower,
    validators: Dialer,
    archivist: Archivist,
    turns_at: Duration,
}

/// What an archive does with the logs that it follows.
pub(super) struct Archivist {
    number: usize,
    proposer: Proposer<BundleRoot>,
    bundles: BTreeMap<BundleRoot, Arc<Bundle>>,
    /// Votes on bundles that nobody has given it.
    without_bodies: Vec<(BundleRoot, Vote)>,
    /// With when each last grew.
    logs: Vec<Option<(HeldLog, Duration)>>,
    /// The payments that have a logged yes, and whether the judge has been told of their ends.
    listed: BTreeMap<PaymentId, bool>,
    /// Those that the logs have not ended, by the bundle of their first yes.
    cases: BTreeMap<BundleRoot, Unended>,
    reviews_at: Option<Duration>,
    releases_reviewed: usize,
    /// When it next tells validators how far it has read.
    acknowledges_at: Option<Duration>,
}

struct Unended {
    payments: BTreeSet<PaymentId>,
    since: Duration,
    due: Option<Duration>,
}

struct CaseVotes<'a> {
    network: &'a tallyline_protocol::Network,
    ledger: &'a Ledger,
    bundle: Option<Arc<Bundle>>,
}

impl endings::Votes for CaseVotes<'_> {
    type Error = Infallible;

    fn bundle(&mut self) -> Result<Option<Arc<Bundle>>, Infallible> {
        Ok(self.bundle.clone())
    }

    fn sealed_at(&self, Selection { id, round, choice, voters }: Selection) -> Vec<Timestamp> {
        self.ledger[&id]
            .parts(round, choice, voters)
            .iter()
            .flat_map(|it| &it.votes)
            .map(|it| it.timestamp)
            .collect()
    }

    fn show(
        &mut self,
        Selection { id, round, choice, voters }: Selection,
        to: &mut ProposalBuilder,
    ) -> Result<(), Infallible> {
        to.show(
            self.network,
            &self.ledger[&id].payment.terms,
            &self.ledger[&id].parts(round, choice, voters),
        );
        Ok(())
    }
}

impl Archivist {
    pub fn new(context: &Context, number: usize) -> Self {
        Self {
            number,
            proposer: Proposer::new(context.scenario.network.clone(), Some(number)),
            bundles: BTreeMap::new(),
            without_bodies: Vec::new(),
            logs: vec![None; context.scenario.setting.validators.into()],
            listed: BTreeMap::new(),
            cases: BTreeMap::new(),
            reviews_at: None,
            releases_reviewed: 0,
            acknowledges_at: context.scenario.setting.retention,
        }
    }

    pub fn keep(&mut self, context: &mut Context, followed: &Followed) {
        match followed {
            Followed::Bundle(bundle) => {
                self.bundles.insert(bundle.root(), bundle.clone());
                let waiting: Vec<_> =
                    self.without_bodies.extract_if(.., |(root, _)| *root == bundle.root()).collect();
                waiting.into_iter().for_each(|(root, vote)| self.count(context, root, vote));
            }
            Followed::Record(record) => {
                let (header, missing) = (record.header(), self.without_bodies.len());
                for (index, stamp) in record.stamps.iter().enumerate() {
                    self.count(context, stamp.bundle, record.vote(index));
                }
                context.services().newest_seals.insert((self.number, header.validator), record.seal);
                let log = &mut self.logs[header.validator.as_usize()];
                let is_short = self.without_bodies.len() > missing;
                let whole_since =
                    log.and_then(|(held, _)| held.whole_since).max(is_short.then_some(header.timestamp));
                *log = Some((HeldLog { head: record.seal, whole_since }, context.now));
            }
            Followed::Answer(validator, answer) => self.proposer.handle_answer(*validator, answer),
            _ => {}
        }
    }

    fn count(&mut self, context: &mut Context, root: BundleRoot, vote: Vote) {
        let Some(bundle) = self.bundles.get(&root) else { return self.without_bodies.push((root, vote)) };
        self.reviews_at.get_or_insert(context.now + REVIEW_DELAY);
        for (index, (&payment, &id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
            if context.judge().is_valid(bundle, index) {
                let ledger = &mut context.services().ledgers[self.number];
                ledger.meet(id, payment);
                ledger.add(&id, &bundle.place(index), &vote, true);
                if vote.covers(index) {
                    self.listed.entry(id).or_default();
                    if self.cases.values().all(|case| !case.payments.contains(&id)) {
                        let blank = Unended { payments: BTreeSet::new(), since: context.now, due: None };
                        self.cases.entry(root).or_insert(blank).payments.insert(id);
                    }
                }
            }
        }
    }

    /// Does what is due, and returns the receipts that have been handed in.
    pub fn take_turn(
        &mut self,
        context: &mut Context,
        follower: &mut Follower,
        validators: &Dialer,
    ) -> Vec<Receipt> {
        let (now, inbox) = (context.now, std::mem::take(&mut context.services().inboxes[self.number]));
        if context.take_restart() {
            self.proposer = Proposer::new(context.scenario.network.clone(), Some(self.number));
            self.reviews_at = Some(now);
        }
        if self.tell_proposer_of_logs(context, follower) {
            self.reviews_at = Some(now);
        }
        let releases = context.services().ledgers[self.number].releases_handed_in();
        if std::mem::replace(&mut self.releases_reviewed, releases) < releases {
            self.reviews_at.get_or_insert(now + REVIEW_DELAY);
        }
        for receipt in &inbox.receipts {
            self.listed.entry(receipt.payment().id(&context.scenario.network)).or_default();
            self.reviews_at = Some(now);
        }
        if self.reviews_at.take_if(|at| *at <= now).is_some() {
            self.review(context);
        }
        if !context.is_idle() {
            self.propose(context, &inbox.looked_up, validators);
        }
        self.sign_expiries(context);
        if self.acknowledges_at.is_some_and(|at| at <= now) {
            self.acknowledges_at = Some(now + ACKNOWLEDGE_INTERVAL);
            for index in context.scenario.setting.indexes() {
                let next =
                    follower.progress(index).taken.map_or(Sequence(0), |seal| seal.header.sequence.next());
                follower.send(index, ToValidator::Archived(next));
            }
        }
        inbox.receipts
    }

    /// Says whether a quorum has come back.
    fn tell_proposer_of_logs(&mut self, context: &Context, follower: &Follower) -> bool {
        let is_live = |index: &ValidatorIndex| {
            let is_fresh = self.logs[index.as_usize()].is_some_and(|(_, at)| context.now < at + SILENCE);
            is_fresh && follower.progress(*index).connected
        };
        let mut heads: Vec<_> =
            self.logs.iter().flatten().map(|(log, _)| log.head.header.timestamp).collect();
        heads.sort_unstable();
        let time =
            heads.into_iter().nth_back(context.scenario.network.quorum().size() - 1).unwrap_or_default();
        self.proposer.handle_logs(context.scenario.setting.indexes().filter(is_live).collect(), time)
    }

    /// Tells the judge what has ended, and makes every other case due.
    fn review(&mut self, context: &mut Context) {
        let (me, now, quorum) = (context.me.address, context.now, context.scenario.network.quorum());
        for (id, has_ended) in self.listed.iter_mut().filter(|(_, has_ended)| !**has_ended) {
            let standing = context.services().ledgers[self.number].standing(id);
            *has_ended = standing.fate.is_final();
            has_ended.then(|| context.judge().ended(me, *id, standing, now));
        }
        let ledger = &context.services().ledgers[self.number];
        let logged_fate = |id: &PaymentId| {
            ledger.tally(id, |it| &it.logged).standing(quorum, ledger[id].payment.terms.kind()).fate
        };
        self.cases.retain(|_, case| {
            case.due = Some(now);
            case.payments.retain(|id| !logged_fate(id).is_final());
            !case.payments.is_empty()
        });
    }

    fn propose(&mut self, context: &mut Context, looked_up: &[PaymentId], validators: &Dialer) {
        let (now, network) = (context.now, context.scenario.network.clone());
        let ledger = &context.services().ledgers[self.number];
        for id in looked_up
            .iter()
            .filter(|id| !ledger[id].logged.has_a_yes() && !ledger.standing(id).fate.is_final())
        {
            self.proposer.hand_in(ledger[id].payment, &ledger.tally(id, |it| &it.logged), now);
        }
        while let Some(root) = self.proposer.poll_waiting(now) {
            self.cases.entry(root).and_modify(|case| case.due = Some(now));
        }
        for (&key, case) in self.cases.iter_mut().filter(|(_, case)| case.due.is_some_and(|due| due <= now)) {
            let bundle = Some(self.bundles[&key].clone());
            let bundle =
                bundle.filter(|it| (0..it.ids().len()).all(|index| context.judge().is_valid(it, index)));
            let ledger = &context.services().ledgers[self.number];
            let open: Vec<_> = case.payments.iter().map(|id| describe(ledger, id)).collect();
            let mut votes = CaseVotes { network: &network, ledger, bundle };
            let Ok(due) =
                self.proposer.consider(Case { key, since: case.since, open: &open }, &mut votes, now);
            case.due = due;
        }
        while let Some(transmit) = self.proposer.poll_transmit(now) {
            transmit
                .to
                .iter()
                .for_each(|validator| validators.send(context, validator.as_usize(), &transmit.message));
        }
    }

    fn sign_expiries(&self, context: &mut Context) {
        let scenario = context.scenario.clone();
        for (number, request) in scenario.requests.iter().enumerate() {
            // No honest clock is further ahead than this, so an earlier look would only take time.
            let is_near = context.steady() + ms(2500) > request.expires_at;
            if !is_near || context.services().expiries.contains_key(&(self.number, number)) {
                continue;
            }
            let logs: Vec<_> = self.logs.iter().map(|log| log.map(|(held, _)| held)).collect();
            let ledger = &context.services().ledgers[self.number];
            let named = ledger
                .all()
                .filter(|it| it.payment.terms.reference == request.reference && it.all.has_a_yes());
            let payments = named.map(|it| (it.payment.terms, ledger.whole_tally(&it.id)));
            if let Ok(expiry) = endings::expiry(scenario.network.quorum(), request, &logs, payments) {
                let signed = expiry.sign(&scenario.network, &scenario.sample.archive_key(self.number as u64));
                context.services().expiries.insert((self.number, number), signed);
                context.judge().signed_expiry(number);
            }
        }
    }
}

fn describe(ledger: &Ledger, id: &PaymentId) -> Open {
    let rivals = ledger[id].rivals.iter().map(|rival| &ledger[rival]).filter(|it| it.logged.has_a_yes());
    Open {
        id: *id,
        payment: ledger[id].payment,
        tally: ledger.tally(id, |it| &it.logged),
        rivals: Some(
            rivals.map(|it| Rival { id: it.id, terms: it.payment.terms, tally: it.logged.clone() }).collect(),
        ),
        is_confirmed: ledger.standing(id).fate == Fate::Confirmed,
    }
}

impl Archive {
    pub fn start(context: &mut Context, number: usize) -> Self {
        let options = Options { begin: Begin::After(Vec::new()), ..Options::default() };
        Self {
            follower: Follower::new(context.scenario.network.clone(), &options, context.steady()),
            validators: Dialer::to_validators(context),
            archivist: Archivist::new(context, number),
            turns_at: context.now,
        }
    }
}

impl Node for Archive {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        let news = self.validators.handle(context, input);
        follow(context, &mut self.follower, news);
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        if self.turns_at <= context.now {
            self.turns_at = context.now + Follower::TICK;
            self.follower.handle_timeout(context.steady());
            while let Some(followed) = self.follower.poll_followed() {
                self.archivist.keep(context, &followed);
            }
            self.archivist.take_turn(context, &mut self.follower, &self.validators);
            while let Some((validator, message)) = self.follower.poll_transmit() {
                self.validators.send(context, validator.as_usize(), &message);
            }
        }
        Ok(Some(self.turns_at))
    }
}
