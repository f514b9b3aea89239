//! Paging, streaming, links and bad input.

use tallyline_api::archive::{
    BundleBody, History, LogPage, MAX_SURVEYED, PaymentStatus, Reached, Survey, Surveyed, SurveyedLine,
};
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{BundleRoot, Record, Reference, Sequence, Terms, ValidatorIndex};

use crate::rig::{Bank, Rig, eventually};

#[tokio::test]
async fn histories_page_and_a_stream_resumes_where_it_stopped() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    let payments: Vec<_> = (0..101).map(|offset| rig.payment(0, 1, offset, 1)).collect();
    for chunk in payments[..100].chunks(25) {
        rig.stamp(chunk, 0..6, &[]);
        // Bundles that arrive together are announced in any order.
        rig.catch_up(0).await;
    }
    let (mut stream, mut seen, mut cursor) = (rig.stream(1, "").await, Vec::new(), String::new());
    for _ in 0..40 {
        let incoming = stream.next().await;
        seen.push(incoming.id);
        cursor = incoming.cursor;
    }
    drop(archive);

    let _archive = rig.start(0).await;
    let mut stream = rig.stream(1, &cursor).await;
    for _ in 40..100 {
        seen.push(stream.next().await.id);
    }
    let mut live = rig.stream(1, "now").await;
    rig.stamp(&payments[100..], 0..5, &[]);
    seen.push(stream.next().await.id);
    assert_eq!(live.next().await.id, seen[100]);
    assert_eq!(seen, payments.iter().map(|payment| rig.id(payment)).collect::<Vec<_>>());

    let above: History =
        rig.get(&format!("/v1/accounts/{}/payments?above=99", rig.account(0))).await.unwrap();
    assert_eq!(Vec::from_iter(above.payments.iter().map(|payment| payment.offset)), [100, 99]);
    for (account, direction) in [(0, "outgoing"), (1, "incoming")] {
        let path = format!("/v1/accounts/{}/payments?limit=30&direction={direction}", rig.account(account));
        let (mut listed, mut next) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next {
            let page: History = rig.get(&format!("{path}&cursor={cursor}")).await.unwrap();
            listed.extend(page.payments.iter().map(|payment| payment.id));
            next = page.next;
        }
        assert!(listed.iter().rev().eq(&seen), "{direction}");
    }
}

#[tokio::test]
async fn a_stream_that_breaks_before_its_first_payment_resumes_from_its_opening_id() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    let (before, between) = (rig.payment(0, 1, 0, 1), rig.payment(0, 1, 1, 1));
    rig.stamp(&[before], 0..6, &[]);
    let after_first = rig.stream(1, "").await.next().await.cursor;
    let mut broken = Vec::new();
    for (start, expected) in [("now", between), (&after_first, between), ("", before)] {
        broken.push((rig.stream(1, start).await.opening_id().await, expected));
    }
    drop(archive);
    rig.stamp(&[between], 0..6, &[]);

    let _archive = rig.start(0).await;
    for (id, expected) in broken {
        assert_eq!(rig.stream(1, &id).await.next().await.id, rig.id(&expected));
    }
}

#[tokio::test]
async fn a_search_finds_each_confirmed_payment_with_a_reference_once_before_and_after_a_restart() {
    let rig = Rig::new().await;
    let (mut archive, sample) = (rig.start(0).await, &rig.committee.sample);
    let pay = |payer, reference: &[u8]| {
        let mut terms =
            Terms { reference: Reference::new(reference).unwrap(), ..sample.terms(payer, 99, 0, 1) };
        terms.issued_at.0 += payer;
        terms.sign(rig.network(), &sample.wallet(payer))
    };
    let wanted: Vec<_> = (0..5).map(|payer| pay(payer, b"17")).collect();
    rig.stamp(&[&wanted[..4], &[pay(10, b"1"), pay(11, b"17\0"), pay(12, b"")]].concat(), 0..6, &[]);
    rig.catch_up(0).await;
    // One has its quorum in two bundles, and one has none.
    rig.stamp(&[wanted[4]], 0..3, &[]);
    rig.stamp(&[wanted[4], pay(13, b"17")], 3..6, &[]);
    eventually("they are announced", async || (rig.catch_up(0).await.confirmed == 8).then_some(())).await;

    for _ in 0..2 {
        let (mut listed, mut next) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = next {
            let page: History =
                rig.get(&format!("/v1/payments?reference=3137&limit=2&cursor={cursor}")).await.unwrap();
            assert!(page.payments.len() <= 2);
            listed.extend(page.payments.iter().map(|payment| payment.id));
            next = page.next;
        }
        assert_eq!(listed, Vec::from_iter(wanted.iter().rev().map(|payment| rig.id(payment))));
        assert_eq!(rig.get::<History>("/v1/payments?reference=3138").await.unwrap().payments, []);
        drop(archive);
        archive = rig.start(0).await;
    }
}

#[tokio::test]
async fn what_a_stranger_pays_with_a_shops_reference_neither_lengthens_nor_holds_back_its_searches() {
    let rig = Rig::new().await;
    let (_archive, sample) = (rig.start(0).await, &rig.committee.sample);
    let pay = |payer, payee, offset, amount| {
        Terms { reference: Reference::new(b"17").unwrap(), ..sample.terms(payer, payee, offset, amount) }
            .sign(rig.network(), &sample.wallet(payer))
    };
    // A cancel, a payment to someone else, and one of another amount.
    let others = |offset| [pay(2, 2, offset, 5), pay(3, 4, offset, 5), pay(4, 0, offset, 1)];
    let (sale, keep) = (pay(1, 0, 0, 5), pay(0, 0, 0, 5));
    rig.stamp(&others(5), 0..4, &[]);
    rig.stamp(&[&others(0)[..], &[sale, keep]].concat(), 0..6, &[]);
    eventually("they are announced", async || (rig.catch_up(0).await.confirmed == 5).then_some(())).await;

    let search = async |query: &str| {
        rig.get::<History>(&format!("/v1/payments?reference=3137&{query}")).await.unwrap()
    };
    let (all, shop) = (search("").await, rig.account(0));
    assert_eq!(all.payments.len(), 5);
    for (query, wanted) in [(format!("payee={shop}&amount=5"), sale), (format!("cancels_of={shop}"), keep)] {
        let page = search(&format!("{query}&limit=1")).await;
        assert_eq!(
            (Vec::from_iter(page.payments.iter().map(|it| it.id)), page.next),
            (vec![rig.id(&wanted)], None)
        );
        assert!(page.caught_up_to > all.caught_up_to);
    }
    assert_eq!(search(&format!("payee={shop}&amount=1")).await.caught_up_to, all.caught_up_to);
}

#[tokio::test]
async fn a_feed_longer_than_a_page_has_each_payment_once() {
    let rig = Rig::new().await;
    let payments: Vec<_> = (0..5000).map(|offset| rig.payment(0, 1, offset, 1)).collect();
    payments.chunks(1000).for_each(|chunk| _ = rig.stamp(chunk, 0..6, &[]));
    let (mut bank, _archive) = (Bank { index: 1, ..Bank::default() }, rig.start(0).await);
    rig.follow_feed(&mut bank, |bank| bank.confirmed.len() >= 5000).await;
    let mut expected: Vec<_> = payments.iter().map(|payment| rig.id(payment)).collect();
    expected.sort();
    bank.confirmed.sort();
    assert_eq!(bank.confirmed, expected);
}

#[tokio::test]
async fn logs_and_bodies_come_back_as_they_were_signed() {
    let rig = Rig::silent().await;
    let bundle = rig.stamp(&[rig.payment(0, 1, 0, 1)], 0..6, &[]);
    let first = rig.committee.logs[2].lock().log.last().unwrap().clone();
    rig.start_heartbeats(0..6);
    let _archive = rig.start(0).await;

    let page: LogPage = rig.get("/v1/validators/2/log?limit=2").await.unwrap();
    assert_eq!(
        (wire::decode::<Record>(&page.records[0].0).unwrap(), page.next),
        (first.clone(), Sequence(2))
    );
    assert_eq!(
        rig.get::<BundleBody>(&format!("/v1/bundles/{}", bundle.root())).await.unwrap().body.0,
        bundle.body().0
    );

    let info = &rig.network().file().archives[0];
    let link = tallyline_link::connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await.unwrap();
    let (mut answers, mut questions) = link.split();
    let mut ask = async |question| {
        questions.send(&question).await.unwrap();
        answers.next::<FromArchive>().await.unwrap()
    };
    let (known, unknown, nothing) = (ValidatorIndex(2), ValidatorIndex(6), BundleRoot([0; 32]));
    assert!(
        matches!(ask(ToArchive::Records(known, Sequence(0))).await, FromArchive::Records(all) if all[0] == first)
    );
    assert_eq!(ask(ToArchive::Records(unknown, Sequence(0))).await, FromArchive::Records(Vec::new()));
    assert_eq!(ask(ToArchive::NewestSeal(unknown)).await, FromArchive::NewestSeal(None));
    assert_eq!(ask(ToArchive::Bodies(vec![nothing])).await, FromArchive::Body(nothing, None));
    assert!(
        matches!(ask(ToArchive::Heads).await, FromArchive::Heads(heads) if heads.iter().flatten().count() == 6)
    );
}

#[tokio::test]
async fn a_bank_surveys_a_bounded_number_of_its_accounts_at_once() {
    let rig = Rig::new().await;
    rig.stamp(&[rig.payment(0, 1, 0, 5), rig.payment(0, 1, 5, 5)], 0..6, &[]);
    let (_archive, payer) = (rig.start(0).await, rig.account(0));
    rig.catch_up(0).await;
    let survey = async |bank: u16, count| {
        let lines = vec![SurveyedLine { key: payer.key, from: 0, until: u64::MAX }; count];
        rig.post::<Surveyed>(&format!("/v1/banks/{bank}/survey"), &Survey { lines }).await.map(|it| it.lines)
    };
    assert_eq!(
        survey(payer.bank.0, MAX_SURVEYED).await.unwrap(),
        [Reached { to: 10, more: false }; MAX_SURVEYED]
    );
    assert_eq!(survey(payer.bank.0 + 1, 1).await.unwrap(), [Reached { to: 0, more: false }]);
    assert_eq!(survey(payer.bank.0, MAX_SURVEYED + 1).await.unwrap_err().code, "too_many_lines");
}

#[tokio::test]
async fn bad_input_gets_a_problem_that_says_whether_to_retry() {
    let rig = Rig::new().await;
    // While another is away, it cannot rule out an amendment that adds a bank.
    rig.write_off(1);
    let (_archive, zeros) = (rig.start(0).await, "0".repeat(64));
    rig.has_every_log().await;
    for (path, code, retry) in [
        ("/v1/payments/xyz", "malformed", false),
        (&format!("/v1/payments/{zeros}"), "unknown_payment", true),
        (&format!("/v1/payments/{zeros}/receipt"), "unknown_payment", true),
        (&format!("/v1/bundles/{zeros}"), "unknown_bundle", true),
        ("/v1/payments", "malformed", false),
        ("/v1/payments?reference=", "malformed", false),
        ("/v1/payments?reference=order", "malformed", false),
        ("/v1/payments?reference=3137&amount=5", "malformed", false),
        (&format!("/v1/payments?reference={zeros}{zeros}{zeros}"), "malformed", false),
        ("/v1/payments?label=3137&amount=5", "malformed", false),
        (&format!("/v1/expiry?payee={}&amount=5&reference=3137", rig.account(0)), "malformed", false),
        (&format!("/v1/accounts/{}/settled?from=-1", rig.account(0)), "malformed", false),
        ("/v1/accounts/alice/payments", "malformed", false),
        ("/v1/banks/0/feed?cursor=tomorrow", "malformed", false),
        ("/v1/banks/3/feed", "unknown_bank", false),
        ("/v1/validators/6/log", "unknown_validator", false),
    ] {
        let problem = rig.problem(path).await;
        assert_eq!((problem.code.as_str(), problem.retry), (code, retry), "{path}");
    }
    let junk = serde_json::json!({"proof": "AAAA", "payment": "AAAA"});
    assert_eq!(rig.post::<PaymentStatus>("/v1/receipts", &junk).await.unwrap_err().code, "invalid_receipt");
    assert_eq!(rig.post::<PaymentStatus>("/v1/payments/lookup", &junk).await.unwrap_err().code, "malformed");
    assert_eq!(rig.post::<PaymentStatus>("/v1/releases", &junk).await.unwrap_err().code, "invalid_release");
    let document: serde_json::Value = rig.get("/openapi.json").await.unwrap();
    assert_eq!(document["paths"].as_object().unwrap().len(), 33);
}

#[tokio::test]
async fn an_archive_shows_the_room_on_its_disk() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    eventually("it shows some room", async || {
        let metrics = rig.request("/metrics").send().await.ok()?.text().await.ok()?;
        let shown = metrics.lines().find_map(|line| line.strip_prefix("tallyline_archive_disk_free_bytes "));
        (shown.expect("there is no such metric") != "0").then_some(())
    })
    .await;
}
