//! Listing the bundles and payments that have not ended.

use std::collections::BTreeSet;

use tallyline_protocol::PaymentId;
use tokio::sync::oneshot;

use crate::address::Address;
use crate::error::Result;
use crate::frontend::Frontend;
use crate::known_payment::KnownPayment;
use crate::query::QueryContext;
use crate::store::Store;
use crate::writer::Input;

/// Where the journal ends, and the bundles before that which have open payments. `None` if the writer has stopped.
pub(super) async fn open_bundles(frontend: &Frontend) -> Result<Option<(Address, Vec<Address>)>> {
    let (reply, replied) = oneshot::channel();
    _ = frontend.writer.send(Input::OpenBundles(reply));
    let Ok((boundary, queued)) = replied.await else { return Ok(None) };
    let parked = frontend.store.index.parked.walk([0]..=[u64::MAX]).map(|row| Ok(Address(row?.0[0])));
    let bundles = queued.into_iter().map(Ok).chain(parked).collect::<Result<BTreeSet<_>>>()?;
    Ok(Some((boundary, Vec::from_iter(bundles))))
}

/// Those of these bundles' open payments that are wanted.
pub(super) async fn open_payments(
    store: &Store,
    bundles: Vec<Address>,
    is_wanted: impl Fn(&mut QueryContext, &KnownPayment) -> Result<bool>,
) -> Result<Vec<PaymentId>> {
    let (mut seen, mut open) = (BTreeSet::new(), Vec::new());
    for bundle in bundles {
        let mut context = QueryContext::new(store);
        for index in store.index.tally(bundle, |tally| Vec::from_iter(tally.open()))? {
            let id = context.contents(bundle)?.id(index, &store.network);
            if seen.insert(id)
                && let Some(known) = context.find(id)?
                && is_wanted(&mut context, &known)?
            {
                open.push(id);
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(open)
}
