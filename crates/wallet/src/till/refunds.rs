//! Refunding a sale by its label. [`Sale::to_refund`](super::sale::Sale::to_refund) has the rule.

use tallyline_protocol::{Amount, PaymentId};

use super::pay_backs::PayBacks;
use super::sale::{Sight, ToRefund};
use super::{Order, Requests, Returned};
use crate::{Error, Wallet};

impl Requests {
    /// The payment to give to [`Wallet::start_pay_back`] for a refund of the sale. It first pays back any duplicate that the shop
    /// still has. It fails with [`Error::Unpaid`] unless the sale is paid, and with [`Error::PaidTwice`] if the label could mean
    /// either of two payments.
    pub async fn payment_to_refund(&self, wallet: &Wallet, label: &str) -> Result<PaymentId, Error> {
        let reference = self.find(label).await?.reference;
        let standing = self.standing(reference).await?;
        if standing.payments.len() > 1 {
            // Another device may have paid back either.
            wallet.catch_up().await?;
        }
        let mut tried = Vec::new();
        loop {
            let (request, order) = self.read(reference).await?;
            let (id, kept) = match self.to_refund(wallet, &order, request.amount)? {
                ToRefund::Payment(id) => return Ok(id),
                ToRefund::Unpaid if standing.holdup.is_none() => return Err(Error::Unpaid),
                ToRefund::Unpaid | ToRefund::Unknown => return Err(Error::MayBePaid),
                ToRefund::Ambiguous(ids) => return Err(Error::PaidTwice(ids)),
                ToRefund::Duplicate { id, .. } if tried.contains(&id) => {
                    return Err(Error::DuplicateOwed(id));
                }
                ToRefund::Duplicate { id, kept } => (id, order.terms(kept).expect("it holds its sale")),
            };
            tried.push(id);
            let pay_backs = PayBacks { requests: self.clone(), inquirer: self.inquirer.clone() };
            // Another till may return the other payment meanwhile, so the receipts say how this went.
            if let Ok(Some(duplicate)) = self.inquirer.receipt(id).await {
                drop(Box::pin(pay_backs.turn_down(&duplicate, vec![kept])).await);
            }
        }
    }

    /// The wallet may have receipts that the archives have yet to show, and knows which of them the bank signed.
    fn to_refund(&self, wallet: &Wallet, order: &Order, amount: Amount) -> Result<ToRefund, Error> {
        let (mut sale, mut returned_by_bank) = (order.sale(amount, None, Sight::Disk), Vec::new());
        for payment in &mut sale.payments {
            let payer = order.terms(payment.id).expect("it holds its payments").payer;
            let (mut all, mut the_banks) = (Vec::new(), Vec::new());
            for pay_back in wallet.pay_backs_of(payer, payment.id)? {
                let returned = Returned::of(pay_back.id, &pay_back.payment.terms);
                all.extend(returned);
                the_banks.extend(
                    returned.filter(|_| pay_back.payment.terms.is_signed_by_bank(self.inquirer.network())),
                );
            }
            payment.returned = payment.returned.max(Returned::total(&all, payment.id));
            payment.was_turned_down |= all.iter().any(|it| it.is_automatic);
            if Returned::total(&the_banks, payment.id) >= amount {
                returned_by_bank.push(payment.id);
            }
        }
        Ok(sale.to_refund(&returned_by_bank))
    }
}
