//! What an account has been paid, from the archives, for a caller that runs no till.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_api::archive::State;
use tallyline_api::archives;
use tallyline_poll::{Answer, Basis, Coverage, Need, Verdict};
use tallyline_protocol::{Account, MAX_ISSUED_AHEAD, PayBack, Payment, PaymentId, Terms, Timestamp};
use tallyline_service::client::CallError;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::archive::{Archive, PAGE, lie};
use crate::inquiry::PATIENCE;
use crate::{Error, Inquirer};

/// How many receipts are fetched at once.
const AT_ONCE: usize = 16;
/// An archive's list is given up after so many pages with no payment that it had not listed before.
const MAX_IDLE_PAGES: usize = 100;

/// A payment that an archive lists. Nothing about it has been verified.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listing {
    issued_at: Timestamp,
    id: PaymentId,
    /// The payment that its reference says it pays back.
    pub pays_back: Option<PaymentId>,
}

impl Inquirer {
    /// The latest `most` payments to `account` from others that were issued at `since` or later, oldest first. The receipt of
    /// each has been verified. Without a [`Basis`], some may be missing.
    pub async fn incoming(
        &self,
        account: Account,
        since: Timestamp,
        most: usize,
    ) -> Result<(Vec<(PaymentId, Terms)>, Option<Basis>), Error> {
        let (listed, basis) = self.listed_incoming(account, since, most).await;
        let verify = async |Listing { id, .. }| {
            Ok::<_, Error>(self.receipt(id).await?.map(|paid| (id, paid.receipt.payment().terms)))
        };
        let verified = stream::iter(listed.into_iter().rev()).map(verify).buffered(AT_ONCE);
        let mut found: Vec<_> = verified.try_filter_map(async |it| Ok(it)).take(most).try_collect().await?;
        found.reverse();
        Ok((found, basis))
    }

    /// The same as the archives list them.
    pub(crate) async fn listed_incoming(
        &self,
        account: Account,
        since: Timestamp,
        most: usize,
    ) -> (BTreeSet<Listing>, Option<Basis>) {
        let (listed, found) = (self.each_archive(), Mutex::new(BTreeSet::new()));
        // A liar's list may never end. So once one has, the others are waited for only while they get on with one of about its length.
        let (advanced, longest) = (Notify::new(), AtomicUsize::new(0));
        let visit = async |archive: &Archive<'_>| {
            let mut pages = 0;
            let turn_page = || {
                pages += 1;
                if pages <= 2 * longest.load(Ordering::Relaxed) {
                    advanced.notify_one();
                }
            };
            let (list, coverage) = self.list_incoming(archive, account, since, most, turn_page).await?;
            found.lock().extend(list);
            longest.fetch_max(pages, Ordering::Relaxed);
            advanced.notify_one();
            Ok(Answer::Nothing(coverage))
        };
        let stalled = async {
            advanced.notified().await;
            while timeout(PATIENCE, advanced.notified()).await.is_ok() {}
        };
        let verdict: Verdict<(), CallError> =
            archives::ask(Need::since(since).fresh(), listed.iter().map(&visit), stalled).await;
        (found.into_inner(), verdict.basis())
    }

    /// An archive lists the payment that it saw last first. Some that it lists were issued before `since`, however many that are.
    async fn list_incoming(
        &self,
        archive: &Archive<'_>,
        account: Account,
        since: Timestamp,
        most: usize,
        mut turn_page: impl FnMut(),
    ) -> Result<(BTreeSet<Listing>, Coverage), CallError> {
        let path = format!("accounts/{account}/payments?direction=incoming&limit={}", most.min(PAGE));
        let mut pages = archive.pages(path).fresh_at_the_top();
        let (mut found, mut last_of_each, mut idle) = (BTreeSet::new(), BTreeSet::new(), 0);
        while let Some(page) = pages.next().await? {
            turn_page();
            for (Payment { terms, .. }, _) in page.iter().filter(|(_, it)| it.state == State::Confirmed) {
                if terms.payee == account && !terms.is_self_payment() && terms.issued_at >= since {
                    let pays_back = PayBack::from_reference(&terms.reference).map(|it| it.original);
                    found.insert(Listing {
                        issued_at: terms.issued_at,
                        id: terms.id(self.network()),
                        pays_back,
                    });
                }
            }
            let latest = page.iter().filter_map(|(_, it)| it.timestamp).max();
            if latest.is_some_and(|it| it + MAX_ISSUED_AHEAD < since) || found.len() >= most {
                break;
            }
            let last = page.last().map(|(it, _)| it).filter(|it| it.terms.payee == account);
            idle += usize::from(!last.is_some_and(|it| last_of_each.insert(it.id(self.network()))));
            if idle >= MAX_IDLE_PAGES && !pages.has_ended {
                return Err(lie("its list does not end"));
            }
        }
        Ok((found, pages.coverage))
    }
}
