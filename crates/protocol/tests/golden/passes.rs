//! Passes, and applications for them.

use serde_json::{Value, json};
use tallyline_protocol::{Applicant, BankIndex, Generation, Holder, Pass, PaymentRequest, Viewer, sample};

use crate::{SAMPLE, at, code, network, pin};

const DAY: u64 = 86_400_000_000;

fn case(name: &str, text: &str, micros: u64, intended: &str) -> Value {
    let expect = match text.parse().and_then(|pass: Pass| pass.verify(network(), at(micros))) {
        Ok(Viewer::Account(account)) => json!({"verdict": "account", "account": account}),
        Ok(viewer) => json!({"verdict": code(viewer)}),
        Err(error) => json!({"error": code(error)}),
    };
    assert_eq!(expect.get("error").unwrap_or(&expect["verdict"]), intended, "{name}");
    json!({"name": name, "text": text, "now": at(micros), "expect": expect})
}

#[test]
fn passes() {
    let issue =
        |key, holder: Holder| Pass::expiring_at(network(), key, holder, at(0) + holder.lifetime()).to_text();
    let (holder, wallet) = (Holder::Account(SAMPLE.account(0), Generation(1)), SAMPLE.wallet(0));
    let (good, link) = (issue(&SAMPLE.banks[0], holder), sample::key(1, "validator-link", 0));
    let cases = [
        case("an account's, on its last day", &good, 28 * DAY, "account"),
        case("wrapped by a mail", &format!(" {}\r\n{}\n", &good[..72], &good[72..]), 0, "account"),
        case("expired", &good, 28 * DAY + 1, "expired"),
        case("cut short", &good[..good.len() - 4], 0, "malformed"),
        case("signed by another bank", &issue(&SAMPLE.banks[1], holder), 0, "forged"),
        case("signed by the account", &issue(&wallet, holder), 0, "forged"),
        case("a bank's", &issue(&SAMPLE.banks[1], Holder::Bank(BankIndex(1))), 0, "member"),
        case("a validator's", &issue(&link, Holder::Member(link.public())), 2 * DAY, "member"),
        case("an unlisted key's", &issue(&wallet, Holder::Member(wallet.public())), 0, "forged"),
    ];
    pin("passes.jsonl", &cases);
}

#[test]
fn applications() {
    let (account, signer, other) = (SAMPLE.account(0), SAMPLE.wallet(0), SAMPLE.wallet(1));
    let own = Applicant::of_signer(account, &signer);
    let terminal = |key| Applicant::of_terminal(account, &PaymentRequest::secret(key), own.warrant());
    let application = own.apply(network(), at(0));
    assert_eq!(terminal(&signer).apply(network(), at(0)), application);
    assert!(application.is_from(network(), &account, signer.public()));
    assert!(!application.is_from(network(), &account, other.public()), "a new key voids the warrant");
    assert!(!application.is_from(network(), &SAMPLE.account(1), signer.public()));
    assert!(!terminal(&other).apply(network(), at(0)).is_from(network(), &account, signer.public()));
    assert!(application.is_fresh(at(DAY / 24)) && !application.is_fresh(at(DAY / 24 + 1)));
    let case = json!({"name": "a signer's", "account": account, "seed": hex::encode(signer.seed()), "expect": application});
    pin("applications.jsonl", &[case]);
}

#[test]
fn a_suspended_bank_sees_only_its_own_accounts() {
    let (mut network, bank) = (network().clone(), BankIndex(0));
    network.amend(&SAMPLE.signed(SAMPLE.amendment(bank, 1, true))).unwrap();
    let pass = Pass::issue(&network, &SAMPLE.banks[0], Holder::Bank(bank), at(0));
    let viewer = pass.verify(&network, at(0)).unwrap();
    assert_eq!([0, 1].map(|number| viewer.sees_account(&SAMPLE.account(number))), [true, false]);
}
