//! A shop's till: the real rules of an order. It keeps nothing on its disk, so after a restart it may learn of the payments in
//! another order, and choose another sale.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_payer::{Fate, Refund, Return, Task};
use tallyline_protocol::{Expired, Expiry, Fit, PayBack, PaymentId, PaymentRequest, Receipt, SignedExpiry};
use tallyline_wallet::sale::{Debt, Sight};
use tallyline_wallet::{Disposition, Findings, Order, RequestState, Returned, VoteTimes};

use super::questions::Asker;
use crate::context::Context;
use crate::holders::Holder;

#[derive(Clone, Default)]
pub(super) struct Till {
    /// By the numbers of their requests.
    orders: BTreeMap<usize, Order>,
    /// Of payments to the shop and from it.
    receipts: BTreeMap<PaymentId, Receipt>,
    /// The payments that the wallet is paying back, or has.
    going_back: BTreeSet<PaymentId>,
}

impl Till {
    /// Asks for news, tells the judge how the requests stand, and returns the pay-backs to begin.
    pub fn look(&mut self, context: &mut Context, device: usize, shop: &Holder) -> Vec<(PaymentId, Task)> {
        let scenario = context.scenario.clone();
        let (secret, mut pay_backs) =
            (PaymentRequest::secret(&scenario.sample.wallet(shop.wallet)), Vec::new());
        self.gather_receipts(context, shop);
        for (number, request) in scenario.requests.iter().enumerate() {
            let order = self.orders.entry(number).or_default();
            order.open(request, None).expect("each label has one request");
            let all = self.receipts.iter().map(|(&id, receipt)| (id, receipt.payment().terms));
            let takings = all.clone().filter(|(_, terms)| terms.reference == request.reference);
            let takings = context
                .dice()
                .shuffled(takings.map(|(id, terms)| (id, terms, Fit::of(&secret, &shop.account, &terms))));
            takings.iter().for_each(|(id, terms, fit)| {
                order.handle_payment(*id, terms, *fit, VoteTimes::at(terms.issued_at), 0)
            });
            all.filter_map(|(id, terms)| Returned::of(id, &terms))
                .for_each(|returned| order.handle_return(returned));

            let may_have_expired =
                order.state(request) == RequestState::Open && context.steady() > request.expires_at;
            if may_have_expired
                && Expired::verify(&scenario.network, request, &statements(context, number)).is_ok()
            {
                Findings { has_expired: true, ..Findings::default() }
                    .teach(order, request, 0, |_| Fit::Unrelated);
            }
            match order.state(request) {
                RequestState::Paid => {
                    let is_kept = |(id, terms, fit): &&(_, _, _)| {
                        order.ruling(*id, terms, *fit, Sight::Partial).disposition == Ok(Disposition::Paid)
                    };
                    let (sale, ..) = takings.iter().find(is_kept).expect("a paid order keeps a payment");
                    context.judge().called_paid(device, number, *sale);
                }
                RequestState::Expired => context.judge().called_expired(device, number),
                RequestState::GivenUp | RequestState::Unknown => {
                    unreachable!("only `crate::shops` has those")
                }
                RequestState::Open => {}
            }
            for (id, original, fit) in takings {
                let while_kept = match order.ruling(id, &original, fit, Sight::Disk).debt {
                    Debt::Nothing | Debt::Unknown | Debt::Displaces(_) => continue,
                    Debt::All => Vec::new(),
                    Debt::WhileKept(sale) => Vec::from_iter(order.terms(sale)),
                };
                if self.going_back.insert(id) {
                    let refund = Refund { amount: None, number: Some(PayBack::AUTOMATIC) };
                    pay_backs.push((id, Task::PayBack(Box::new(Return { original, refund, while_kept }))));
                }
            }
        }
        pay_backs
    }

    /// The wallet has declined a pay-back, which the till will ask for again if it is still owed.
    pub fn handle_declined(&mut self, original: PaymentId) {
        self.going_back.remove(&original);
    }

    /// A payer may show a receipt with the liars' hidden votes, so the archives are handed each one.
    fn gather_receipts(&mut self, context: &mut Context, shop: &Holder) {
        let overheard = &context.services().overheard;
        let near = overheard.all().filter(|it| {
            (it.payment.terms.payee == shop.account) != (it.payment.terms.payer == shop.account)
        });
        let is_confirmed =
            |id: &PaymentId| overheard.standing(id).fate == tallyline_protocol::Fate::Confirmed;
        let news: Vec<_> =
            near.map(|it| it.id).filter(|id| !self.receipts.contains_key(id) && is_confirmed(id)).collect();
        for id in news {
            if context.dice().percent(50)
                && let Some(Fate::Paid(paid)) = (Asker { context, holder: shop }).find(id)
            {
                self.receipts.insert(id, paid.receipt);
            }
        }
        for archive in context.archives_in_reach() {
            self.receipts.values().for_each(|receipt| context.hand_in_receipt(archive, receipt));
        }
    }
}

/// The lying archive says that every request has expired.
fn statements(context: &mut Context, number: usize) -> Vec<SignedExpiry> {
    let (scenario, honest) = (context.scenario.clone(), context.archives_in_reach());
    let lie = scenario.setting.lying_archive.map(|liar| {
        let expiry = Expiry::of(
            &scenario.requests[number],
            context.judge().archived_heads().into_iter().flatten().collect(),
        );
        expiry.sign(&scenario.network, &scenario.sample.archive_key(liar as u64))
    });
    honest
        .into_iter()
        .filter_map(|archive| context.services().expiries.get(&(archive, number)).cloned())
        .chain(lie)
        .collect()
}
