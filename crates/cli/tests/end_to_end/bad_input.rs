//! Bad input gets a clear refusal, stops no node, and blocks no honest payment.

use tallyline_devnet::Role;
use tallyline_link::connect;
use tallyline_protocol::wire::{Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Offset, Payment, Retry, SecretKey, Terms};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::{LIMIT, dial, payer};
use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

/// Invalid payments, each with the rule of docs/protocol.md that it breaks.
fn invalid_payments(rig: &Rig) -> Vec<(Payment, &'static str)> {
    let (network, terms) = (rig.devnet.network(), rig.terms(0, 10));
    let sign = |terms: Terms| terms.sign(network, &payer());
    let mut inflated = terms;
    inflated.allowance.limit = Offset(2 * LIMIT);
    vec![
        (terms.sign(network, &SecretKey::generate()), "forged_payment"),
        (sign(inflated), "forged_allowance"),
        (rig.payment(0, LIMIT + 1), "unfunded"),
        (rig.payment(1, u64::MAX), "overflow"),
        (rig.payment(0, 0), "zero_amount"),
        (sign(Terms { network: terms.network.map(|byte| !byte), ..terms }), "wrong_network"),
    ]
}

#[test]
fn invalid_payments_are_refused_for_good_and_take_no_range() {
    let mut rig = Rig::bare();
    for (validator, (payment, rule)) in invalid_payments(&rig).into_iter().enumerate() {
        let problem = rig.submit(0, &payment).unwrap_err();
        assert!(problem.code == "invalid_payment" && problem.extensions["reason"] == rule, "{problem:?}");
        let refused = rig.offer(validator, &[rig.payment(20, 1), payment]);
        assert!(refused.is_err(), "{refused:?}");
    }
    rig.submit(0, &rig.payment(0, LIMIT)).unwrap();
    rig.wait_ready();
    rig.assert_audit(1);
}

/// With no archive to ask, a gateway cannot tell a rival from a confirmed payment that validators have forgotten.
#[test]
fn an_overlap_that_nothing_proves_is_not_final() {
    let rig = Rig::bare();
    rig.submit(0, &rig.payment(0, 10)).unwrap();
    let problem = rig.submit(0, &rig.payment(0, 10)).unwrap_err();
    assert!(problem.code == "overlaps" && problem.retry, "{problem:?}");
    // Validators know that they have not voted for one whose range is partly free, and sign that.
    assert_eq!(rig.submit(0, &rig.payment(0, 11)).unwrap_err().code, "dead");
}

#[test]
fn an_empty_reference_is_refused_and_not_taken_for_none() {
    let ran = Rig::bare().run("pay --dir . --from alice --to bob --amount 1 --reference=").expect(2);
    assert!(ran.stderr.contains("it is empty"), "{}", ran.stderr);
}

/// The library here stands for the TLS library, whose destructor aborts any thread that is still shaking hands.
#[test]
fn no_librarys_destructor_can_change_the_exit_code() {
    let folder = tempfile::tempdir().unwrap();
    let source = "#include <stdlib.h>\n__attribute__((destructor)) static void end(void) { abort(); }\n";
    std::fs::write(folder.path().join("end.c"), source).unwrap();
    let exit_code = |program: &str, line: &str, preload: &str| {
        let mut command = std::process::Command::new(program);
        command.args(line.split(' ')).current_dir(folder.path()).env("LD_PRELOAD", preload);
        crate::program::finish(command).code
    };
    assert_eq!(exit_code("cc", "-shared -fPIC end.c -o end.so", ""), Some(0));
    assert_eq!(
        exit_code(env!("CARGO_BIN_EXE_tallyline"), "archive --config missing.toml", "./end.so"),
        Some(2)
    );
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
                let (mut receiver, mut sender) = dial(address, &key, None).await;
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

#[test]
fn a_bad_frame_is_answered_with_the_reason() {
    let mut rig = Rig::whole();
    for role in [Role::Validator, Role::Gateway, Role::Archive] {
        let (address, key) =
            (&rig.node(role.node(0)).address, rig.devnet.keys(role.node(0)).unwrap().link.public());
        let link = async || dial(address, &key, None).await;
        rig.runtime.block_on(async {
            for (frame, words) in
                [(vec![0xff; 64], "malformed"), (vec![0; MAX_FRAME_BYTES + 1], "over the limit")]
            {
                let (mut receiver, mut sender) = link().await;
                // The server may hang up before all of a long frame is written, so it is read meanwhile.
                let send = async { drop(sender.feed(&frame).await.and(sender.flush().await)) };
                let ((), answer) = tokio::join!(send, timeout(PATIENCE, receiver.frame()));
                let error = answer.unwrap().unwrap_err();
                assert!(error.to_string().contains(words) && error.retry() == Retry::No, "{role:?}: {error}");
            }
            // A message that is cut short inside a whole frame.
            let (mut receiver, mut sender) = link().await;
            sender.send(&if role == Role::Archive { 3u8 } else { 0 }).await.unwrap();
            let error = timeout(PATIENCE, receiver.frame()).await.unwrap().unwrap_err();
            assert!(error.to_string().contains("ends too soon"), "{role:?}: {error}");
        });
    }
    rig.wait_ready();
    rig.stamp_at(0..1, rig.payment(0, 1));
}

#[test]
fn idle_strangers_keep_neither_a_gateway_nor_another_stranger_out() {
    let mut rig = Rig::bare();
    rig.kill(Role::Validator, 5..6);
    let info = rig.devnet.network().file().validators[0].clone();
    let link = || connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES);
    let greeting = Greeting::to_read(rig.devnet.network().id());
    let welcomed = async || {
        let (mut receiver, mut sender) = link().await.ok()?.split();
        sender.send(&ToValidator::Greeting(Box::new(greeting.clone()))).await.ok()?;
        receiver.frame().await.ok().map(|_| (receiver, sender))
    };
    let _crowd: Vec<_> = (0..300).map(|_| rig.runtime.block_on(welcomed())).collect();
    eventually("another stranger gets a slot", || rig.runtime.block_on(welcomed()));

    rig.kill(Role::Gateway, 0..1);
    rig.restart(Role::Gateway, 0..1);
    rig.wait_ready();
    rig.submit(0, &rig.payment(0, 1)).unwrap();
}
