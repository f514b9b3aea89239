//! Statements through crashes, lost indexes and forks, and what can be checked of one alone.

use std::fs;
use std::time::Instant;

use serde_json::{Value, json};
use tallyline_api::archive::Proof;
use tallyline_api::text::Base64;
use tallyline_devnet::Role;
use tallyline_protocol::{
    Bundle, Endorsement, Part, Payment, ProofFile, Receipt, Sequence, Stamp, ValidatorIndex, Vote,
};
use tallyline_service::{Clock, SystemClock, client};

use crate::liar::Liar;
use crate::program::{Background, Ran, eventually};
use crate::rig::Rig;

const SETTLE: &str = "settle --network network.toml --statements books --json";

fn settle(rig: &Rig, options: &str) -> Ran {
    rig.run(&format!("{SETTLE} {options}"))
}

fn statements(rig: &Rig) -> Vec<Value> {
    let read = |number| fs::read(rig.devnet.dir().join(format!("books/statement-{number:06}.json"))).ok();
    (0..).map_while(read).map(|bytes| serde_json::from_slice(&bytes).unwrap()).collect()
}

#[test]
fn each_payment_is_settled_once_though_settlements_are_killed_at_any_point() {
    const ROUNDS: u32 = 40;
    let rig = Rig::bare();
    let started = Instant::now();
    settle(&rig, "").expect(0);
    let whole_run = started.elapsed();
    let payments: Vec<_> = (0..ROUNDS).map(|offset| rig.payment(offset.into(), 1)).collect();
    let payment = |round: u32| payments[round as usize];
    for round in 0..ROUNDS {
        // The payment is confirmed by stamps that straddle a settlement, and gets one more after the next.
        rig.stamp_at(0..3, payment(round));
        let settlement = Background::start(rig.devnet.dir(), SETTLE);
        std::thread::sleep(whole_run * round / ROUNDS);
        drop(settlement);
        rig.stamp_at(3..5, payment(round));
        if round > 0 {
            rig.stamp_at(5..6, payment(round - 1));
        }
        if round % 4 == 0 {
            settle(&rig, "").expect(0);
        }
    }
    settle(&rig, "").expect(0);
    settle(&rig, "--check").expect(0);
    let settled: u64 = statements(&rig).iter().map(|it| it["payments"].as_u64().unwrap()).sum();
    assert_eq!(settled, u64::from(ROUNDS));
}

#[test]
fn a_cut_off_settles_just_what_had_its_quorum_before_it() {
    let rig = Rig::bare();
    let [early, straddling, late] = [0, 1, 2].map(|offset| rig.payment(offset, 1));
    let moment = || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        let now = SystemClock.now();
        std::thread::sleep(std::time::Duration::from_millis(300));
        now
    };
    let first = moment();
    rig.stamp_at(0..6, early);
    rig.stamp_at(0..3, straddling);
    let second = moment();
    rig.stamp_at(3..6, straddling);
    let third = moment();
    rig.stamp_at(0..6, late);
    let payments = |options: String| settle(&rig, &options).json()["payments"].as_u64().unwrap();
    assert_eq!([second, second, third].map(|time| payments(format!("--until {time}"))), [1, 1, 1]);
    assert_eq!(statements(&rig).len(), 2, "a cut-off that is given again adds no statement");
    for (time, complaint) in [
        (&*first.to_string(), "the last statement reaches"),
        ("2999-01-01T16:00+01:00", "has not come yet"),
        ("31.01.2027", "is not a day such as"),
    ] {
        assert!(settle(&rig, &format!("--until {time}")).expect(2).stderr.contains(complaint), "{time}");
    }
    assert_eq!(payments(format!("--until {}", SystemClock.now() + std::time::Duration::from_secs(1))), 1);
    settle(&rig, "--check").expect(0);
}

#[test]
fn an_archive_s_receipt_settles_no_payment_before_the_cut_off_that_its_quorum_missed() {
    let mut rig = Rig::without_banks();
    // They would finish the payment too soon.
    rig.kill(Role::Archive, 0..3);
    let payment = rig.payment(0, 1);
    rig.stamp_at(0..4, payment);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let cut_off = SystemClock.now();
    rig.stamp_at(4..6, payment);
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();
    let payments = |options: &str| settle(&rig, options).json()["payments"].as_u64().unwrap();
    assert_eq!([payments(&format!("--until {cut_off}")), payments("")], [0, 1]);
}

#[test]
fn a_cut_off_that_hangs_on_an_absent_validator_waits_for_it_or_for_the_banks_to_agree() {
    let mut rig = Rig::bare();
    rig.stamp_at(0..5, rig.payment(0, 1));
    std::thread::sleep(std::time::Duration::from_millis(300));
    let until = format!("--until {}", SystemClock.now());
    rig.kill(Role::Validator, 0..1);
    assert!(settle(&rig, &until).expect(1).stderr.contains("the log of validator 0 up to the cut-off"));
    assert!(statements(&rig).is_empty());

    let agreed = SETTLE.replace("books", "agreed");
    let by_the_cut = rig.run(&format!("{agreed} --cut books/proposed-cut.json")).json();
    assert_eq!(by_the_cut["payments"], 0);
    rig.restart(Role::Validator, 0..1);
    rig.wait_ready();
    assert_eq!(rig.run(&format!("{agreed} {until}")).json(), by_the_cut, "the cut stands for its cut-off");
    assert_eq!(rig.run(&agreed).json()["payments"], 1);
    assert_eq!(settle(&rig, &until).json()["payments"], 1);
}

#[test]
fn a_cut_or_a_cut_off_that_is_given_again_adds_a_statement_only_for_a_new_receipt() {
    let mut rig = Rig::bare();
    let receipt = ProofFile::Receipt(with_a_hidden_vote(&mut rig));
    fs::write(rig.devnet.dir().join("receipt"), receipt.encode(rig.devnet.network())).unwrap();
    rig.restart(Role::Validator, 4..6);
    rig.wait_ready();
    rig.run("audit --network network.toml --save-cut cut").expect(0);
    for reach in ["--cut cut".to_owned(), format!("--until {}", SystemClock.now())] {
        let _absent = fs::remove_dir_all(rig.devnet.dir().join("books"));
        let runs = ["", "", "--receipt receipt", "--receipt receipt", ""]
            .map(|more| settle(&rig, &format!("{reach} {more}")).json());
        assert_eq!([&runs[1], &runs[3], &runs[4]], [&runs[0], &runs[2], &runs[2]], "{reach}");
        rig.run("audit --network network.toml --cut books --save-cut settled").expect(0);
        assert_eq!(settle(&rig, "--cut settled").json(), runs[2], "{reach}");
        assert_eq!(Vec::from_iter(statements(&rig).iter().map(|it| it["payments"].clone())), [0, 1]);
        settle(&rig, "--check").expect(0);
    }
}

#[test]
fn a_cut_off_needs_no_archive_and_a_payment_with_a_hidden_vote_is_settled_once_the_logs_complete_it() {
    let mut rig = Rig::without_banks();
    stop_with_a_receipt_at_one_archive(&mut rig);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let until = format!("--until {}", SystemClock.now());
    go_on(&mut rig);

    let with_the_receipt = settle(&rig, &until).expect(0);
    assert!(with_the_receipt.stderr.contains("1 payments are final"), "{with_the_receipt:?}");
    let without = rig.run(&format!("{} {until} --from validators", SETTLE.replace("books", "other")));
    let [ours, theirs] = [with_the_receipt, without].map(Ran::json);
    assert_eq!((&ours["payments"], &ours["hash"]), (&json!(0), &theirs["hash"]));

    let later = || settle(&rig, &format!("--until {}", SystemClock.now())).json();
    eventually("a later cut-off holds it", || Some(later()).filter(|it| it["payments"] == 1));
    later();
    assert_eq!(statements(&rig).iter().map(|it| it["payments"].as_u64().unwrap()).sum::<u64>(), 1);
    assert!(statements(&rig).iter().all(|it| it["receipts"] == json!([])));
}

#[test]
fn a_receipt_that_two_cut_offs_leave_out_is_saved_for_the_banks_to_give() {
    let mut rig = Rig::without_banks();
    let receipt = stop_with_a_receipt_at_one_archive(&mut rig);
    let file = format!("books/left-over/{}.receipt", receipt.0.payment.id(rig.devnet.network()));
    std::thread::sleep(std::time::Duration::from_secs(3));
    let [first, second] = [SystemClock.now() - std::time::Duration::from_secs(1), SystemClock.now()];
    go_on(&mut rig);
    for (cut_off, is_saved) in [(first, false), (second, true)] {
        assert_eq!(settle(&rig, &format!("--until {cut_off}")).json()["payments"], 0);
        assert_eq!(rig.devnet.dir().join(&file).exists(), is_saved);
    }
    // No quorum sealed in between, so only the last statement's own cut-off shows that this one is earlier.
    assert!(
        settle(&rig, &format!("--until {first}")).expect(2).stderr.contains("the last statement reaches")
    );
    assert_eq!(settle(&rig, &format!("--until {second} --receipt {file}")).json()["payments"], 1);
    settle(&rig, "--check").expect(0);
}

/// Leaves the network with no quorum, and the only live archive with a receipt that has a hidden vote.
fn stop_with_a_receipt_at_one_archive(rig: &mut Rig) -> Receipt {
    // The liar's program is honest, and would halt if an archive's first answer had the hidden vote. So it hears the first archive
    // now, and is then paused and not restarted.
    rig.kill(Role::Archive, 2..3);
    crate::amnesia::wait_until_excused(rig, 1);
    rig.kill(Role::Archive, 1..2);
    rig.processes.pause(Role::Validator.node(4)).unwrap();
    rig.kill(Role::Validator, 5..6);
    let receipt = receipt_with_a_hidden_vote(rig);
    post_to_the_first_archive(rig, receipt.clone());
    receipt
}

fn go_on(rig: &mut Rig) {
    rig.processes.resume(Role::Validator.node(4)).unwrap();
    rig.restart(Role::Validator, 5..6);
    rig.wait_ready();
}

fn post_to_the_first_archive(rig: &Rig, receipt: Receipt) {
    let proof = Base64(ProofFile::Receipt(receipt).encode(rig.devnet.network()));
    let url = format!("{}/v1/receipts", rig.node(Role::Archive.node(0)).http);
    rig.runtime.block_on(client::open(rig.http().post(url).json(&Proof { proof }))).unwrap();
}

fn hidden_vote(rig: &Rig, payment: Payment) -> Vote {
    let (network, key) = (rig.devnet.network(), rig.devnet.keys(Role::Validator.node(4)).unwrap().signing);
    let stamp = Stamp { bundle: Bundle::new(network, vec![payment]).root(), ballot: Default::default() };
    Vote::sign(network, &key, (ValidatorIndex(4), Sequence(1 << 30), SystemClock.now()), &stamp)
}

/// Validators 0 to 3 log a yes, validator 4 gives one that it does not log, and it and validator 5 are left down.
fn with_a_hidden_vote(rig: &mut Rig) -> Receipt {
    rig.kill(Role::Validator, 4..6);
    receipt_with_a_hidden_vote(rig)
}

fn receipt_with_a_hidden_vote(rig: &Rig) -> Receipt {
    let (payment, network) = (rig.payment(0, 1), rig.devnet.network());
    let bundle = Bundle::new(network, vec![payment]);
    let mut votes = Vec::from_iter((0..4).map(|voter| rig.offer(voter, &[payment]).unwrap().vote.unwrap()));
    votes.push(hidden_vote(rig, payment));
    Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] })
}

#[test]
fn settling_deletes_nothing_that_it_did_not_write() {
    let rig = Rig::bare();
    let notes = rig.devnet.dir().join("books/index/notes.txt");
    std::fs::create_dir_all(notes.parent().unwrap()).unwrap();
    std::fs::write(&notes, "mine").unwrap();
    (0..2).for_each(|_| _ = settle(&rig, "").expect(0));
    assert!(notes.exists());
}

#[test]
fn an_index_that_is_behind_ahead_damaged_or_gone_changes_no_statement() {
    let rig = Rig::bare();
    let (books, mut offsets) = (rig.devnet.dir().join("books"), 0..);
    let mut settle_one_more = |damage: &str| {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-ec", damage]).current_dir(&books).status().unwrap().success());
        rig.stamp_at(0..6, rig.payment(offsets.next().unwrap(), 1));
        settle(&rig, "").json()["payments"].take()
    };
    settle(&rig, "").expect(0);
    assert_eq!(settle_one_more("cp -r index old"), 1);
    assert_eq!(settle_one_more("rm -r index; mv old index"), 1);
    assert_eq!(settle_one_more("rm statement-000002.json"), 2);
    assert_eq!(settle_one_more("find index -name '*.run' -exec shred -x -n1 -s64 {} +"), 1);
    assert_eq!(settle_one_more("find index -name '*.manifest' -delete"), 1);
    assert_eq!(settle_one_more("find index -name '*.manifest' -exec shred -x -n1 -s16 {} +"), 1);
    assert_eq!(settle_one_more("rm -r index log"), 1);
    assert_eq!(settle(&rig, "--check").json()["number"], 6);
}

#[test]
fn a_recheck_names_the_validator_whose_branch_it_lacks_and_takes_it_from_another_source() {
    let mut rig = Rig::whole();
    let payment = rig.payment(0, 10);
    let [ours, theirs] =
        [payment, rig.payment(10, 1)].map(|it| [Bundle::new(rig.devnet.network(), vec![it])]);
    // It is confirmed only on the liar's branch, and no archive may spread it while that is being arranged.
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(4..5, rig.payment(0, 1));
    rig.stamp_at(0..4, payment);
    rig.restart(Role::Archive, 0..3);
    let liar = Liar::start(&mut rig, &theirs, &ours);
    let statement = settle(&rig, "--from validators").json();
    assert_eq!(statement["positions"][1]["net"].as_u64().map(|net| net >= 10), Some(true));
    drop(liar);

    let complaint = eventually("the archive has caught up", || {
        Some(settle(&rig, "--check --from archive-0").expect(1).stderr).filter(|it| !it.contains("missing"))
    });
    assert!(complaint.contains("validator 5, sequence 1: this validator has forked"), "{complaint}");
    assert!(complaint.contains("Add `--from`"), "{complaint}");

    // Nothing but the liar's log is taken from the folder.
    (0..5).for_each(|honest| {
        fs::remove_file(rig.devnet.dir().join(format!("books/log/logs/{honest}.bin"))).unwrap()
    });
    assert_eq!(settle(&rig, "--check --from archive-0 --from books/log").json(), statement);
}

#[test]
fn verify_checks_a_statement_alone_and_says_what_it_cannot() {
    let mut rig = Rig::bare();
    rig.stamp_at(0..6, rig.payment(0, 10));
    let hashes = [(); 3].map(|()| settle(&rig, "").json()["hash"].take());
    rig.runtime.block_on(rig.processes.stop());
    let verify = |rest: &str| {
        rig.run(&format!("verify --network network.toml --kind statement books/statement-00000{rest}"))
    };
    rig.run("verify --network network.toml books/statement-000000.json").expect(1);

    let verdict = verify("0.json --json").json();
    assert_eq!(json!([verdict["kind"], verdict["recomputed"]]), json!(["statement", false]));
    assert_eq!(verdict["hash"], hashes[0]);
    rig.run(verdict["recheck"].as_str().unwrap().strip_prefix("tallyline ").unwrap()).expect(0);
    assert!(verify("1.json").expect(0).stdout.contains("NOT been recomputed"));
    verify("1.json --previous books/statement-000000.json").expect(0);
    verify("2.json --previous books/statement-000000.json").expect(1);

    let path = rig.devnet.dir().join("books/statement-000000.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"payments\": 1", "\"payments\": 2"))
        .unwrap();
    assert!(verify("0.json").expect(1).stderr.contains("its hash"));
}
