//! Refunding a sale by its label. No till can say beforehand which of two payments the shop keeps, so the refund decides that.

use tallyline_protocol::{PayBack, PaymentId, Terms};

use super::Requests;
use crate::{Error, PaymentState, Wallet};

impl Requests {
    /// The payment to give to [`Wallet::start_pay_back`] for the sale's refund with this `number`. If that refund has been begun, it
    /// is the same payment again. It fails with [`Error::Unpaid`] unless the sale is paid.
    pub async fn payment_to_refund(
        &self,
        wallet: &Wallet,
        label: &str,
        number: Option<u16>,
    ) -> Result<PaymentId, Error> {
        let reference = self.find(label).await?.reference;
        let standing = self.standing(reference).await?;
        if standing.payments.len() > 1 {
            // Another device may have made this refund of the other payment.
            wallet.catch_up().await?;
        }
        let (request, order) = self.read(reference).await?;
        let is_signed = |id, terms: &Terms, number| {
            let made = wallet.payments_for(terms.payer, PayBack { original: id, number }.reference())?;
            Ok::<_, Error>(made.iter().any(|it| it.state != PaymentState::Dead))
        };
        for id in standing.payments.iter().map(|it| it.id) {
            // The later parts of a payment that was turned down have numbers too.
            if let Some((terms, number)) = order.terms(id).zip(number)
                && is_signed(id, &terms, number)?
                && !is_signed(id, &terms, PayBack::AUTOMATIC)?
            {
                return Ok(id);
            }
        }
        let doubt = if standing.holdup.is_some() { Error::MayBePaid } else { Error::Unpaid };
        order.to_refund(request.amount).ok_or(doubt)
    }
}
