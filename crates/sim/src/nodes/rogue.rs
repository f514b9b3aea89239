//! A dishonest gateway. It splits the vote, bundles one payment in many ways, replays, slips in forgeries,
//! and tells wallets anything.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::wire::{Failure, FromGateway, FromValidator, ToGateway, ToValidator};
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, BundleRoot, Certificate, Invalid, Payment, ReceiptBatch, Vote,
};

use super::dialer::{Dialer, News};
use super::{Exit, Input, Node, decode};
use crate::context::Context;
use crate::links::LinkId;

pub(super) struct Rogue {
    validators: Dialer,
    /// How far it has got through the scenario's payments.
    next: usize,
    held: Vec<Payment>,
    wallet: Option<LinkId>,
    votes: BTreeMap<BundleRoot, (Bundle, Vec<Vote>)>,
}

impl Rogue {
    pub fn start(context: &mut Context) -> Self {
        let validators = Dialer::to_validators(context);
        Self { validators, next: 0, held: Vec::new(), wallet: None, votes: BTreeMap::new() }
    }

    /// Shows a payment to some validators, in up to three bundles that also replay older ones.
    fn scatter(&mut self, context: &mut Context, payment: Payment) {
        self.held.push(payment);
        let scenario = context.scenario.clone();
        let bundle = |_| {
            let dice = context.dice();
            let mut payments = vec![payment];
            let replays = dice.index(3);
            payments.extend(
                dice.shuffled(&self.held).into_iter().filter(|&&other| other != payment).take(replays),
            );
            Bundle::new(&scenario.network, dice.shuffled(payments))
        };
        let bundles: Vec<_> = (0..3).map(bundle).collect();
        let (ways, reach) = (context.dice().pick(&[1, 1, 3]), context.dice().pick(&[20, 50, 80, 100]));
        for index in scenario.setting.indexes() {
            if context.dice().percent(reach) || scenario.setting.liars.contains(&index) {
                let bundle = &bundles[context.dice().index(ways)];
                let request = ToValidator::Submit(bundle.root(), bundle.body().clone());
                self.validators.send(context, index.as_usize(), &request);
            }
        }
        self.votes.extend(bundles.into_iter().map(|bundle| (bundle.root(), (bundle, Vec::new()))));
    }

    fn handle_wallet(&mut self, context: &mut Context, link: LinkId, payment: Payment) {
        self.wallet = Some(link);
        if context.dice().percent(70) {
            self.scatter(context, payment);
        }
        if context.dice().percent(30) {
            let lies = [
                Failure::Overlaps,
                Failure::Busy { retry_after_ms: u16::MAX },
                Failure::Early,
                Failure::Invalid(Invalid::Unfunded),
            ];
            let lie = (payment.id(&context.scenario.network), context.dice().pick(&lies));
            context.send(link, &FromGateway::Failed(vec![lie]));
        }
    }

    /// Passes off votes as a receipt, from one short of a quorum up, whatever they leave out.
    fn handle_vote(&mut self, context: &mut Context, root: BundleRoot, vote: Vote) {
        let Some((bundle, votes)) = self.votes.get_mut(&root) else { return };
        votes.push(vote);
        let is_near_quorum = votes.len() + 1 >= context.scenario.network.quorum().size();
        if let Some(wallet) = self.wallet.filter(|_| is_near_quorum && context.dice().percent(50)) {
            let entry = |(index, &id)| BatchEntry {
                id,
                places: vec![BatchPlace { certificate: 0, place: bundle.place(index) }],
            };
            let certificates = vec![Certificate { bundle: root, votes: votes.clone().into() }];
            let entries = bundle.ids().iter().enumerate().map(entry).collect();
            context.send(wallet, &FromGateway::Receipts(ReceiptBatch { certificates, entries }));
        }
    }
}

impl Node for Rogue {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        match self.validators.handle(context, input) {
            News::Up(peer) => self.validators.greet(context, peer, None),
            News::From(_, bytes) => {
                if let FromValidator::Answer(answer) = decode(&bytes)
                    && let Some(vote) = answer.vote
                {
                    self.handle_vote(context, answer.bundle, vote);
                }
            }
            News::Other(link, bytes) => {
                let ToGateway::Submit(_, payments) = decode(&bytes);
                payments.into_iter().for_each(|payment| self.handle_wallet(context, link, payment));
            }
            News::Down(_) | News::Nothing => {}
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        let scenario = context.scenario.clone();
        for planned in &scenario.payments[self.next..] {
            if planned.due > context.now {
                return Ok(Some(planned.due));
            }
            self.next += 1;
            if planned.by_rogue {
                self.scatter(context, planned.payment);
            }
        }
        Ok(None)
    }
}
