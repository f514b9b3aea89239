//! What an account has been paid, from the archives, for a caller that runs no till.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyline_api::archive::{History, State};
use tallyline_api::archives;
use tallyline_poll::{Answer, Coverage, Need, Verdict};
use tallyline_protocol::{Account, MAX_ISSUED_AHEAD, PayBack, Payment, PaymentId, Terms, Timestamp};
use tallyline_service::client::CallError;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::archive::{Archive, PAGE, lie};
use crate::inquiry::PATIENCE;
use crate::{Error, Inquirer};

/// How many receipts are fetched at once.
const AT_ONCE: usize = 16;
/// An archive's list is given up after so many pages that add nothing.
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
    /// each has been verified. It also says whether a majority of the archives have listed that time; otherwise some may be missing.
    pub async fn incoming(
        &self,
        account: Account,
        since: Timestamp,
        most: usize,
    ) -> Result<(Vec<(PaymentId, Terms)>, bool), Error> {
        let (listed, is_whole) = self.listed_incoming(account, since, most, false).await;
        let verify = async |Listing { id, .. }| {
            Ok::<_, Error>(self.receipt(id).await?.map(|paid| (id, paid.receipt.payment().terms)))
        };
        let verified = stream::iter(listed.into_iter().rev()).map(verify).buffered(AT_ONCE);
        let mut found: Vec<_> = verified.try_filter_map(async |it| Ok(it)).take(most).try_collect().await?;
        found.reverse();
        Ok((found, is_whole))
    }

    /// The same as the archives list them. If it `wants_fresh` lists, only those archives count which have first shown that they are
    /// level with the validators. Such a list can lack only a payment whose votes were still coming in.
    pub(crate) async fn listed_incoming(
        &self,
        account: Account,
        since: Timestamp,
        most: usize,
        wants_fresh: bool,
    ) -> (BTreeSet<Listing>, bool) {
        let (listed, found, finished) = (self.each_archive(), Mutex::new(BTreeSet::new()), Notify::new());
        let visit = async |archive: &Archive<'_>| {
            let is_fresh = wants_fresh && Self::is_level(archive, account).await?;
            let (list, coverage) = self.list_incoming(archive, account, since, most).await?;
            found.lock().extend(list);
            finished.notify_one();
            Ok(Answer::Nothing(Coverage { is_fresh, ..coverage }))
        };
        // A liar's list may never end, so the others have only so long once one has.
        let stalled = async {
            finished.notified().await;
            while timeout(PATIENCE, finished.notified()).await.is_ok() {}
        };
        let need = if wants_fresh { Need::since(since).fresh() } else { Need::since(since) };
        let verdict: Verdict<(), CallError> = archives::ask(need, listed.iter().map(&visit), stalled).await;
        (found.into_inner(), verdict.absent().is_some())
    }

    /// An archive checks that it is level with the validators only for a list of outgoing payments, so this asks for an empty one.
    async fn is_level(archive: &Archive<'_>, account: Account) -> Result<bool, CallError> {
        let path =
            format!("accounts/{account}/payments?direction=outgoing&above={}&limit=1&fresh=true", u64::MAX);
        archive.get::<History>(&path).await.map(|it| it.fresh)
    }

    /// An archive lists the payment that it saw last first.
    async fn list_incoming(
        &self,
        archive: &Archive<'_>,
        account: Account,
        since: Timestamp,
        most: usize,
    ) -> Result<(BTreeSet<Listing>, Coverage), CallError> {
        let mut pages =
            archive.pages(format!("accounts/{account}/payments?direction=incoming&limit={}", most.min(PAGE)));
        let (mut found, mut idle) = (BTreeSet::new(), 0);
        while let Some(page) = pages.next().await? {
            let before = found.len();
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
            idle += usize::from(found.len() == before);
            if idle >= MAX_IDLE_PAGES && !pages.has_ended {
                return Err(lie("its list does not end"));
            }
        }
        Ok((found, pages.coverage))
    }
}
