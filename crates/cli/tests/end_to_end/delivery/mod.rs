//! Delivery nodes that die, stall, hide and lie, while payments keep coming. Each payment must reach its payee once.

mod expiries;
mod front;
mod handing_in;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tallyline_api::bank::AccountState;
use tallyline_api::delivery::{Audience, Source, StreamQuery};
use tallyline_devnet::{OPENING_DEPOSIT, Plan, Role};
use tallyline_protocol::{
    Account, Allowance, Amount, Network, NetworkFile, PROMISED, Payment, PaymentId, Reference, Round, Terms,
    sample,
};
use tallyline_service::client;
use tallyline_wallet::{Cursors, Mark, Till, Wallet, Watcher};
use tokio::runtime::Runtime;

use self::front::{Conduct, Front};
use crate::client::payer;
use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

/// A network, and one shop that is paid.
struct Scene {
    /// Runs the payee's side, whatever the test's own thread waits for.
    payee: Runtime,
    rig: Rig,
    shop: Account,
    offset: u64,
}

/// What one watch has yielded, and when.
#[derive(Clone, Default)]
struct Record(Arc<Mutex<Vec<(PaymentId, Instant)>>>);

/// When each payer had its receipt.
type Paid = BTreeMap<PaymentId, Instant>;

impl Scene {
    fn new(delivery: usize) -> Self {
        Self::of(Plan { delivery, banks: 0, key_only_banks: 2, ..Plan::default() })
    }

    fn of(plan: Plan) -> Self {
        let rig = Rig::start(&plan);
        let payee =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let scene = Self { payee, shop: rig.terms(0, 1).payee, rig, offset: 0 };
        (0..plan.delivery).for_each(|node| scene.wait_for_gateways(node));
        scene
    }

    fn wait_for_gateways(&self, node: usize) {
        eventually("the node hears both gateways", || {
            (self.rig.metric(Role::Delivery, node, "delivery_gateways") == 2).then_some(())
        });
    }

    fn file(&self) -> NetworkFile {
        self.rig.devnet.network().file().clone()
    }

    /// Puts a front before each of these URLs.
    fn intercept<'a>(&self, urls: impl Iterator<Item = &'a mut String>) -> Vec<Arc<Front>> {
        let intercept = |url: &mut String| {
            let front = self.payee.block_on(Front::start(url));
            url.clone_from(&front.url);
            front
        };
        urls.map(intercept).collect()
    }

    /// A network file whose archives show nothing, so that whatever arrives has come by a delivery node.
    fn with_blind_archives(&self) -> NetworkFile {
        let mut file = self.file();
        self.intercept(file.archives.iter_mut().map(|it| &mut it.http))
            .iter()
            .for_each(|it| it.behave(Conduct::Hides));
        file
    }

    /// The nodes' indexes, in the order in which the shop uses them.
    fn order(&self, file: &NetworkFile) -> Vec<usize> {
        let network = Network::new(file.clone()).unwrap();
        let index = |node| file.delivery.iter().position(|it| it == node).unwrap();
        Audience::Account(self.shop).nodes(&network).into_iter().map(index).collect()
    }

    fn watch(&self, file: &NetworkFile) -> Record {
        let (record, _entered) = (Record::default(), self.payee.enter());
        let mut watch = Watcher::new(Network::new(file.clone()).unwrap().into())
            .unwrap()
            .showing(self.rig.passes())
            .watch(self.shop, Cursors::new());
        let (caught_up, heard) = (watch.caught_up(), record.0.clone());
        self.payee.spawn(async move {
            loop {
                let parcel = watch.next_payments().await;
                heard.lock().unwrap().extend(parcel.iter().map(|(it, _)| (it.id(), Instant::now())));
            }
        });
        self.payee.block_on(caught_up);
        record
    }

    fn payment(&mut self) -> Payment {
        self.offset += 1;
        Terms { payee: self.shop, ..self.rig.terms(self.offset - 1, 1) }
            .sign(self.rig.devnet.network(), &payer())
    }

    /// Pays the shop in bursts of four, through both gateways.
    fn pay(&mut self, bursts: usize) -> Paid {
        let mut paid = Paid::new();
        for burst in 0..bursts {
            let payments = [(); 4].map(|()| self.payment());
            let post = async |payment| loop {
                if let Ok(confirmation) = self.rig.post(burst % 2, payment).await {
                    break (confirmation.id(), Instant::now());
                }
            };
            paid.extend(self.rig.runtime.block_on(join_all(payments.iter().map(&post))));
        }
        paid
    }

    /// Sends the validators full bundles of payments to the shop, each from a payer of its own.
    fn flood(&self, count: u64) {
        let (network, bank) =
            (self.rig.devnet.network(), self.rig.devnet.keys(Role::Bank.node(0)).unwrap().signing);
        let template = Terms { payee: self.shop, ..self.rig.terms(0, 1) };
        let payment = |number| {
            let key = sample::key(1, "payer", number);
            let payer = Account { key: key.public(), ..template.payer };
            let allowance = Allowance::issue(network, &bank, &payer, template.range().end);
            Terms { payer, allowance, ..template }.sign(network, &key)
        };
        for bundle in Vec::from_iter((0..count).map(payment)).chunks(1000) {
            (0..6).for_each(|validator| drop(self.rig.offer(validator, bundle).unwrap()));
        }
    }
}

impl Record {
    /// Waits for these payments, and returns how long after its payer the slowest came. No payment may have come twice.
    #[track_caller]
    fn has(&self, paid: &Paid) -> Duration {
        eventually("the shop has every payment", || {
            let heard = self.0.lock().unwrap();
            let once = BTreeMap::from_iter(heard.iter().copied());
            assert_eq!(once.len(), heard.len(), "a payment came twice");
            paid.iter()
                .map(|(id, at)| Some(once.get(id)?.duration_since(*at)))
                .try_fold(Duration::ZERO, |most, it| Some(most.max(it?)))
        })
    }

    #[track_caller]
    fn has_in_time(&self, paid: &Paid, when: &str) {
        let delay = self.has(paid);
        assert!(delay < PROMISED, "a payment took {delay:?} longer than its payer's receipt {when}");
    }
}

#[test]
fn proofs_come_once_from_one_node_and_the_archives_give_none() {
    let mut scene = Scene::new(3);
    let mut file = scene.file();
    let archives = scene.intercept(file.archives.iter_mut().map(|it| &mut it.http));
    let (record, order) = (scene.watch(&file), scene.order(&file));
    record.has(&scene.pay(25));
    let sent = |rank: usize, what| {
        scene.rig.metric(Role::Delivery, order[rank], &format!("delivery_{what}_sent_total"))
    };
    eventually("the second node has named them", || (sent(0, "ids") + sent(1, "ids") >= 100).then_some(()));
    // On a busy machine the first node can be late with a few, which then come twice.
    assert!((100..150).contains(&(sent(0, "receipts") + sent(1, "receipts"))));
    assert_eq!(sent(2, "receipts") + sent(2, "ids"), 0);
    for archive in archives {
        assert!(archive.requests.load(SeqCst) <= 5 && archive.parcels.load(SeqCst) <= 2);
    }
}

#[test]
fn a_node_that_is_killed_or_paused_costs_under_a_second() {
    let mut scene = Scene::new(2);
    let file = scene.with_blind_archives();
    let (order, mut all) = (scene.order(&file), Paid::new());
    let throughout = scene.watch(&scene.file());
    for node in order {
        let (id, record) = (Role::Delivery.node(node), scene.watch(&file));
        scene.rig.processes.pause(id).unwrap();
        let paid = scene.pay(10);
        record.has_in_time(&paid, "with a node paused");
        all.extend(paid);
        scene.rig.processes.resume(id).unwrap();

        let record = scene.watch(&file);
        let mut paid = scene.pay(2);
        scene.rig.kill(Role::Delivery, node..node + 1);
        paid.extend(scene.pay(10));
        record.has_in_time(&paid, "with a node killed");
        all.extend(paid);
        scene.rig.restart(Role::Delivery, node..node + 1);
        scene.rig.wait_ready();
        scene.wait_for_gateways(node);
    }
    throughout.has(&all);
}

#[test]
fn the_second_node_sends_unasked_what_a_paused_one_owes() {
    for closed in [false, true] {
        let mut scene =
            Scene::of(Plan { delivery: 2, closed, banks: 0, key_only_banks: 2, ..Plan::default() });
        let file = scene.file();
        let (record, order) = (scene.watch(&file), scene.order(&file));
        let of_second = |scene: &Scene, name| scene.rig.metric(Role::Delivery, order[1], name);
        eventually("it hears the first", || (of_second(&scene, "delivery_peers") == 1).then_some(()));
        scene.rig.processes.pause(Role::Delivery.node(order[0])).unwrap();
        record.has(&scene.pay(10));
        eventually("it has sent all", || {
            (of_second(&scene, "delivery_receipts_hedged_total") == 40).then_some(())
        });
        assert_eq!(of_second(&scene, "delivery_streams_opened_total"), 1);
    }
}

#[test]
fn once_a_crowd_has_fetched_what_its_node_hides_the_other_tills_get_it_with_no_request() {
    let mut scene = Scene::new(2);
    let (file, http, passes) = (scene.file(), &client::new().unwrap(), &scene.rig.passes());
    let (order, network) = (scene.order(&file), scene.rig.devnet.network().clone());
    let source =
        Source { http, passes, url: &file.delivery[order[1]].http, audience: Audience::Account(scene.shop) };
    let of_second = |scene: &Scene, name| scene.rig.metric(Role::Delivery, order[1], name);
    eventually("it hears the first", || (of_second(&scene, "delivery_peers") == 1).then_some(()));
    // This till gets nothing from its lead, which tells the second node that it has sent everything.
    let lead = Some(file.delivery[order[0]].link_key.to_string());
    let mut pages =
        scene.payee.block_on(source.open(&StreamQuery { cursor: None, ids: true, lead })).unwrap();
    let record = Record::default();
    let heard = record.0.clone();
    scene.payee.spawn(async move {
        while let Ok(page) = pages.next().await {
            for parcel in page.parcels.iter().map(|it| it.verify(&network).unwrap()) {
                heard.lock().unwrap().extend(parcel.iter().map(|(it, _)| (it.id(), Instant::now())));
            }
        }
    });
    // A starved machine may spread a crowd too thinly, so more come until one counts.
    eventually("the till has what a crowd has fetched", || {
        let ids = Vec::from_iter(scene.pay(2).into_keys());
        scene.payee.block_on(join_all((0..128).map(|_| source.fetch(&ids))));
        std::thread::sleep(PROMISED);
        let heard = BTreeMap::from_iter(record.0.lock().unwrap().iter().copied());
        (ids.iter().all(|id| heard.contains_key(id)) && of_second(&scene, "delivery_exoduses_total") > 0)
            .then_some(())
    });
    assert_eq!(of_second(&scene, "delivery_streams_opened_total"), 1);
}

#[test]
fn a_node_that_hides_or_lies_costs_under_a_second() {
    let mut scene = Scene::new(2);
    let mut all = BTreeSet::new();
    for conduct in [Conduct::Hides, Conduct::Forges, Conduct::Invents, Conduct::Repeats, Conduct::Dawdles] {
        let records = [0, 1].map(|rank| {
            let mut file = scene.with_blind_archives();
            let fronts = scene.intercept(file.delivery.iter_mut().map(|it| &mut it.http));
            let record = scene.watch(&file);
            fronts[scene.order(&file)[rank]].behave(conduct);
            record
        });
        let paid = scene.pay(15);
        all.extend(paid.keys().copied());
        for (rank, record) in records.iter().enumerate() {
            record.has_in_time(&paid, &format!("while node {rank} {conduct:?}"));
            assert!(record.0.lock().unwrap().iter().all(|(id, _)| all.contains(id)));
        }
    }
}

#[test]
fn a_busy_shop_that_changes_nodes_gets_its_backlog_by_the_stream() {
    let mut scene = Scene::new(2);
    let mut file = scene.with_blind_archives();
    let fronts = scene.intercept(file.delivery.iter_mut().map(|it| &mut it.http));
    let (record, order) = (scene.watch(&file), scene.order(&file));
    record.has(&scene.pay(1));
    fronts[order[0]].behave(Conduct::Hides);
    scene.flood(6000);
    eventually("the shop has them all", || (record.0.lock().unwrap().len() == 6004).then_some(()));
    assert!(scene.rig.metric(Role::Delivery, order[1], "delivery_fetches_total") <= 2);
}

/// Every node hides the shop's payments, and so does every archive but the one that has this turn.
fn one_honest_archive(turn: u32) {
    let mut scene = Scene::new(2);
    let mut file = scene.file();
    let honest = (usize::from(scene.shop.key.0[0]) + turn as usize) % file.archives.len();
    let archives =
        file.archives.iter_mut().enumerate().filter(|(at, _)| *at != honest).map(|(_, it)| &mut it.http);
    let liars = file.delivery.iter_mut().map(|it| &mut it.http).chain(archives);
    scene.intercept(liars).iter().for_each(|it| it.behave(Conduct::Hides));
    let (record, paid) = (scene.watch(&file), scene.pay(3));
    std::thread::sleep(turn * Duration::from_secs(60));
    record.has(&paid);
}

#[test]
fn a_payment_that_every_node_hides_comes_from_the_one_honest_archive() {
    one_honest_archive(0);
}

#[test]
fn a_payment_that_every_node_hides_comes_from_the_archive_whose_turn_is_last() {
    one_honest_archive(2);
}

#[test]
fn with_no_node_or_only_a_hiding_one_the_archives_deliver_though_two_of_them_hide() {
    for (nodes, killed) in [(0, 0), (1, 0), (2, 2)] {
        let mut scene = Scene::new(nodes);
        let watch = |honest: usize| {
            let mut file = scene.file();
            let archives = file
                .archives
                .iter_mut()
                .enumerate()
                .filter(|(at, _)| *at != honest)
                .map(|(_, it)| &mut it.http);
            let liars = archives.chain(file.delivery.iter_mut().map(|it| &mut it.http));
            scene.intercept(liars).iter().for_each(|it| it.behave(Conduct::Hides));
            scene.watch(&file)
        };
        let records = [0, 1, 2].map(watch);
        scene.rig.kill(Role::Delivery, 0..killed);
        let paid = scene.pay(10);
        // The archives sync their disks first. The minute's visit would take far longer than this.
        records.iter().for_each(|record| assert!(record.has(&paid) < 10 * PROMISED, "with {nodes} nodes"));
    }
}

#[test]
fn a_node_delivers_what_no_gateway_has_sent_and_what_ends_in_a_later_round() {
    let mut scene = Scene::new(2);
    let record = scene.watch(&scene.with_blind_archives());
    let network = scene.rig.devnet.network().clone();
    let direct = scene.payment();
    scene.rig.stamp_at(0..6, direct);
    record.has(&Paid::from([(direct.id(&network), Instant::now())]));

    scene.rig.kill(Role::Archive, 0..3);
    let (loser, winner) = (scene.rig.payment(scene.offset, 1), scene.payment());
    scene.rig.stamp_at(0..2, loser);
    scene.rig.stamp_at(2..6, winner);
    scene.rig.restart(Role::Archive, 0..3);
    record.has(&Paid::from([(winner.id(&network), Instant::now())]));

    let (http, url) = (&client::new().unwrap(), &network.file().delivery[0].http);
    let fetch = |audience| {
        scene
            .payee
            .block_on(
                Source { http, passes: &scene.rig.passes(), url, audience }.fetch(&[winner.id(&network)]),
            )
            .unwrap()
            .pop()
    };
    let parcel =
        eventually("this node has it too", || fetch(Audience::Account(scene.shop))).verify(&network).unwrap();
    assert!(parcel.receipt(network.quorum(), 0).verify(&network).unwrap().round() > Round::FIRST);
    assert_eq!(fetch(Audience::Account(loser.terms.payee)), None);
    assert_eq!(scene.rig.metric(Role::Delivery, 0, "delivery_from_gateways_total"), 0);
}

#[test]
fn a_till_and_a_bank_count_each_payment_once_while_nodes_die_and_the_till_restarts() {
    let mut scene = Scene::of(Plan::default());
    let [alice, bob] = [0, 1].map(|at| scene.rig.devnet.customers().unwrap()[at].account);
    let (network, folder) = (scene.rig.devnet.network().clone(), tempfile::tempdir().unwrap());
    let limit = |scene: &Scene| {
        let url = format!("{}/v1/accounts/{bob}", scene.rig.node(Role::Bank.node(1)).http);
        let state =
            scene.payee.block_on(client::call::<AccountState>(client::new().unwrap().get(url), PATIENCE));
        state.ok().map(|state| state.limit)
    };
    let (mut mark, mut expected, mut taken) = (Mark::START, OPENING_DEPOSIT.0, BTreeSet::new());
    eventually("bob has his deposit", || limit(&scene).filter(|&limit| limit == expected));
    let faults: [fn(&mut Rig); 6] = [
        |rig| (0..3).for_each(|archive| rig.processes.pause(Role::Archive.node(archive)).unwrap()),
        |rig| rig.kill(Role::Delivery, 0..1),
        |rig| {
            (0..3).for_each(|archive| rig.processes.resume(Role::Archive.node(archive)).unwrap());
            rig.processes.pause(Role::Delivery.node(1)).unwrap();
        },
        |rig| rig.restart(Role::Delivery, 0..1),
        |rig| rig.kill(Role::Delivery, 0..2),
        |rig| rig.restart(Role::Delivery, 0..2),
    ];
    let wallet = scene
        .payee
        .block_on(Wallet::open(scene.rig.devnet.wallet("alice"), network.clone(), Default::default()))
        .unwrap();
    for (round, fault) in faults.into_iter().enumerate() {
        let mut till =
            scene.payee.block_on(async { Till::open(&folder, network.clone(), bob, mark) }).unwrap();
        fault(&mut scene.rig);
        let sell = async {
            let bill = |number| Reference::new(format!("{round}-{number}").as_bytes()).unwrap();
            let paid = join_all((0..200).map(|number| wallet.pay(bob, Amount(1), bill(number)))).await;
            let mut paid = BTreeSet::from_iter(paid.into_iter().map(|it| it.unwrap().confirmation.id()));
            while !paid.is_empty() {
                let taking = till.next().await.unwrap();
                let (id, payer) = (taking.paid.confirmation.id(), taking.paid.receipt.payment().terms.payer);
                assert!(payer == alice && paid.remove(&id) && taken.insert(id));
                mark = taking.mark;
            }
            till.close().await;
        };
        scene.payee.block_on(async { tokio::time::timeout(PATIENCE, sell).await }).unwrap();
        expected += 200;
        assert_eq!(
            eventually("the bank has credited them", || limit(&scene).filter(|&limit| limit >= expected)),
            expected
        );
    }
}

/// Bob's bank reaches its delivery nodes through these fronts.
fn with_a_misled_bank() -> (Scene, Vec<Arc<Front>>) {
    let mut scene = Scene::of(Plan::default());
    let (mut file, bank) = (scene.file(), scene.rig.node(Role::Bank.node(1)).clone());
    let fronts = scene.intercept(file.delivery.iter_mut().map(|it| &mut it.http));
    std::fs::write(scene.rig.devnet.dir().join("misled.toml"), Network::new(file).unwrap().to_toml())
        .unwrap();
    let config = std::fs::read_to_string(&bank.config).unwrap().replace("network.toml", "misled.toml");
    std::fs::write(&bank.config, config).unwrap();
    scene.rig.kill(Role::Bank, 1..2);
    scene.rig.restart(Role::Bank, 1..2);
    scene.rig.wait_ready();
    (scene, fronts)
}

#[test]
fn a_bank_leaves_a_node_that_hides_its_payments_behind_a_flood_of_old_ones() {
    let (scene, fronts) = with_a_misled_bank();
    let pay = || drop(scene.rig.run("pay --dir . --from alice --to bob --amount 1").expect(0));
    let changes = || scene.rig.metric(Role::Bank, 1, "bank_node_changes_total");
    eventually("a node has passed on a parcel", || {
        pay();
        fronts.iter().any(|front| front.parcels.load(SeqCst) > 0).then_some(())
    });
    fronts.iter().for_each(|front| front.behave(Conduct::Floods));
    // The flood begins with the next page, and each node is kept for two seconds.
    std::thread::sleep(Duration::from_secs(3));
    let before = changes();
    eventually("the bank leaves it", || {
        pay();
        (changes() > before).then_some(())
    });
}

#[test]
fn a_bank_credits_what_its_delivery_nodes_hide_or_spoil() {
    let (scene, fronts) = with_a_misled_bank();
    for (count, conduct) in (1..).zip([Conduct::Repeats, Conduct::Hides, Conduct::Forges, Conduct::Invents]) {
        fronts.iter().for_each(|front| front.behave(conduct));
        scene.rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
        scene.rig.assert_spendable("bob", OPENING_DEPOSIT.0 + count);
    }
    assert!(fronts.iter().any(|front| front.parcels.load(SeqCst) > 0));
}

#[test]
#[ignore = "it judges time, so run it alone"]
fn a_bank_credits_a_run_of_payments_within_a_second_each_while_every_node_hangs() {
    let mut scene = Scene::of(Plan::default());
    let (devnet, http) = (scene.rig.devnet.clone(), client::new().unwrap());
    let bob = devnet.customers().unwrap()[1].account;
    let url = format!("{}/v1/accounts/{bob}", scene.rig.node(Role::Bank.node(1)).http);
    scene.rig.assert_spendable("bob", OPENING_DEPOSIT.0);
    let wallet = Wallet::open(devnet.wallet("alice"), devnet.network().clone(), Default::default());
    let wallet = scene.payee.block_on(wallet).unwrap();
    (0..2).for_each(|node| scene.rig.processes.pause(Role::Delivery.node(node)).unwrap());
    // Each payment is one bit of the sum.
    let credit = async |bit: u32| {
        tokio::time::sleep(bit * Duration::from_millis(150)).await;
        wallet.pay(bob, Amount(1 << bit), Reference::new(bit.to_string().as_bytes()).unwrap()).await.unwrap();
        let paid_at = Instant::now();
        let limit = async || client::call::<AccountState>(http.get(&url), PATIENCE).await.unwrap().limit;
        while (limit().await - OPENING_DEPOSIT.0) & 1 << bit == 0 && paid_at.elapsed() < PATIENCE {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        paid_at.elapsed()
    };
    let delays = scene.payee.block_on(join_all((0..12).map(&credit)));
    assert!(delays.iter().all(|delay| *delay < PROMISED), "{delays:?}");
}

/// Whichever archive has been sending the proofs, it is paused at least once.
#[test]
fn with_no_node_a_bank_credits_from_any_one_archive() {
    let mut rig = Rig::without_delivery();
    for awake in 0..3 {
        let others = Vec::from_iter((0..3).filter(|&it| it != awake).map(|it| Role::Archive.node(it)));
        others.iter().for_each(|&archive| rig.processes.pause(archive).unwrap());
        rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
        rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 1 + awake as u64);
        others.iter().for_each(|&archive| rig.processes.resume(archive).unwrap());
    }
}

#[test]
fn a_node_that_can_hold_almost_nothing_says_so_and_no_payment_is_skipped() {
    let tuning = BTreeMap::from([(Role::Delivery, toml::toml! { memory_mib = 1 })]);
    let mut scene = Scene::of(Plan { tuning, banks: 0, key_only_banks: 2, ..Plan::default() });
    let (file, http) = (scene.file(), &client::new().unwrap());
    let source = Source {
        http,
        passes: &scene.rig.passes(),
        url: &file.delivery[0].http,
        audience: Audience::Account(scene.shop),
    };
    let first_page = async |cursor| {
        source.open(&StreamQuery { cursor, ids: true, lead: None }).await.unwrap().next().await.unwrap()
    };
    let before = scene.payee.block_on(first_page(None));
    let record = scene.watch(&file);
    let paid = scene.pay(5);
    scene.flood(3000);
    eventually("the first payments have been dropped", || {
        scene.payee.block_on(first_page(Some(before.cursor.clone()))).gap.then_some(())
    });
    assert!(!before.gap && scene.rig.metric(Role::Delivery, 0, "delivery_held_bytes") <= 1 << 20);
    eventually("the shop has them all", || {
        (record.0.lock().unwrap().len() >= paid.len() + 3000).then_some(())
    });
    record.has(&paid);
}
