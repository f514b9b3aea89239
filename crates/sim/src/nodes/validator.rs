//! An honest validator. The judge is shown everything that it signs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_chain::{Chain, Entry, FromWitness, ToWitness, WitnessStatus};
use tallyline_protocol::wire::{self, FromValidator, Greeting, PlacesFound, Start, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, KnownValid, Proposal, ProposalError, SealOrVote, Sequence, Timestamp,
    ValidatorIndex,
};
use tallyline_validator::rules::{
    Checked, Client, Identity, Intake, Memory, Moment, Phase, Quotas, Reconciler, Retention, Sender, Stamper,
    Step, Submission, check_batch, check_shown, is_vouched_for, loss_notice,
};

use super::asking::Asking;
use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode, open_chain};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::links::LinkId;
use crate::load::Load;

const HOUSEKEEPING: Duration = ms(500);

pub(super) struct Validator {
    identity: Identity,
    chain: Chain,
    witness: Dialer,
    /// A comparison under way, and when its link was opened.
    reconciler: Option<(Reconciler, Duration)>,
    /// `None` until the first comparison is done.
    stamper: Option<Stamper>,
    asking: Option<Asking>,
    intake: Intake,
    known: KnownValid,
    checking: VecDeque<Checking>,
    at_the_door: Vec<(LinkId, Greeting)>,
    clients: BTreeMap<LinkId, Connection>,
    sync_ends: Option<Duration>,
    /// When the run began, by the witness's clock as it was last heard.
    witness_epoch: Option<Timestamp>,
    /// The time of this process's newest entry, now and at that reading.
    made: Timestamp,
    made_when_witnessed: Timestamp,
    /// The second of those, before each forward jump of that clock that no entry has answered. A pause of this machine looks so.
    before_jumps: Vec<Timestamp>,
    /// How far each honest archive has read.
    archived: Vec<Sequence>,
    retention: Option<Retention>,
    keeps_house_at: Duration,
}

/// Bundles whose signatures are being checked.
struct Checking {
    done_at: Duration,
    batch: Vec<Submission>,
    verdicts: Vec<Result<Checked, ProposalError>>,
}

struct Connection {
    submits: bool,
    follows_from: Option<Sequence>,
}

impl Node for Validator {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        if let Input::Closed(link) = input {
            self.clients.remove(&link);
            self.intake.handle_left(Client(link.0), sender_of(context, link));
            self.at_the_door.retain(|(waiting, _)| *waiting != link);
        }
        match self.witness.handle(context, input) {
            News::Up(_) => self.compare_logs(context),
            News::From(_, bytes) => self.handle_witness(context, decode(&bytes)),
            News::Other(link, bytes) => self.handle_client(context, link, decode(&bytes)),
            News::Down(_) => self.lose_witness(context),
            News::Nothing => Ok(()),
        }
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let (Some(stamper), Some(asking)) = (&mut self.stamper, &mut self.asking) else { return Ok(None) };
        match asking.ask(context, (&self.identity, self.chain.history(), stamper.published()))? {
            Some(excused) => stamper.handle_excused(excused),
            None => return Ok(Some(asking.asks_at)),
        }
        if self.sync_ends.is_some_and(|ends| ends <= context.now) {
            self.sync()?;
        }
        self.welcome(context)?;
        self.publish(context);
        self.feed_readers(context)?;
        self.check_bundles(context);
        self.seal(context)?;
        self.tell_witness(context);
        if self.keeps_house_at <= context.now {
            self.keeps_house_at = context.now + HOUSEKEEPING;
            self.prune(context)?;
        }
        let batch_at = self.intake.deadline().filter(|_| self.can_check());
        let uptimes = [self.stamper().deadline(), batch_at].into_iter().flatten();
        let checked_at = self.checking.front().map(|checking| checking.done_at);
        Ok(uptimes.map(|uptime| context.started_at() + uptime).chain(self.sync_ends).chain(checked_at).min())
    }

    fn into_stamper(mut self: Box<Self>) -> Option<Stamper> {
        self.sync().expect("no disk fails under load");
        self.stamper
    }
}

impl Validator {
    pub fn start(context: &mut Context, index: ValidatorIndex) -> Result<Self, Exit> {
        Ok(Self {
            identity: context.scenario.identity_at_start(index),
            chain: open_chain(&context.scenario, context.me.address, context.disk())?,
            witness: Dialer::new(context, [Address::Witness(index)]),
            reconciler: None,
            stamper: None,
            asking: None,
            intake: Intake::new(context.scenario.load.as_ref().map_or_else(Quotas::default, Load::quotas)),
            known: KnownValid::default(),
            checking: VecDeque::new(),
            at_the_door: Vec::new(),
            clients: BTreeMap::new(),
            sync_ends: None,
            witness_epoch: None,
            made: Timestamp::ZERO,
            made_when_witnessed: Timestamp::ZERO,
            before_jumps: Vec::new(),
            archived: vec![Sequence(0); context.scenario.setting.honest_archives],
            retention: context.scenario.setting.retention.map(Retention::new),
            keeps_house_at: context.now,
        })
    }

    fn stamper(&mut self) -> &mut Stamper {
        self.stamper.as_mut().expect("nothing is served before the logs are reconciled")
    }

    fn sync(&mut self) -> Result<(), Exit> {
        if self.sync_ends.take().is_some() {
            self.chain.sync()?;
            let next = self.chain.extent().next;
            self.stamper().handle_synced(next);
        }
        Ok(())
    }

    fn compare_logs(&mut self, context: &mut Context) -> Result<(), Exit> {
        self.sync()?;
        let phase = if self.stamper.is_some() { Phase::Running } else { Phase::Starting };
        let (reconciler, hello) = Reconciler::start(phase, &self.chain, false);
        self.reconciler = Some((reconciler, context.now));
        self.witness.send(context, 0, &hello);
        Ok(())
    }

    fn handle_witness(&mut self, context: &mut Context, reply: FromWitness) -> Result<(), Exit> {
        let Some((reconciler, since)) = &mut self.reconciler else {
            match reply {
                FromWitness::Saved { through: None, .. } => {}
                FromWitness::Saved { through: Some(next), status } => {
                    self.witnessed(context, next, status)?
                }
                FromWitness::Copy(_, copies) => drop(self.chain.scrubber().repair(&copies)?),
                FromWitness::Damaged(entries) => {
                    let copies = self.chain.history().copies(entries)?;
                    self.witness.send(context, 0, &ToWitness::Repair(copies));
                }
                FromWitness::Rejected(_) => return Err(Exit::Fenced),
                _ => self.lose_witness(context)?,
            }
            return Ok(());
        };
        match reconciler.handle(&mut self.chain, reply) {
            Ok(Step::Send(request)) => self.witness.send(context, 0, &request),
            Ok(Step::Done(next, status)) => {
                context.reconciled(self.identity.index, *since);
                self.reconciler = None;
                self.witnessed(context, next, status)?;
            }
            Err(error) if error.is_transient() => self.lose_witness(context)?,
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn witnessed(
        &mut self,
        context: &mut Context,
        next: Sequence,
        status: WitnessStatus,
    ) -> Result<(), Exit> {
        if let Some(mut stamper) = context.take_stamper() {
            stamper.handle_synced(next);
            self.stamper = Some(stamper);
        }
        if self.stamper.is_none() {
            let pace = context.scenario.setting.pace;
            if self.chain.extent().first > Sequence(0) {
                context.judge().count("restarts from a checkpoint");
            }
            let memory = Memory::replay(&self.identity, &pace, self.chain.history())?;
            self.stamper = Some(Stamper::new(self.identity.clone(), pace, memory, status, uptime(context)));
        }
        if self.asking.is_none() {
            // The operator vouches for a log that has just been created.
            let is_new =
                context.me.life == 0 && context.me.address == Address::Validator(self.identity.index);
            let is_vouched_for = is_new || context.is_under_load() || is_vouched_for(status, context.wall());
            self.asking = Some(Asking::start(context, self.chain.history(), is_vouched_for)?);
        }
        let epoch = status.clock - context.now;
        if self.witness_epoch.replace(epoch).is_some_and(|last| epoch.since(last) > Duration::from_secs(1)) {
            self.before_jumps.push(self.made_when_witnessed);
        }
        self.made_when_witnessed = self.made;
        self.stamper().handle_witnessed(next, status, uptime(context));
        Ok(())
    }

    fn lose_witness(&mut self, context: &mut Context) -> Result<(), Exit> {
        self.witness.hang_up(context, 0);
        self.reconciler = None;
        self.stamper.iter_mut().for_each(Stamper::handle_witness_lost);
        Ok(())
    }

    fn welcome(&mut self, context: &mut Context) -> Result<(), Exit> {
        let published = self.stamper().published();
        for (link, greeting) in std::mem::take(&mut self.at_the_door) {
            let vote = greeting.newest_vote.map(|(bundle, vote)| SealOrVote::Vote(bundle, vote));
            for shown in greeting.newest_seal.map(SealOrVote::Seal).into_iter().chain(vote) {
                if check_shown(&self.identity, self.chain.history(), published, &shown)?.is_some() {
                    return Err(Exit::Fenced);
                }
            }
            self.clients.insert(link, Connection { submits: greeting.submits, follows_from: None });
            context
                .send(link, &FromValidator::Welcome { first: self.chain.history().first(), next: published });
        }
        let receiving = self.clients.values().any(|client| client.submits);
        self.stamper().handle_receiving(receiving);
        Ok(())
    }

    fn handle_client(
        &mut self,
        context: &mut Context,
        link: LinkId,
        request: ToValidator,
    ) -> Result<(), Exit> {
        match request {
            ToValidator::Greeting(greeting) => self.at_the_door.push((link, *greeting)),
            _ if !self.clients.contains_key(&link) => {}
            ToValidator::Submit(root, body) => self.take_in(context, link, root, body, None),
            ToValidator::Propose(it) => {
                self.take_in(context, link, it.bundle, it.body.clone(), Some(it.into()))
            }
            ToValidator::Follow(start) => {
                let from = self.find(start)?;
                self.clients.entry(link).and_modify(|client| client.follows_from = Some(from));
            }
            ToValidator::GetBodies(wanted) => {
                for (sequence, root) in wanted {
                    let body = self.body(context, sequence, root);
                    if body.as_ref().is_err_and(|error| self.chain.scrubber().note(error)) {
                        context.close(link);
                        break;
                    }
                    let mut body = body?;
                    if body.is_some()
                        && context.scenario.is_rotten(self.identity.index, root, context.peer(link))
                        && let Some(notice) =
                            loss_notice(&self.identity, self.chain.history(), sequence, root)?
                    {
                        context.judge().count("true loss notices");
                        context.send(link, &FromValidator::Lost(Box::new(notice)));
                        body = None;
                    }
                    let frame = wire::encode(&FromValidator::Body(root, body));
                    context.send_payments(link, frame.clone(), frame.len());
                }
            }
            ToValidator::GetPlaces(wanted) => {
                let mut found = PlacesFound::new(&wanted);
                for (sequence, stamp) in &wanted.stamps {
                    let body = self.body(context, *sequence, stamp.bundle);
                    if body.as_ref().is_err_and(|error| self.chain.scrubber().note(error)) {
                        context.close(link);
                        return Ok(());
                    }
                    if let Some(Ok(bundle)) =
                        body?.map(|body| Bundle::decode(&context.scenario.network, body))
                    {
                        found.search(stamp, &bundle);
                    }
                }
                context.send(link, &found.finish());
            }
            ToValidator::Archived(next) => {
                self.archived[context.peer(link).as_archive().expect("only archives say so")] = next
            }
            ToValidator::Describe
            | ToValidator::Amend(_)
            | ToValidator::GetAmendments(_)
            | ToValidator::Ratify(..)
            | ToValidator::GetUnfinished => {}
        }
        Ok(())
    }

    fn take_in(
        &mut self,
        context: &mut Context,
        link: LinkId,
        root: BundleRoot,
        body: Body,
        proposal: Option<Arc<Proposal>>,
    ) {
        context.judge_of_logs().into_iter().for_each(|judge| judge.submitted(root, &body));
        let (client, sender) = (Client(link.0), sender_of(context, link));
        let address = u128::from(client.0).to_be_bytes().into();
        self.intake.handle_submission(Submission { client, sender, address, root, body, proposal });
    }

    fn find(&mut self, start: Start) -> Result<Sequence, Exit> {
        let published = self.stamper().published();
        Ok(match start {
            Start::At(sequence) => sequence,
            Start::Newest => Sequence(published.0 - 1),
            Start::Before(time) => self.chain.history().last_before(time, published)?,
        })
    }

    fn body(
        &mut self,
        context: &mut Context,
        sequence: Sequence,
        root: BundleRoot,
    ) -> Result<Option<Body>, tallyline_chain::Error> {
        if context.is_under_load() {
            return Ok(context.meter().body(&root));
        }
        if !(self.chain.history().first()..self.servable()).contains(&sequence) {
            return Ok(None);
        }
        let history = self.chain.history();
        let (stamps, bodies) = (history.head(sequence)?.stamps, history.bodies(sequence)?);
        if bodies.len() < stamps.len() {
            context.judge().lost(self.identity.index, sequence);
        }
        Ok(stamps.iter().zip(bodies).find(|(stamp, _)| stamp.bundle == root).map(|(_, body)| body))
    }

    fn servable(&mut self) -> Sequence {
        self.stamper().published().min(self.chain.history().next())
    }

    fn publish(&mut self, context: &mut Context) {
        while let Some(publication) = self.stamper().poll_publication() {
            context.sealed(&publication.record);
            for (client, answer) in publication.answers {
                context.answered(&answer);
                self.intake.handle_answer(client, answer.bundle, answer.vote.as_ref());
                context.send(LinkId(client.0), &FromValidator::Answer(Box::new(answer)));
            }
            for (client, round, answer) in publication.voted {
                context.answered(&answer);
                context.send(LinkId(client.0), &FromValidator::Voted(round, Box::new(answer)));
            }
            let sequence = publication.entry.sequence();
            for (&link, client) in
                self.clients.iter_mut().filter(|(_, client)| client.follows_from == Some(sequence))
            {
                client.follows_from = Some(sequence.next());
                context.send(link, &FromValidator::Record(Box::new(publication.record.clone())));
            }
        }
    }

    /// Signs again, from the disk, for readers that are behind.
    fn feed_readers(&mut self, context: &mut Context) -> Result<(), Exit> {
        let (end, history) = (self.servable(), self.chain.history());
        for (&link, client) in &mut self.clients {
            if client.follows_from.take_if(|from| *from < history.first()).is_some() {
                context.judge().count("readers told of pruning");
                context.send(link, &FromValidator::Pruned(history.first()));
            }
            while let Some(from) = client.follows_from.filter(|&from| from < end) {
                let record = match history.head(from) {
                    Err(error) if self.chain.scrubber().note(&error) => {
                        client.follows_from = None;
                        context.close(link);
                        break;
                    }
                    head => head?.sign(&self.identity.network, &self.identity.key),
                };
                context.sealed(&record);
                context.send(link, &FromValidator::Record(Box::new(record)));
                client.follows_from = Some(from.next());
            }
        }
        Ok(())
    }

    fn check_bundles(&mut self, context: &mut Context) {
        self.take_verdicts(context);
        while self.can_check()
            && let Some(batch) = self.intake.poll_batch(uptime(context))
        {
            self.check(context, batch);
            self.take_verdicts(context);
        }
    }

    fn can_check(&mut self) -> bool {
        let checked = self.stamper().waiting_payments();
        self.checking.is_empty() && self.intake.may_check(checked)
    }

    /// Under load, bundles are done one by one. A whole batch of scaled payments would take far longer than a real one.
    fn check(&mut self, context: &mut Context, batch: Vec<Submission>) {
        let now = context.now;
        if !context.is_under_load() {
            let verdicts = check_batch(context.amended(), self.identity.index, &self.known, &batch);
            return self.checking.push_back(Checking { done_at: now, batch, verdicts });
        }
        for sent in batch {
            let (bundle, cost) = context.meter().check(self.identity.index, sent.root, &sent.body, now);
            let done_at = context.compute(cost);
            self.checking.push_back(Checking {
                done_at,
                batch: vec![sent],
                verdicts: vec![Ok(bundle.into())],
            });
        }
    }

    fn take_verdicts(&mut self, context: &mut Context) {
        while let Some(checked) = self.checking.pop_front_if(|checking| checking.done_at <= context.now) {
            self.handle_checked(context, checked);
        }
    }

    fn handle_checked(&mut self, context: &mut Context, Checking { batch, verdicts, .. }: Checking) {
        for (sent, verdict) in batch.iter().zip(verdicts) {
            match verdict {
                Ok(bundle) => self.stamper().handle_bundle(sent.client, bundle),
                Err(error) => {
                    self.intake.handle_bad_bundle(sent.sender, &batch, uptime(context));
                    self.intake.handle_answer(sent.client, sent.root, None);
                    let refusal = sent.rejection(error);
                    context.send(LinkId(sent.client.0), &refusal);
                }
            }
        }
    }

    fn seal(&mut self, context: &mut Context) -> Result<(), Exit> {
        let moment = Moment { wall: context.wall(), uptime: uptime(context) };
        // Simulated clients send nothing while they are idle, so an open link stands for being heard.
        self.stamper().handle_heard(moment.uptime);
        if let Some(mut entry) = self.stamper().poll_entry(moment) {
            let (me, now, first) = (context.me, context.now, self.chain.history().first());
            match context.judge_of_logs() {
                Some(judge) => judge.made(&entry.head.header, me, now, first, &self.before_jumps),
                None => drop_payments(&mut entry),
            }
            let header = entry.head.header;
            if std::mem::replace(&mut self.made, header.timestamp) < header.timestamp || header.gap.is_some()
            {
                self.before_jumps.clear();
            }
            self.chain.append(&entry)?;
            self.sync_ends = self.sync_ends.or_else(|| Some(context.sync_ends()));
        }
        Ok(())
    }

    fn tell_witness(&mut self, context: &mut Context) {
        while let Some(link) = self.witness.link(0)
            && let Some(mut entry) = self.stamper().poll_witness()
        {
            let payment_bytes =
                entry.payload.len() + entry.bodies.iter().map(|body| body.0.len()).sum::<usize>();
            if context.is_under_load() {
                drop_payments(&mut entry);
            }
            let request = ToWitness::Append(vec![entry]).abridged(self.identity.salt);
            context.send_payments(link, wire::encode(&request), payment_bytes);
        }
    }

    fn prune(&mut self, context: &mut Context) -> Result<(), Exit> {
        let (mut before, published) = (Sequence(0), self.servable());
        if let Some(retention) = &mut self.retention {
            before = retention.prunable(
                self.chain.history(),
                published,
                uptime(context),
                Some(self.archived.iter().copied().min().unwrap_or(Sequence(u64::MAX))),
                false,
            )?;
        }
        self.chain.pruner().prune(before.0)?;
        let first = self.chain.history().first();
        self.stamper().handle_pruned(first);
        self.chain.scrubber().step()?;
        if self.reconciler.is_none() {
            self.witness.send(context, 0, &ToWitness::Prune(before));
            if let Some(entries) = self.chain.scrubber().poll_damaged() {
                self.witness.send(context, 0, &ToWitness::Copy(entries));
            }
        }
        Ok(())
    }
}

/// Under load, 300 copies of every payment would not fit in memory. See [`crate::host::Host::stamper`].
fn drop_payments(entry: &mut Entry) {
    entry.bodies.clear();
    (entry.head.replay_from, entry.payload) = (entry.sequence(), Bytes::new());
}

fn sender_of(context: &Context, link: LinkId) -> Sender {
    match (&context.scenario.load, context.peer(link)) {
        (Some(Load { stranger_payments_per_s: Some(_), .. }), _) => Sender::Stranger(Client(link.0)),
        (Some(_), Address::Gateway(number)) => Sender::Listed(number),
        (_, peer) => peer.as_archive().map_or(Sender::Listed(link.0 as usize), Sender::Archive),
    }
}

fn uptime(context: &Context) -> Duration {
    context.now - context.started_at()
}
