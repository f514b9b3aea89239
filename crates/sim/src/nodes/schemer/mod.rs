//! The holders' enemies: a dishonest gateway, and an archive that lies. They see every payment and every vote as it is signed,
//! and hold the keys of the lying validators and of the holders who cheat.
//!
//! Each step shows something to just enough validators to reach a threshold, or to one fewer. Only the archive can propose.

mod moves;

use std::time::Duration;

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Bundle, Choice, Offset, Payment, PaymentId, ProposalBuilder, REVOKING_FROM, Range, Round, Run, Salt,
    Terms, ValidatorIndex,
};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node};
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::holders::{Holder, LANDLORD};
use crate::setting::WARM_UP;

/// Honest archives need some rounds after the schemer's last, and each may wait twice as long as the one before.
const LAST_ROUND: u32 = 4;
const MOST_CHEATS: usize = 30;

pub(super) struct Schemer {
    validators: Dialer,
    steps_at: Duration,
    /// The longest time between two steps.
    pace: Duration,
    /// The share of its steps in which it cheats.
    cheats_percent: u64,
    cheats: usize,
    /// How far it has got through the plot's moves.
    next_move: usize,
}

impl Schemer {
    pub fn start(context: &mut Context) -> Self {
        let (pace, cheats_percent) =
            (context.dice().pick(&[ms(20), ms(60), ms(200)]), context.dice().pick(&[3, 10, 25]));
        Self {
            validators: Dialer::to_validators(context),
            steps_at: WARM_UP,
            pace,
            cheats_percent,
            cheats: 0,
            next_move: context.scenario.moves.partition_point(|&(at, ..)| at < context.now),
        }
    }

    fn step(&mut self, context: &mut Context) {
        let scenario = context.scenario.clone();
        let holder = &scenario.holders[context.dice().index(scenario.holders.len())];
        let may_cheat = holder.cheats && context.now < scenario.setting.heals_at && self.cheats < MOST_CHEATS;
        if may_cheat && context.dice().percent(self.cheats_percent) {
            self.cheats += 1;
            return cheat(context, holder)
                .into_iter()
                .for_each(|payment| self.submit(context, vec![payment]));
        }
        // The schemers also carry the bank's revoking cancels.
        if context.now < scenario.setting.heals_at && holder.is_revoked && context.dice().percent(2) {
            return self.revoke(context, holder);
        }
        let Some(id) = pick_payment(context, holder) else { return };
        let is_archive = context.me.address != Address::Schemer;
        if !(is_archive && context.dice().percent(70) && self.propose(context, id)) {
            let other =
                pick_payment(context, holder).filter(|other| *other != id && context.dice().percent(25));
            let payments =
                [id].iter().chain(&other).map(|id| context.services().overheard[id].payment).collect();
            self.submit(context, payments);
        }
    }

    fn revoke(&self, context: &mut Context, holder: &Holder) {
        let (scenario, now) = (context.scenario.clone(), context.steady());
        let cancel = context.services().books(holder).revoke(&scenario.sample, holder, now);
        context.signed(cancel);
        context.judge().count("revoking cancels");
        self.submit(context, vec![cancel]);
    }

    fn submit(&self, context: &mut Context, payments: Vec<Payment>) {
        let bundle = Bundle::new(&context.scenario.network, payments);
        self.show_some(context, &ToValidator::Submit(bundle.root(), bundle.body().clone()));
    }

    /// Any proposal that has support, or now and then one that is a vote short or skips a round. Says whether there was one.
    fn propose(&self, context: &mut Context, id: PaymentId) -> bool {
        let network = context.scenario.network.clone();
        let (dice, overheard) = context.dice_and_overheard();
        let (voted, tally) = (&overheard[&id], overheard.tally(&id, |it| &it.all));
        let (short, skipped) = match dice.roll(0..=199) {
            0 => (1, 0),
            1 => (0, 1),
            _ => (0, 0),
        };
        let motions =
            (0..LAST_ROUND).flat_map(|round| [Choice::Yes, Choice::No].map(|choice| (Round(round), choice)));
        let has_support =
            |&(round, choice): &_| tally.voters(round, choice).len() + short >= network.quorum().support();
        let motions = dice.shuffled(motions.filter(has_support));
        let Some(&(supported_in, choice)) =
            motions.first().filter(|_| !voted.payment.terms.is_self_payment())
        else {
            return false;
        };
        let bundle = Bundle::new(&network, vec![voted.payment]);
        let mut proposal = ProposalBuilder::new(Round(supported_in.0 + 1 + skipped), &bundle);
        proposal.ask(0, choice);
        proposal.show(&network, &voted.payment.terms, &voted.all_parts(supported_in, choice));
        // A validator may need to be shown a yes of its own. It is shown any of its votes, or none.
        let shown_percent = dice.pick(&[100, 100, 50, 0]);
        for other in voted.rivals.iter().chain([&id]).map(|id| &overheard[id]) {
            let mut show = |round, choice| {
                proposal.show(&network, &other.payment.terms, &other.all_parts(round, choice))
            };
            match choice {
                Choice::No if other.id != id => show(supported_in, Choice::Yes),
                Choice::No => {}
                Choice::Yes => {
                    let own = [Choice::Yes, Choice::No].into_iter().filter(|_| dice.percent(shown_percent));
                    own.for_each(|choice| show(Round::FIRST, choice));
                }
            }
        }
        context.judge().count("proposals of a lying archive");
        self.show_some(context, &ToValidator::Propose(Box::new(proposal.finish())));
        true
    }

    fn show_some(&self, context: &mut Context, message: &ToValidator) {
        let scenario = context.scenario.clone();
        let (quorum, liars) = (scenario.network.quorum(), &scenario.setting.liars);
        let dice = context.dice();
        let mut chosen: Vec<ValidatorIndex> =
            dice.shuffled(scenario.setting.indexes().filter(|it| !liars.contains(it)));
        let (all, support) = (chosen.len(), quorum.support());
        let sizes = [
            support - liars.len(),
            support,
            quorum.size() - liars.len(),
            all / 2 + 1,
            all + 1,
            1 + dice.index(all),
        ];
        chosen.truncate(dice.pick(&sizes) - usize::from(dice.percent(33)));
        chosen.extend(liars.iter().filter(|_| dice.percent(30)));
        chosen.into_iter().for_each(|validator| self.validators.send(context, validator.as_usize(), message));
    }
}

/// Picks a payment to work on, mostly one that the honest archive has not seen end. Once the network has healed it picks only
/// those, or the simulation would never end.
fn pick_payment(context: &mut Context, holder: &Holder) -> Option<PaymentId> {
    let is_any = context.now < context.scenario.setting.heals_at && context.dice().percent(25);
    let services = context.services();
    let (overheard, honest) = (&services.overheard, &services.ledgers[0]);
    let is_open = |id: &PaymentId| honest.get(id).is_none_or(|_| !honest.standing(id).fate.is_final());
    let line =
        overheard.line(&holder.account).rev().filter(|it| is_any || !it.payment.terms.is_self_payment());
    let ids: Vec<_> = line.map(|it| it.id).filter(|id| is_any || is_open(id)).collect();
    let newest = if context.dice().percent(75) { ids.len().min(4) } else { ids.len() };
    (newest > 0).then(|| context.dice().pick(&ids[..newest]))
}

/// Signs any valid terms near the top of the line, under any allowance that the holder has had, often in a run that is in use.
fn cheat(context: &mut Context, holder: &Holder) -> Option<Payment> {
    let (scenario, now) = (context.scenario.clone(), context.wall());
    context.services().allowance(&scenario, holder);
    let issued = context.services().books(holder).issued.clone();
    let ((dice, overheard), newest) = (context.dice_and_overheard(), *issued.last()?);
    let allowance = if dice.percent(50) { newest } else { dice.pick(&issued) };
    let voted: Vec<_> = overheard
        .line(&holder.account)
        .filter(|it| it.logged.has_a_yes() && it.payment.terms.offset < REVOKING_FROM)
        .map(|it| it.payment.terms)
        .collect();
    let floor = allowance.floor.0;
    let room = (voted.iter().map(|it| it.range().end.0).max().unwrap_or(0) + 1).saturating_sub(floor);
    let start =
        floor + if dice.percent(30) { dice.roll(0..=room) } else { room - dice.roll(0..=room.min(2)) };
    let range = Range { start: Offset(start), end: Offset(start + dice.pick(&[1, 1, 2, 5])) };
    let payee = if dice.percent(20) { holder.account } else { scenario.sample.account(LANDLORD) };
    let (last_run, any_run) =
        (voted.iter().rev().find_map(|it| it.run), Some(Run([dice.roll(1..=3) as u8; 16])));
    let mut terms = Terms {
        known: Offset(if dice.percent(40) { start } else { dice.roll(floor..=start) }),
        run: dice.pick(&[last_run, last_run, any_run, None]),
        deadline: now + dice.duration(ms(6000)),
        salt: Salt(u128::from(dice.seed()).to_le_bytes()),
        ..Terms::new(&scenario.network, holder.account, payee, range, now, allowance)
    };
    // It pays a request that is none of its wallet's bills, in time or with a deadline that is too late.
    let is_anothers = |reference| holder.bills.iter().all(|bill| bill.wanted.reference != reference);
    if let Some(request) = scenario.requests.iter().find(|it| is_anothers(it.reference) && dice.percent(20)) {
        (terms.payee, terms.amount, terms.reference) = (request.payee, request.amount, request.reference);
        terms.deadline = request.expires_at + dice.pick(&[ms(0), ms(1000)]);
    }
    let payment = terms.sign(&scenario.network, &scenario.sample.wallet(holder.wallet));
    payment.verify(&scenario.network).ok()?;
    context.judge().count("payments of a cheating holder");
    context.signed(payment);
    Some(payment)
}

impl Node for Schemer {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        if let News::Up(peer) = self.validators.handle(context, input) {
            self.validators.greet(context, peer, None);
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        if self.steps_at <= context.now {
            let pace = if context.now < context.scenario.setting.heals_at { self.pace } else { ms(400) };
            self.steps_at = context.now + context.dice().up_to(pace);
            self.step(context);
        }
        Ok([Some(self.steps_at), self.make_moves(context)].into_iter().flatten().min())
    }
}
