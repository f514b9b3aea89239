//! Where a payment request stands: gathering what [`endings::expiry`] decides from.

use tallyline_api::archive::{Awaited, RequestState};
use tallyline_api::text::Base64;
use tallyline_protocol::{Expiry, PaymentRequest, SecretKey, Timestamp, ValidatorIndex, wire};

use super::QueryContext;
use crate::disk::{Entry, Search, search_tag};
use crate::endings::{self, HeldLog, NotExpired};
use crate::error::{Error, Result};

/// A liar can sign any number of loss notices. A log is taken to lack all that lies before its last so many.
const MAX_LOSSES_READ: usize = 64;
/// Finding and judging a payment takes as long as reading so many rows.
const ROWS_PER_PAYMENT: usize = 16;

impl QueryContext<'_> {
    /// The statement that it has expired, signed with the archive's `identity`, or why there is none. It `is_brief` only if
    /// the archive knows no payment at all for the request's label and amount.
    pub fn request_state(
        &mut self,
        request: &PaymentRequest,
        identity: &SecretKey,
        mut is_brief: bool,
    ) -> Result<RequestState> {
        // The heads are read first, so that the index has every vote below them.
        let (logs, mut right, mut judged) = (self.held_logs(request.expires_at)?, Vec::new(), Vec::new());
        let tag = search_tag(&Search::Paying(request.reference, request.payee, request.amount));
        for (read, row) in
            self.store.index.references.walk([tag, 0, 0]..=[tag, u64::MAX, u64::MAX]).enumerate()
        {
            if read * ROWS_PER_PAYMENT + self.work >= self.max_rows {
                return Err(Error::LongSearch);
            }
            is_brief = false;
            if let Some(known) = self.find_at(row?.1)?.filter(|it| request.may_be_paid_by(&it.payment.terms))
            {
                judged.push((known.payment.terms, self.judge(&known)?.tally));
                let is_paid = known.is_confirmed(self.quorum) && request.is_paid_by(&known.payment.terms);
                right.push(known);
                if is_paid {
                    break;
                }
            }
        }
        let open = |waits_for| RequestState::Open { waits_for };
        Ok(match endings::expiry(self.quorum, request, &logs, judged) {
            Ok(expiry) => {
                let expiry = if is_brief { Expiry::of(request, Vec::new()) } else { expiry };
                RequestState::Expired {
                    statement: Base64(wire::encode(&expiry.sign(&self.store.network, identity))),
                }
            }
            Err(NotExpired::Paid(position)) => RequestState::Paid { proof: self.receipt(&right[position])? },
            Err(NotExpired::TooFewLogs) => open(Awaited::Validators),
            Err(NotExpired::LostHistory) => open(Awaited::History),
            Err(NotExpired::OpenPayment) => open(Awaited::Payment),
        })
    }

    /// The brief statement that `request` has expired, if there can be one. It reads at most one row, whatever a payer has sent, so
    /// that no request of a batch holds up the others.
    pub fn brief_expiry(&mut self, request: &PaymentRequest, identity: &SecretKey) -> Result<Option<Base64>> {
        let longest = std::mem::take(&mut self.max_rows);
        let state = self.request_state(request, identity, true);
        self.max_rows = longest;
        match state {
            Ok(RequestState::Expired { statement }) => Ok(Some(statement)),
            Ok(_) | Err(Error::LongSearch) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// How much of each log is held. Bodies that are lost from after `until` do not count.
    fn held_logs(&self, until: Timestamp) -> Result<Vec<Option<HeldLog>>> {
        let summary = self.store.summary.read();
        let held = summary
            .validators
            .iter()
            .map(|log| Some(HeldLog { head: log.head?, whole_since: log.whole_since }));
        let mut logs: Vec<_> = held.collect();
        drop(summary);
        if !self.store.index.losses.is_empty()? {
            for log in logs.iter_mut().flatten() {
                log.whole_since = log.whole_since.max(self.last_loss(log.head.header.validator, until)?);
            }
        }
        Ok(logs)
    }

    fn last_loss(&self, validator: ValidatorIndex, until: Timestamp) -> Result<Option<Timestamp>> {
        for (address, read) in
            self.store.index.losses.newest(validator, MAX_LOSSES_READ)?.into_iter().zip(1..)
        {
            let Entry::Lost(notice) = self.store.journal.read(address)? else {
                return Err(Error::DamagedIndex);
            };
            // A body that has just turned up counts only once its votes have been indexed.
            let end = self.store.summary.read().end;
            let is_found = self.store.index.bundle(&notice.lost.bundle)?.is_some_and(|body| body < end);
            if read == MAX_LOSSES_READ || (notice.lost.timestamp <= until && !is_found) {
                return Ok(Some(notice.lost.timestamp));
            }
        }
        Ok(None)
    }
}
