//! Bad input gets a clear refusal, stops no node, and blocks no honest payment.

use tallyline_devnet::Role;
use tallyline_link::connect;
use tallyline_protocol::wire::{MAX_FRAME_BYTES, Rejection};
use tallyline_protocol::{Offset, Payment, SecretKey, Terms};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::{LIMIT, payer};
use crate::program::PATIENCE;
use crate::rig::Rig;

/// Invalid payments, each with words that its refusal must have.
fn invalid_payments(rig: &Rig) -> Vec<(Payment, &'static str)> {
    let (network, terms) = (rig.devnet.network(), rig.terms(0, 10));
    let sign = |terms: Terms| terms.sign(network, &payer());
    let mut inflated = terms;
    inflated.allowance.limit = Offset(2 * LIMIT);
    vec![
        (terms.sign(network, &SecretKey::generate()), "payer's signature"),
        (sign(inflated), "bank's signature"),
        (rig.payment(0, LIMIT + 1), "beyond its allowance"),
        (rig.payment(1, u64::MAX), "overflows"),
        (rig.payment(0, 0), "zero"),
        (sign(Terms { network: terms.network.map(|byte| !byte), ..terms }), "another network"),
    ]
}

#[test]
fn invalid_payments_are_refused_for_good_and_take_no_range() {
    let mut rig = Rig::bare();
    for (validator, (payment, words)) in invalid_payments(&rig).into_iter().enumerate() {
        let problem = rig.submit(0, &payment).unwrap_err();
        assert!(problem.code == "invalid_payment" && problem.detail.contains(words), "{problem:?}");
        let refused = rig.offer(validator, &[rig.payment(20, 1), payment]);
        assert!(matches!(refused, Err(Rejection::Bad(_))), "{refused:?}");
    }
    rig.submit(0, &rig.payment(0, LIMIT)).unwrap();
    rig.wait_ready();
    rig.assert_audit(1);
}

#[test]
fn garbage_on_any_link_ends_only_that_link() {
    let mut rig = Rig::whole();
    let garbage = [vec![], vec![0xff; 64], vec![0; MAX_FRAME_BYTES + 1]];
    for role in [Role::Validator, Role::Witness, Role::Gateway, Role::Archive] {
        let (address, key) =
            (&rig.node(role.node(0)).address, rig.devnet.keys(role.node(0)).unwrap().link.public());
        rig.runtime.block_on(async {
            TcpStream::connect(address).await.unwrap().write_all(b"not TLS at all").await.unwrap();
            for frame in &garbage {
                let (mut receiver, mut sender) =
                    connect(address, &key, None, MAX_FRAME_BYTES).await.unwrap().split();
                let _may_hang_up_first = sender.feed(frame).await.and(sender.flush().await);
                let hung_up = async { while receiver.frame().await.is_ok() {} };
                timeout(PATIENCE, hung_up)
                    .await
                    .unwrap_or_else(|_| panic!("the {role:?} keeps a broken link"));
            }
        });
    }
    rig.wait_ready();
    rig.stamp_at(0..1, rig.payment(0, 1));
    rig.submit(0, &rig.payment(1, 1)).unwrap();
}
