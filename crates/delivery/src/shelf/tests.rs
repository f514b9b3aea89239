use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BankIndex, BatchEntry, BatchPlace, Bundle, ReceiptBatch};

use super::*;

struct Scene {
    sample: Sample,
    shelf: Arc<Shelf>,
    now: Instant,
}

impl Scene {
    fn new(max_bytes: usize) -> Self {
        Self { sample: Sample::new(1, 11), shelf: Arc::new(Shelf::new(max_bytes)), now: Instant::now() }
    }

    /// Shelves one bundle in which wallet 0 pays each of these payees from these offsets. Returns the ids, and how many were new.
    fn add(&self, payments: impl IntoIterator<Item = (u64, u64)>) -> (Vec<PaymentId>, u64) {
        let payments = payments.into_iter().map(|(payee, offset)| self.sample.payment(0, payee, offset, 1));
        let bundle = Bundle::new(&self.sample.network, payments.collect());
        let entry = |(index, &id)| BatchEntry {
            id,
            places: vec![BatchPlace { certificate: 0, place: bundle.place(index) }],
        };
        let first = ReceiptBatch::of_one(bundle.ids()[0], self.sample.receipt(&bundle, 0).0.parts).unwrap();
        let batch = ReceiptBatch { entries: bundle.ids().iter().enumerate().map(entry).collect(), ..first };
        let parcel = Parcel::new(&batch, bundle.payments());
        let verified = parcel.verify(&self.sample.network).unwrap();
        (bundle.ids().to_vec(), self.shelf.add(parcel, &verified, self.now))
    }

    fn till(&self, payee: u64) -> Audience {
        Audience::Account(self.sample.account(payee))
    }

    fn read(&self, audience: Audience, cursor: Option<&str>) -> Reading {
        self.shelf.read(audience, cursor.map(|it| it.parse().unwrap()), Carries::Proofs, self.now)
    }

    fn proved(&self, page: &Page) -> Vec<PaymentId> {
        let ids = |parcel: &Parcel| {
            Vec::from_iter(parcel.verify(&self.sample.network).unwrap().iter().map(|(it, _)| it.id()))
        };
        page.parcels.iter().flat_map(ids).collect()
    }
}

#[test]
fn each_audience_gets_its_own_payments_once_with_one_certificate_for_a_bundle() {
    let scene = Scene::new(1 << 20);
    let audiences = [
        scene.till(1),
        scene.till(2),
        Audience::Bank(BankIndex(0)),
        Audience::Bank(BankIndex(1)),
        scene.till(0),
    ];
    let mut readings = audiences.map(|audience| scene.read(audience, None));
    let (ids, _) = scene.add([(1, 0), (2, 1), (1, 2), (3, 3)]);
    assert_eq!(scene.add([(1, 2), (1, 0)]).1, 0);
    let pages = readings.each_mut().map(|reading| reading.page(None).0);
    let expected = [vec![ids[0], ids[2]], vec![ids[1]], ids.clone(), vec![ids[0], ids[2]], vec![]];
    assert_eq!(pages.each_ref().map(|page| scene.proved(page)), expected);
    assert_eq!(pages.map(|page| page.parcels.len()), [1, 1, 1, 1, 0]);
    assert!(readings.iter_mut().all(|reading| reading.page(None).0.is_empty()));
    assert_eq!(scene.proved(&scene.shelf.fetch(scene.till(2), &ids.repeat(2))), [ids[1]]);
}

#[test]
fn a_slow_stream_gets_everything_in_order_in_pages_of_bounded_size() {
    let scene = Scene::new(64 << 20);
    let mut cursor = scene.read(scene.till(1), None).page(None).0.cursor;
    let sent =
        Vec::from_iter((0..3).flat_map(|bundle| scene.add((0..1000).map(|at| (1, 1000 * bundle + at))).0));
    let (mut heard, mut more) = (Vec::new(), true);
    while more {
        let page = scene.read(scene.till(1), Some(&cursor)).page(None).0;
        assert!(!page.gap && page.encode().len() < FULL_PAGE_BYTES * 11 / 10);
        heard.extend(scene.proved(&page));
        (cursor, more) = (page.cursor, page.more);
    }
    assert_eq!(heard, sent);
}

#[test]
fn a_stream_is_told_of_a_gap_just_when_it_may_have_missed_something() {
    let scene = Scene::new(8 << 10);
    let [mut slow, mut prompt, mut unpaid] = [1, 1, 2].map(|payee| scene.read(scene.till(payee), None));
    let cursor = slow.page(None).0.cursor;
    for offset in 0..20 {
        let (ids, page) = (scene.add([(1, offset)]).0, prompt.page(None).0);
        assert_eq!((scene.proved(&page), page.gap), (ids, false));
    }
    assert!(scene.shelf.holdings(scene.now).bytes <= 8 << 10);
    assert_eq!([slow.page(None).0.gap, slow.page(None).0.gap, unpaid.page(None).0.gap], [true, false, false]);
    let ahead = Cursor { run: scene.shelf.run, next: 21 }.to_string();
    let of_another_run = Cursor { run: !scene.shelf.run, next: 20 }.to_string();
    for cursor in [cursor, ahead, of_another_run] {
        assert!(scene.read(scene.till(1), Some(&cursor)).page(None).0.gap);
    }
}

#[test]
fn a_new_stream_names_what_is_recent_and_nothing_is_kept_for_ever() {
    let mut scene = Scene::new(1 << 20);
    scene.add([(1, 0)]);
    scene.now += 2 * RECENT;
    let (recent, mut reading) = (scene.add([(1, 1)]).0, scene.read(scene.till(1), None));
    let (new, page) = (scene.add([(1, 2)]).0, reading.page(None).0);
    assert_eq!((scene.proved(&page), page.ids), (new, recent));

    drop(reading);
    scene.shelf.forget_old(scene.now + 2 * MAX_AGE);
    assert_eq!(scene.shelf.holdings(scene.now).bytes, 0);
    assert!(scene.shelf.lists.1.iter().all(|it| it.lock().is_empty()));
    assert!(scene.shelf.by_id.1.iter().all(|it| it.lock().is_empty()));
}

#[test]
fn what_is_too_young_is_left_for_the_next_page() {
    let mut scene = Scene::new(1 << 20);
    let (mut reading, until) = (scene.read(scene.till(1), None), scene.now);
    let old = scene.add([(1, 0)]).0;
    scene.now += RECENT;
    let young = scene.add([(1, 1), (1, 2)]).0;
    let page = reading.page(Some(until)).0;
    assert_eq!((scene.proved(&page), page.more), (old, false));
    assert_eq!(scene.proved(&scene.read(scene.till(1), Some(&page.cursor)).page(None).0), young);
    assert_eq!(scene.proved(&reading.page(Some(scene.now)).0), young);
}

#[test]
fn a_parcel_is_hedged_once_for_tills_whose_lead_is_late_and_is_still_named() {
    let scene = Scene::new(64 << 20);
    let mut readings = [Some(3), Some(4), None]
        .map(|lead| scene.shelf.read(scene.till(1), None, Carries::Ids { lead }, scene.now));
    let cursor = readings[0].page(None).0.cursor;
    let prompt = scene.add([(1, 0)]).0;
    let late = [1..1001, 1001..2001].map(|offsets| scene.add(offsets.map(|offset| (1, offset))).0);
    late.iter()
        .for_each(|parcel| scene.shelf.hedge(&parcel[0], &[3, 5].map(|lead| Owed { lead, share: 1.0 })));
    let hedged = |reading: &Reading| {
        Vec::from_iter(std::iter::repeat_with(|| reading.hedges()).take_while(|page| !page.is_empty()))
    };
    let pages = readings.each_ref().map(hedged);
    assert!(pages[0].len() > 1 && pages[0].iter().all(|page| page.cursor == cursor));
    let proved = pages.map(|pages| Vec::from_iter(pages.iter().flat_map(|page| scene.proved(page))));
    assert_eq!(proved, [late.concat(), vec![], vec![]]);
    assert_eq!(readings[0].page(None).0.ids[..2], [prompt[0], late[0][0]]);
}

#[test]
fn a_till_that_is_left_out_of_a_share_is_left_out_of_every_smaller_one() {
    let scene = Scene::new(1 << 20);
    let read = |_| scene.shelf.read(scene.till(1), None, Carries::Ids { lead: Some(3) }, scene.now);
    let readings = Vec::from_iter((0..1000).map(read));
    let [most, few] = [(0, 0.8), (1, 0.2)].map(|(offset, share)| {
        scene.shelf.hedge(&scene.add([(1, offset)]).0[0], &[Owed { lead: 3, share }]);
        Vec::from_iter((0..1000).filter(|&at| !readings[at].hedges().is_empty()))
    });
    assert!((700..900).contains(&most.len()) && (100..300).contains(&few.len()));
    assert!(few.iter().all(|till| most.contains(till)));
}

#[test]
fn a_skip_shows_one_gap_to_each_stream_and_cursor_from_before_it() {
    let scene = Scene::new(1 << 20);
    scene.add([(2, 0)]);
    let mut open = scene.read(scene.till(1), None);
    let before = open.page(None).0.cursor;
    scene.shelf.leave_gap();
    let (ids, _) = scene.add([(1, 1)]);
    for mut reading in [open, scene.read(scene.till(1), Some(&before))] {
        let page = reading.page(None).0;
        assert_eq!((page.gap, scene.proved(&page)), (true, ids.clone()));
        assert!(!reading.page(None).0.gap && !scene.read(scene.till(1), Some(&page.cursor)).page(None).0.gap);
    }
}

#[test]
fn an_archive_is_offered_what_it_has_not_named_once_and_by_the_bundle() {
    let mut scene = Scene::new(1 << 20);
    let (mut named, _) = scene.add((0..3).map(|offset| (1, offset)));
    let (large, _) = scene.add((3..100).map(|offset| (1, offset)));
    let overdue = scene.now;
    scene.now += RECENT;
    scene.add([(1, 100)]);
    named.extend([large[1], PaymentId([7; 32])]);
    scene.shelf.handle_named(1, &mut named);
    assert_eq!(named, [PaymentId([7; 32])], "only what is not held is left");
    let offers = |rank| {
        let mut next = 0;
        Vec::from_iter(std::iter::from_fn(|| {
            let parcel;
            (parcel, next) = scene.shelf.unnamed(rank, &mut next, overdue)?;
            Some(scene.proved(&Page { parcels: vec![parcel], ..Page::default() }))
        }))
    };
    let unnamed = [&large[..1], &large[2..]].concat();
    assert_eq!(offers(1), Vec::from_iter(unnamed.chunks(MAX_HANDED_IN)));
    assert_eq!(offers(0).concat().len(), 100);
}
