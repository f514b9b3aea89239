//! Lists that lack nothing from before their question, however briefly the archive has lagged.

use tallyline_protocol::{Reference, Terms};
use tallyline_service::api::archive::History;

use crate::rig::{Rig, eventually};

#[tokio::test]
async fn no_fresh_list_lacks_a_payment_that_had_a_receipt() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let rent = |offset| {
        let terms =
            Terms { reference: Reference::new(b"rent").unwrap(), ..rig.payment(0, 1, offset, 1).terms };
        terms.sign(rig.network(), &rig.committee.sample.wallet(0))
    };
    let outgoing = format!("/v1/accounts/{}/payments?fresh=true", rig.account(0));
    let search = "/v1/payments?reference=72656e74&fresh=true";
    let fresh = async |path: &str| {
        rig.get::<History>(path).await.ok().filter(|page| page.fresh).map(|page| page.payments.len())
    };
    let count = async |path: &str| eventually("the list is fresh", async || fresh(path).await).await;
    assert_eq!((count(&outgoing).await, count(search).await), (0, 0));

    // Two of its five votes are out of reach. Four logs still show that there is such a payment.
    rig.committee.logs[..2].iter().for_each(|log| log.go_away());
    rig.stamp(&[rent(0)], 2..5, &[]);
    assert_eq!((count(&outgoing).await, fresh(search).await), (1, None));

    // The validators answer, but the archive cannot take their records, for lack of a body.
    let bundle = rig.committee.bundle(vec![rent(1)]).root();
    rig.committee.forget_bodies();
    let stamp = tallyline_protocol::Stamp { bundle, ballot: Default::default() };
    (1..6).for_each(|voter| rig.committee.seal(voter, vec![stamp.clone()]));
    assert_eq!(fresh(&outgoing).await, None);

    rig.committee.logs.iter().for_each(|log| log.go_away());
    assert_eq!(fresh(&outgoing).await, None);
}
