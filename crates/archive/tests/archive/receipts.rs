//! Receipts by the bundle, and the lists of ids that tills and banks check them against.

use std::collections::BTreeSet;

use tallyline_api::archive::FeedPage;
use tallyline_api::delivery::{Audience, Page, Source, StreamQuery};
use tallyline_protocol::{BankIndex, Parcel, PaymentId};

use crate::rig::Rig;

impl Rig {
    fn source(&self, audience: Audience) -> Source<'_> {
        Source {
            http: &self.http,
            passes: &tallyline_passes::Passes::NONE,
            url: self.committee.url(0),
            audience,
        }
    }

    /// The pages of account 1, up to the first that has no more behind it.
    async fn pages(&self, cursor: Option<String>, ids: bool) -> Vec<Page> {
        let source = self.source(Audience::Account(self.account(1)));
        let (mut stream, mut pages) =
            (source.open(&StreamQuery { cursor, ids, lead: None }).await.unwrap(), Vec::new());
        while pages.push_mut(stream.next().await.unwrap()).more {}
        pages
    }

    fn proved(&self, parcels: &[Parcel]) -> Vec<PaymentId> {
        let verified = Vec::from_iter(parcels.iter().map(|parcel| parcel.verify(self.network()).unwrap()));
        verified.iter().flat_map(|parcel| parcel.iter().map(|(confirmation, _)| confirmation.id())).collect()
    }
}

#[tokio::test]
async fn a_bundle_s_payments_share_a_certificate_and_any_page_s_cursor_resumes_without_a_gap() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    let payments = Vec::from_iter((0..2400).map(|offset| rig.payment(0, 1, offset, 1)));
    for bundle in payments.chunks(800) {
        rig.stamp(&[bundle, &[rig.payment(3, 2, bundle[0].terms.offset.0, 1)]].concat(), 0..6, &[]);
        rig.catch_up(0).await;
    }
    let (ids, pages) = (Vec::from_iter(payments.iter().map(|it| rig.id(it))), rig.pages(None, false).await);
    let parcels = |pages: &[Page]| Vec::from_iter(pages.iter().flat_map(|page| page.parcels.clone()));
    assert_eq!(rig.proved(&parcels(&pages)), ids);
    assert!(parcels(&pages).len() <= 2 + pages.len() && pages.len() <= 6);
    drop(archive);

    let _archive = rig.start(0).await;
    for (at, page) in pages.iter().enumerate() {
        let rest = Vec::from_iter(
            rig.pages(Some(page.cursor.clone()), true).await.into_iter().flat_map(|it| it.ids),
        );
        assert!(ids.ends_with(&rest) && rest.ends_with(&rig.proved(&parcels(&pages[at + 1..]))));
    }
}

#[tokio::test]
async fn only_confirmed_payments_of_the_audience_are_named_or_given_however_their_votes_lie() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let [plain, split, pending] = [0, 1, 2].map(|offset| rig.payment(0, 1, offset, 1));
    let (old, other) = (rig.committee.sample.old_payment(6, 1, 0, 1), rig.payment(3, 2, 0, 1));
    rig.stamp(&[plain, split, pending, other], 0..3, &[]);
    rig.stamp(&[plain, split, pending, other], 3..6, &[1, 2]);
    rig.stamp(&[split], 3..6, &[]);
    rig.stamp(&[old], 0..6, &[]);
    let all = [plain, split, old, other, pending].map(|payment| rig.id(&payment));
    let named =
        async || BTreeSet::from_iter(rig.pages(None, true).await.into_iter().flat_map(|page| page.ids));
    let named =
        crate::rig::eventually("three are named", async || Some(named().await).filter(|it| it.len() >= 3))
            .await;
    assert_eq!(named, BTreeSet::from_iter(all[..3].iter().copied()));

    let banks = [0, 1, 2].map(|bank| Audience::Bank(BankIndex(bank)));
    for (audience, own) in
        [(Audience::Account(rig.account(1)), 0..3), (banks[0], 0..4), (banks[1], 0..3), (banks[2], 3..4)]
    {
        let own = BTreeSet::from_iter(all[own].iter().copied());
        assert_eq!(BTreeSet::from_iter(rig.proved(&rig.source(audience).fetch(&all).await.unwrap())), own);
        if let Audience::Bank(bank) = audience {
            let page: FeedPage = rig.get(&format!("/v1/banks/{bank}/feed?ids=true")).await.unwrap();
            assert_eq!(BTreeSet::from_iter(page.names().unwrap()), own);
            assert!(page.verify(rig.network()).unwrap().confirmed.is_empty());
        }
    }
}

#[tokio::test]
async fn an_archive_that_is_not_ready_never_says_that_a_list_has_ended() {
    let rig = Rig::silent().await;
    let (_archive, source) = (rig.spawn(0), rig.source(Audience::Account(rig.account(1))));
    let mut pages =
        crate::rig::eventually("it listens", async || source.open(&StreamQuery::default()).await.ok()).await;
    assert!(pages.next().await.unwrap().more);
    assert!(source.fetch(&[PaymentId([1; 32])]).await.is_err());
    rig.start_heartbeats(0..6);
    while pages.next().await.unwrap().more {}
    assert_eq!(source.fetch(&[PaymentId([1; 32])]).await.unwrap(), []);
}
