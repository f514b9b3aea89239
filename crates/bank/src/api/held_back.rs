//! Deposits that rest on what the archives know: one under a payment's id, and the one that gives back what the upgrade held back for
//! a payment of format 1.
//!
//! A validator that upgrades late brings its log, which may confirm that payment. The bank would then settle it, and its payer
//! would have the money too. An archive says where a payment stands only once no log that it lacks could confirm it.

use futures_util::future::join_all;
use tallyline_api::archive::{PaymentStatus, State};
use tallyline_poll::{Answer, Coverage, Need, Poll, Verdict};
use tallyline_protocol::{PaymentId, PublicKey, Retry};
use tallyline_service::Problem;
use tallyline_service::client::CallError;

use super::{Api, StatusCode, catching_up};
use crate::books::{Movement, named_in};
use crate::knowledge::Knowledge;
use crate::teller::Request;

const PATIENCE: std::time::Duration = std::time::Duration::from_secs(3);

impl Api {
    /// Refuses such a deposit unless most archives answer for each payment, and none of them calls it confirmed.
    ///
    /// One under a payment's id waits for most archives too. If the books lacked that payment, the deposit would get its credit, which
    /// a restored bank might give to the payment instead.
    pub(super) async fn check_deposit(
        &self,
        knowledge: Knowledge,
        key: &PublicKey,
        request: &Request,
    ) -> Result<(), Problem> {
        let Request::Move(Movement::Deposit, name, _) = request else { return Ok(()) };
        let standing = self.bank.directory.standing(key).unwrap_or_default();
        if named_in(name.as_bytes()).is_some() {
            knowledge.check_current()?;
            if knowledge.has_undecided {
                return Err(catching_up(
                    "the name is a payment's id, and a payment that may be that one is still undecided",
                ));
            }
        }
        for (id, awaited) in standing.unsettled {
            if awaited.as_ref() == Some(name) {
                self.check_unconfirmed(id).await?;
            }
        }
        Ok(())
    }

    async fn check_unconfirmed(&self, id: PaymentId) -> Result<(), Problem> {
        let network = self.bank.amendments.network();
        let archives = &network.file().archives;
        let is_confirmed_at = async |archive: &str| {
            let request = self.http.get(format!("{archive}/v1/payments/{id}"));
            match self.bank.passes.call::<PaymentStatus>(request, PATIENCE).await {
                Ok(status) if status.state == State::Confirmed => Ok(Answer::Found(())),
                Ok(_) => Ok(Answer::Nothing(Coverage::ALL)),
                Err(CallError::Refused(problem)) if problem.code == "unknown_payment" => {
                    Ok(Answer::Nothing(Coverage::ALL))
                }
                Err(error) => Err(error),
            }
        };
        // Every archive is heard out, since any one may hold a receipt that was posted to it alone.
        match Poll::judge(Need::ANY, join_all(archives.iter().map(|it| is_confirmed_at(&it.http))).await) {
            Verdict::Absent(_) => Ok(()),
            Verdict::Found(()) => {
                let detail = format!("payment {id} has been confirmed, so its amount is its payee's");
                Err(Problem::new(StatusCode::CONFLICT, "deposit_conflict", Retry::No, detail))
            }
            Verdict::Unknown(_) => Err(catching_up(&format!(
                "payment {id} may yet be confirmed: most archives are away, or lack the log of a validator that may have voted for it"
            ))),
        }
    }
}
