//! What a wallet learns from the archives of the line that it had under format 1.

use std::future::pending;

use tallyline_api::archive::{Endorsed, PaymentStatus, Settled, State};
use tallyline_api::archives;
use tallyline_api::text::Base64;
use tallyline_poll::{Answer, Coverage, Need, Verdict};
use tallyline_protocol::{Account, Endorsement, Offset, Payment, PaymentId, ProofFile, Receipt, wire};
use tallyline_service::client::CallError;
use tokio::time::Instant;

use crate::archive::{Archive, lie};
use crate::inquiry::{PATIENCE, unheard};
use crate::{Error, Inquirer};

/// Takes that news as it comes.
pub(crate) trait OldLineReader: Sync {
    /// Whether it wants the receipts, and the unsettled payments, which it wants with or without one.
    fn wants_old(&self) -> (bool, Vec<PaymentId>);
    /// Verifies and takes a payment. Returns whether it holds.
    fn take_old(&self, payment: Payment, receipt: Option<Receipt>) -> bool;
    /// The pending payments that wait only for the archives' word.
    fn unjudged(&self) -> Vec<(PaymentId, Payment)>;
    fn take_lapsed(&self, id: PaymentId);
}

fn take(
    reader: &impl OldLineReader,
    account: Account,
    payment: Payment,
    receipt: Option<Receipt>,
) -> Result<(), CallError> {
    let holds = payment.terms.payer == account && reader.take_old(payment, receipt);
    holds.then_some(()).ok_or_else(|| lie("it gives an old payment that does not hold for the account"))
}

impl Inquirer {
    /// Reads from one archive whatever the reader wants.
    pub(crate) async fn read_old_line(
        &self,
        archive: &Archive<'_>,
        account: Account,
        reader: &impl OldLineReader,
    ) -> Result<(), CallError> {
        let (wants_receipts, unsettled) = reader.wants_old();
        if wants_receipts {
            self.read_old_receipts(archive, account, reader).await?;
        }
        for id in unsettled {
            let (payment, receipt) = self.read_unsettled(archive, id).await?;
            take(reader, account, payment, receipt)?;
        }
        Ok(())
    }

    /// Fails unless most archives have given all their receipts of the account.
    pub(crate) async fn read_most_old_receipts(
        &self,
        account: Account,
        reader: &impl OldLineReader,
    ) -> Result<(), Error> {
        let read = async |archive: &Archive<'_>| {
            self.read_old_receipts(archive, account, reader).await.map(|()| Coverage::ALL)
        };
        let listed = self.each_archive();
        match archives::ask_word(Need::ANY, listed.iter().map(&read), pending::<()>()).await {
            Verdict::Absent(_) => Ok(()),
            Verdict::Unknown(unknown) => Err(unheard(unknown)),
        }
    }

    /// Ends each pending payment that an archive has a receipt for, or that most archives rule out.
    pub(crate) async fn judge_old_payments(&self, reader: &impl OldLineReader) {
        for (id, payment) in reader.unjudged() {
            let is_given_back = reader.wants_old().1.contains(&id);
            let rules_out = async |archive: &Archive<'_>| match self
                .look_up_old(archive, payment, reader)
                .await
            {
                _ if reader.unjudged().iter().all(|it| it.0 != id) => Ok(Answer::Found(())),
                Ok(State::Lapsed | State::Dead) => Ok(Answer::Nothing(Coverage::ALL)),
                // An archive gives no such answer while a log that it lacks could confirm the payment. Whether a liar's hidden
                // vote did so is for the bank to decide.
                Ok(State::Pending | State::Contested) if is_given_back => Ok(Answer::Nothing(Coverage::ALL)),
                _ => Err(()),
            };
            let listed = self.each_archive();
            let verdict = archives::ask(Need::ANY, listed.iter().map(&rules_out), pending::<()>());
            if verdict.await.absent().is_some() {
                reader.take_lapsed(id);
            }
        }
    }

    async fn look_up_old(
        &self,
        archive: &Archive<'_>,
        payment: Payment,
        reader: &impl OldLineReader,
    ) -> Result<State, CallError> {
        let status = archive.look_up(&payment).await?;
        if let Some(receipt) = status.proof.and_then(|proof| self.old_receipt(&proof)) {
            take(reader, payment.terms.payer, *receipt.payment(), Some(receipt))?;
        }
        Ok(status.state)
    }

    pub(crate) async fn read_old_receipts(
        &self,
        archive: &Archive<'_>,
        account: Account,
        reader: &impl OldLineReader,
    ) -> Result<(), CallError> {
        let (mut from, mut patient_until) = (Offset(0), Instant::now() + PATIENCE);
        while Instant::now() < patient_until {
            let receipts: Settled =
                archive.get(&format!("accounts/{account}/old-receipts?from={from}")).await?;
            for proof in &receipts.proofs {
                let receipt = self.old_receipt(proof).filter(|it| it.payment().terms.range().end > from);
                let receipt = receipt.ok_or_else(|| lie("its old receipts do not go on"))?;
                (from, patient_until) = (receipt.payment().terms.range().end, Instant::now() + PATIENCE);
                take(reader, account, *receipt.payment(), Some(receipt))?;
                tokio::task::coop::consume_budget().await;
            }
            if !receipts.more {
                return Ok(());
            }
            from = from.max(Offset(receipts.to));
        }
        Err(lie("it is too slow, or its old receipts do not end"))
    }

    async fn read_unsettled(
        &self,
        archive: &Archive<'_>,
        id: PaymentId,
    ) -> Result<(Payment, Option<Receipt>), CallError> {
        let status = archive.get::<PaymentStatus>(&format!("payments/{id}?proof=true")).await;
        if let Some(receipt) = status.ok().and_then(|it| self.old_receipt(&it.proof?)) {
            return Ok((*receipt.payment(), Some(receipt)));
        }
        // While a validator is away, an archive may not say where a payment stands. It gives the votes at any time.
        let votes: Endorsed = archive.get(&format!("payments/{id}/endorsement")).await?;
        let votes: Endorsement =
            wire::decode(&votes.endorsement.0).map_err(|_| lie("it gives what is no payment"))?;
        Ok((votes.payment, None))
    }

    fn old_receipt(&self, proof: &Base64) -> Option<Receipt> {
        ProofFile::decode(self.network(), &proof.0).ok()?.into_receipt(self.network()).ok()
    }
}
