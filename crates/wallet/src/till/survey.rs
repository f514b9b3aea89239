//! One look through the account's own latest payments, which answers for many takings at once.
//!
//! Every pay-back and every mark of giving up is a payment by the shop. A shop makes few, so a till whose takings are late reads those
//! once a second, and asks only about the takings that they name.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tallyline_api::archive::State;
use tallyline_api::archives;
use tallyline_poll::{Coverage, Need};
use tallyline_protocol::{
    Account, GiveUpStep, Kind, MAX_ISSUED_AHEAD, MAX_LIFETIME, PROMISED, PayBack, Payment, PaymentId,
    Reference, RequestReference, Terms, Timestamp,
};
use tallyline_service::client::CallError;
use tallyline_service::{Clock, SystemClock};
use tokio::time::{Instant, sleep};

use super::findings::{Findings, Reach};
use crate::Inquirer;
use crate::archive::{Archive, PAGE, lie};

/// An account that has paid more pages than this lately is not surveyed.
const MAX_PAGES: usize = 8;

/// The last survey of one account.
#[derive(Default)]
pub(super) struct Surveyor(tokio::sync::Mutex<Option<Survey>>);

struct Survey {
    asked_at: Timestamp,
    ended_at: Instant,
    /// It has all that the account has signed from this time on.
    since: Timestamp,
    /// Present if a majority of the archives gave fresh lists.
    reach: Option<Reach>,
    named: Named,
}

/// What the account's payments name, whether or not they are confirmed.
#[derive(Default)]
struct Named {
    paid_back: BTreeSet<PaymentId>,
    marks: BTreeSet<Vec<u8>>,
}

impl Surveyor {
    /// What searches about a payment would find, if a majority has just shown, and not before `began_at`, that they would find nothing.
    pub async fn clear(
        &self,
        inquirer: &Inquirer,
        id: PaymentId,
        terms: &Terms,
        began_at: Timestamp,
    ) -> Option<Findings> {
        // The survey reads only the line of format 2.
        if terms.kind() == Kind::Old {
            return None;
        }
        let request = RequestReference::parse(&terms.reference).filter(RequestReference::is_revocable);
        let earliest = request.map_or(terms.issued_at, |it| it.opens_at().min(terms.issued_at));
        let mut last = self.0.lock().await;
        if last.as_ref().is_none_or(|it| it.ended_at.elapsed() >= PROMISED || it.asked_at < began_at) {
            let since = Timestamp(terms.issued_at.0.saturating_sub(MAX_LIFETIME.as_micros() as u64));
            *last = Some(Survey::take(inquirer, terms.payee, since).await);
        }
        let Survey { since, reach, named, .. } = last.as_ref()?;
        let is_marked = |step: GiveUpStep| named.marks.contains(step.mark(&terms.reference).as_bytes());
        let is_clear = (*since == Timestamp::ZERO || *since + MAX_ISSUED_AHEAD <= earliest)
            && !named.paid_back.contains(&id)
            && !(request.is_some() && [GiveUpStep::Notice, GiveUpStep::Decision].into_iter().any(is_marked));
        let searched = Vec::<Reference>::from_iter(request.map(|_| terms.reference));
        is_clear.then_some(Findings {
            is_heard: true,
            reach: Some((*reach)?),
            searched,
            ..Findings::default()
        })
    }
}

impl Survey {
    async fn take(inquirer: &Inquirer, account: Account, since: Timestamp) -> Self {
        let (asked_at, listed, named) = (SystemClock.now(), inquirer.each_archive(), Mutex::default());
        let answers = Vec::from_iter(listed.iter().map(|archive| read(archive, account, since, &named)));
        let need = Need::since(since).fresh();
        let reach = archives::ask_word(need, answers, sleep(PROMISED)).await.absent().map(Reach::of_one_list);
        Self { asked_at, ended_at: Instant::now(), since, reach, named: named.into_inner() }
    }
}

/// Adds what the account has signed since this time, and fails if too many pages would have to be read. The list starts at the
/// highest range. Whatever lies below a confirmed payment was signed before that was confirmed. That holds within one line only, so
/// `above` leaves out format 1's.
async fn read(
    archive: &Archive<'_>,
    account: Account,
    since: Timestamp,
    named: &Mutex<Named>,
) -> Result<Coverage, CallError> {
    let mut pages = archive
        .pages(format!("accounts/{account}/payments?direction=outgoing&above=0&fresh=true&limit={PAGE}"));
    for _ in 0..MAX_PAGES {
        let mut is_past = false;
        for (Payment { terms, .. }, listed) in pages.next().await?.unwrap_or_default() {
            let mut named = named.lock();
            named.paid_back.extend(PayBack::from_reference(&terms.reference).map(|it| it.original));
            named.marks.extend(terms.is_self_payment().then(|| terms.reference.as_bytes().to_vec()));
            is_past |= listed.state == State::Confirmed
                && !terms.is_self_payment()
                && listed.timestamp.is_some_and(|it| it < since);
        }
        if is_past || pages.has_ended {
            return Ok(pages.coverage);
        }
    }
    Err(lie("its list is too long to survey"))
}
