//! The moves of a [plot](crate::plots).

use std::time::Duration;

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Bundle, Generation, Grant, Offset, Payment, REVOKING_FROM, Range, Run, Salt, Terms,
};

use super::Schemer;
use crate::context::Context;
use crate::dice::ms;
use crate::holders::{Holder, LANDLORD};
use crate::plots::{Move, RUNNER};
use crate::services::allowed_floor;

/// A crook's line has so many payments.
const CROOKS_PAYMENTS: usize = 10;
/// Time enough to reach a validator, and too little for anyone to send the payment on.
const BRIEFLY: Duration = ms(80);

impl Schemer {
    /// Makes the moves that are due, and says when the next is.
    pub(super) fn make_moves(&mut self, context: &mut Context) -> Option<Duration> {
        let scenario = context.scenario.clone();
        loop {
            let &(at, by, step) = scenario.moves.get(self.next_move)?;
            if at > context.now {
                return Some(at);
            }
            self.next_move += 1;
            if by == context.me.address {
                context.judge().count("moves of a plot");
                self.make(context, &scenario.holders[0], step);
            }
        }
    }

    fn make(&self, context: &mut Context, holder: &Holder, step: Move) -> Option<()> {
        let (scenario, now) = (context.scenario.clone(), context.wall());
        let (quorum, landlord) = (scenario.network.quorum(), scenario.sample.account(LANDLORD));
        let everyone = context.dice().shuffled(0..quorum.validators());
        let blocking = quorum.validators() - quorum.size() + 1;
        let of_the_run = |offset, known| Terms {
            known: Offset(known),
            run: Some(Run([1; 16])),
            ..scenario.sample.terms(RUNNER, LANDLORD, offset, 1).dated(now)
        };
        match step {
            Move::Crook(wallet) => self.crook(context, wallet),
            Move::BeginRun => self.show(context, RUNNER, &[of_the_run(0, 0), of_the_run(1, 1)], &everyone),
            Move::ExtendRun => {
                // Those who miss it are too few to support a no, so it can end only by their yeses in round 1.
                let last = Terms { deadline: now + BRIEFLY, ..of_the_run(2, 0) };
                self.show(context, RUNNER, &[last], &everyone[blocking..]);
                let (sample, payer) = (&scenario.sample, last.payer);
                let floor = allowed_floor(&payer, &context.services().ledgers);
                let grant = Grant { floor, ..last.allowance.grant() };
                let allowance = grant.sign(&sample.network, &sample.bank_key(payer.bank), &payer);
                self.show(
                    context,
                    RUNNER,
                    &[Terms { payee: payer, allowance, ..of_the_run(3, 3) }],
                    &everyone,
                );
            }
            Move::Revoke => self.revoke(context, holder),
            Move::FarAhead => {
                let next = next_cancel(context, holder)?;
                let terms = Terms {
                    payee: landlord,
                    offset: Offset(next.offset.0 + 100),
                    deadline: now + BRIEFLY,
                    ..next
                };
                self.show(context, holder.wallet, &[terms], &everyone[..blocking]);
            }
            Move::Holes => {
                let (next, (two, rest)) = (next_cancel(context, holder)?, everyone.split_at_checked(2)?);
                let at = |point| Terms { offset: Offset(next.offset.0 + point), ..next };
                let points = 2 * scenario.setting.pace.most_holes as u64 + 1;
                for (first, validator) in (0..).zip(two) {
                    let half = Vec::from_iter((first..points).step_by(2).map(at));
                    self.show(context, holder.wallet, &half, &[rest, &[*validator]].concat());
                }
                // Both say no to this one, so the wallet's next payment is next to a hole at both.
                self.show(
                    context,
                    holder.wallet,
                    &[Terms { payee: landlord, deadline: now + BRIEFLY, ..at(points) }],
                    rest,
                );
            }
            Move::PayRequest(number, to_all) => {
                let (next, request) = (next_cancel(context, holder)?, &scenario.requests[number]);
                let terms = Terms {
                    payee: request.payee,
                    reference: request.reference,
                    deadline: request.expires_at,
                    ..next
                };
                self.show(context, holder.wallet, &[terms], &everyone[if to_all { 0 } else { blocking }..]);
            }
        }
        Some(())
    }

    /// Signs those of the terms that are valid, and sends them in one bundle.
    fn show(&self, context: &mut Context, wallet: u64, terms: &[Terms], to: &[usize]) {
        let (scenario, network) = (context.scenario.clone(), context.scenario.network.clone());
        let valid = terms.iter().filter(|terms| terms.check(&network).is_ok());
        let payments: Vec<_> =
            valid.map(|terms| terms.sign(&network, &scenario.sample.wallet(wallet))).collect();
        if !payments.is_empty() {
            payments.iter().for_each(|&payment| _ = context.signed(payment));
            let bundle = Bundle::new(&network, payments);
            let message = ToValidator::Submit(bundle.root(), bundle.body().clone());
            to.iter().for_each(|&validator| self.validators.send(context, validator, &message));
        }
    }

    /// Signs another payment, or takes up any of the earlier ones, even if it has ended.
    fn crook(&self, context: &mut Context, wallet: u64) {
        let account = context.scenario.sample.account(wallet);
        let line: Vec<_> =
            context.services().overheard.line(&account).map(|it| (it.id, it.payment)).collect();
        if line.len() < 2 || (line.len() < CROOKS_PAYMENTS && context.dice().percent(15)) {
            let payment = crooked_payment(context, wallet, line.len() as u64);
            context.signed(payment);
            return self.submit(context, vec![payment]);
        }
        let (id, payment) = context.dice().pick(&line);
        if !(context.dice().percent(65) && self.propose(context, id)) {
            self.submit(context, vec![payment]);
        }
    }
}

/// A cancel of the point above all that has been signed on the holder's line.
fn next_cancel(context: &mut Context, holder: &Holder) -> Option<Terms> {
    let (scenario, now, account) = (context.scenario.clone(), context.wall(), holder.account);
    let allowance = context.services().allowance(&scenario, holder)?;
    let ends = context.services().overheard.line(&account).map(|it| it.payment.terms.range().end);
    let start = ends.filter(|&end| end < REVOKING_FROM).fold(allowance.floor, Ord::max);
    let plain = Terms::new(
        &scenario.network,
        account,
        account,
        Range { start, end: Offset(start.0 + 1) },
        now,
        allowance,
    );
    Some(Terms { known: start, salt: Salt(u128::from(context.dice().seed()).to_le_bytes()), ..plain })
}

/// A transfer among the first few points, or later a cancel beyond them that only carries a floor.
fn crooked_payment(context: &mut Context, wallet: u64, number: u64) -> Payment {
    let (scenario, now) = (context.scenario.clone(), context.wall());
    let (sample, dice) = (&scenario.sample, context.dice());
    let (payee, offset, floor) = match number > 1 && dice.percent(40) {
        true => (wallet, 10 + number, dice.roll(1..=4)),
        false => (LANDLORD, dice.roll(0..=4), 0),
    };
    let terms = sample.terms(wallet, payee, offset, dice.roll(1..=4)).dated(now - ms(1000));
    let generation = Generation(if dice.percent(15) { dice.roll(1..=2) } else { 0 });
    let grant = Grant { floor: Offset(floor), generation, ..terms.allowance.grant() };
    let terms = Terms {
        allowance: grant.sign(&sample.network, &sample.bank_key(terms.payer.bank), &terms.payer),
        known: Offset(if dice.percent(50) { offset } else { dice.roll(floor..=offset) }),
        run: dice.pick(&[None, None, Some(Run([1; 16]))]),
        deadline: terms.issued_at + ms(dice.pick(&[0, 10_000, 10_000, 10_000])),
        salt: Salt(u128::from(number).to_le_bytes()),
        ..terms
    };
    terms.sign(&sample.network, &sample.wallet(wallet))
}
